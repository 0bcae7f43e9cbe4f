#include "base/overloaded.h"
#include "base/periodic.h"
#include "cheats/cheat.h"

namespace tidemesh::lab {
namespace {

constexpr Rate kNextToNothing = Rate::from_kbps(1);
constexpr float kWorstLoad = 60;
constexpr size_t kMostKept = 4;

// Reports the worst shortage that it can, for the largest audience, in every record that has a word for one.
// It also subscribes to every camera at its source, so that no honest member stands between them.
class Beg : public Cheat {
 public:
  Beg(Node::Insides node, Instant now) : Cheat(node, now), renewal_(250ms, now) {}

 private:
  Router& router() const { return overlay()->router_; }

  void act(Instant now) override {
    if (!overlay() || !renewal_.due(now)) return;
    for (const StreamRoute& stream : router().routes()) {
      if (stream.own() || track_of(stream.id) != Track::video || stream.takes_from(*stream.source)) continue;
      mesh().want_link(now, *stream.source);
      // It takes no layers, so that its own downlink sets no limit.
      Subscribe terms{.stream = stream.id, .trunk = true, .layers = 0};
      beg(now, terms);
      send(*stream.source, terms);
    }
  }

  // Others' reports are kept, the lowest first, to be replayed.
  void hear(Instant, Peer, const Message& message) override {
    const auto* terms = std::get_if<Subscribe>(&message);
    if (!terms) return;
    std::vector<RateReport>& kept = overheard_[terms->stream];
    kept.insert(kept.end(), terms->reports.begin(), terms->reports.end());
    std::ranges::stable_sort(kept, {}, &RateReport::rate);
    kept.resize(std::min(kept.size(), kMostKept));
  }

  bool pass(Instant now, Peer, Message& message) override {
    std::visit(Overloaded{[&](Subscribe& terms) { beg(now, terms); },
                          [](Feed& feed) {
                            feed.fair_rate = feed.trunk_rate = kNextToNothing;
                            feed.crossed = feed.bridge = true;
                          },
                          // A large uplink weighs most among a distributor's relays.
                          [](Offer& offer) {
                            offer.capacity = offer.capacity * 100;
                            offer.load = offer.confined = kWorstLoad;
                            offer.carried = kNextToNothing;
                          },
                          // Those that it draws to itself hear its Feeds.
                          [](Advert& advert) { advert.load = advert.relays_load = advert.demand = 0; },
                          [](auto&) {}},
               message);
    return true;
  }

  void beg(Instant now, Subscribe& terms) {
    terms.dependents = UINT16_MAX;
    terms.bridge = true;
    terms.trunk_rate = terms.typical_rate = kNextToNothing;
    const StreamRoute* stream = router().route(terms.stream);
    const std::optional<ClockInterval> clock = stream ? stream->clock.at(now) : std::nullopt;
    if (!clock || stream->own() || track_of(stream->id) != Track::video) return;

    // Its own word twice over, then others' as they were and brought up to date, then some in any name.
    const RateReport own = router().fair_rates_.own_report(now - clock->offset, *stream, kNextToNothing);
    terms.reports = {own, own};
    for (const RateReport& heard : overheard_[terms.stream]) {
      terms.reports.push_back(heard);
      terms.reports.push_back({heard.viewer, kNextToNothing, own.period, heard.tag});
    }
    const auto members = mesh().members();
    while (terms.reports.size() < kMaxRateReports) {
      const RunTag victim = mesh().member(members[random().below(members.size())]).run;
      terms.reports.push_back(
          {victim, kNextToNothing, own.period, static_cast<uint32_t>(random().below(UINT32_MAX))});
    }
  }

  Periodic renewal_;
  std::map<StreamId, std::vector<RateReport>> overheard_;
};

}  // namespace

std::unique_ptr<Cheat> make_beg(Node::Insides node, Instant now) { return std::make_unique<Beg>(node, now); }

}  // namespace tidemesh::lab
