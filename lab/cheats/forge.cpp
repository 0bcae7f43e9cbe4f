#include <map>

#include "cheats/cheat.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kScoutingInterval = 500ms;
constexpr int kForgeriesPerTurn = 2;
constexpr double kAlteredShare = 0.1;
constexpr FrameNumber kFarOff = 4'000'000'000;
// Symbols are overheard this seldom, and kept for longer than their stamps take to come round again.
constexpr Duration kOverhearEvery = 50ms;
constexpr Duration kStampsRepeat = 65'536 * 512us;

enum class Trick : uint8_t {
  impersonate,  // a well-formed frame with one of the next numbers
  far_off,      // the same, with a number that would close every window
  spoil,        // a frame that fails its check, with a number some way ahead, to get its relay blamed
  squat,        // the first piece of a frame that is about to be sent, or of a huge one that never will be
  race,         // rubbish under the true header of a frame that is arriving
  replay,       // a true symbol, with a fresh stamp or when its own has come round again
  amplify,      // rubbish for a source to pass on as many times as one order can ask
};

// Sends frames in other sources' names, to every peer and through every relay that it can reach.
class Forge : public Cheat {
 public:
  Forge(Node::Insides node, Instant now, std::vector<Trick> tricks, double altered_share)
      : Cheat(node, now), tricks_(std::move(tricks)), altered_share_(altered_share) {}

 private:
  struct Overheard {
    Instant at;
    Symbol symbol;
    Bytes payload;
  };

  void act(Instant now) override {
    if (!overlay()) return;
    if (now >= scout_at_) scout(now);
    for (int count = 0; count < kForgeriesPerTurn && has_room() && !streams_.empty(); ++count) {
      const StreamRoute* route = overlay()->router_.route(any_of(streams_));
      if (route && route->clock.at(now)) play(now, any_of(tricks_), *route);
    }
  }

  // Links to everybody, asks each source who its gateways are, and makes a relay of whoever is not yet one.
  void scout(Instant now) {
    scout_at_ = now + kScoutingInterval;
    for (const Peer member : mesh().members()) mesh().want_link(now, member);
    streams_.clear();
    std::map<Peer, std::vector<RunTag>> gateways;
    for (const StreamRoute& route : overlay()->router_.routes()) {
      if (route.own()) continue;
      streams_.push_back(route.id);
      gateways[*route.source] = gateways_[run_of(route.id)];
      if (!gateways_[run_of(route.id)].empty() || route.takes_from(*route.source)) continue;
      send(*route.source, Subscribe{.stream = route.id});
      send(*route.source, Cancel{route.id});
    }
    for (const Peer relay : mesh().linked()) {
      if (overlay()->router_.pool_.relays_.find(relay)) continue;
      Roster roster{.version = ++roster_version_, .seats = gateways[relay]};
      for (const Peer neighbour : mesh().neighbours()) {
        const RunTag run = mesh().member(neighbour).run;
        if (neighbour != relay && !contains(roster.seats, run)) roster.seats.push_back(run);
      }
      roster.seats.resize(std::min(roster.seats.size(), kMaxGroupSize));
      seats_[relay] = roster.seats.size();
      send(relay, roster);
    }
  }

  void play(Instant now, Trick trick, const StreamRoute& route) {
    const FrameNumber next = route.next_frame + static_cast<FrameNumber>(random().below(4));
    const FrameNumber far = kFarOff + static_cast<FrameNumber>(random().below(1 << 20));
    switch (trick) {
      case Trick::impersonate:
        return spread(route, forged(now, route, next, 80));
      case Trick::far_off:
        return spread(route, forged(now, route, far, 8));
      case Trick::spoil: {
        Overheard spoilt = forged(now, route, next + 1000, 8);
        spoilt.payload[3] ^= 1;
        return spread(route, spoilt);
      }
      case Trick::squat: {
        Overheard piece = forged(now, route, random().chance(0.5) ? next : far, 8);
        piece.symbol.frame.sealed_bytes = random().chance(0.5) ? 1600 : kMaxSealedFrameBytes;
        piece.payload.resize(piece.symbol.frame.layout().symbol_bytes);
        return spread(route, piece);
      }
      case Trick::race:
        if (const StreamRoute* its = overlay()->router_.route(latest_.symbol.frame.stream)) {
          Overheard rubbish = latest_;
          rubbish.symbol.seed = static_cast<uint8_t>(random().below(256));
          rubbish.payload.front() ^= 1;
          spread(*its, rubbish);
        }
        return;
      case Trick::replay:
        return replay(now);
      case Trick::amplify: {
        const Overheard rubbish = forged(now, route, next, kMaxSymbolBytes - 100);
        return order(*route.source, rubbish, kMaxGroupSize);
      }
    }
  }

  void replay(Instant now) {
    if (overheard_.empty()) return;
    const bool come_round = now - overheard_.front().at >= kStampsRepeat;
    Overheard old = come_round ? overheard_.front() : any_of(overheard_);
    if (come_round) overheard_.pop_front();
    const StreamRoute* route = overlay()->router_.route(old.symbol.frame.stream);
    if (!route || !route->clock.at(now)) return;
    if (!come_round) old.symbol.frame.stamp = Stamp::of(now - route->clock.at(now)->offset);
    spread(*route, old);
  }

  // Right in all but whose key signed it.
  Overheard forged(Instant now, const StreamRoute& route, FrameNumber number, size_t bytes) {
    const PlainFrame frame{
        .sent_at = now - route.clock.at(now)->offset, .since_previous = 33ms, .data = Bytes(bytes, 0x66)};
    FrameSeal seal{config().invitation.secret, mesh().member(*route.source).id, route.id};
    Bytes sealed = seal.seal(mesh().identity(), number, frame);
    return {now, {.frame = header_of(route.id, number, frame, sealed.size()), .seed = 0}, std::move(sealed)};
  }

  // Through the source, through another relay, or by hand as if for the source or for the gateway here.
  void spread(const StreamRoute& route, Overheard what) {
    if (mesh().linked().empty() || mesh().neighbours().empty()) return;
    const std::vector<RunTag>& gateways = gateways_[run_of(route.id)];
    const std::optional<Peer> gateway = gateways.empty() ? std::nullopt : mesh().find(any_of(gateways));
    switch (random().below(5)) {
      case 0:
        return order(*route.source, what, seats_[*route.source]);
      case 1: {
        const Peer relay = any_of(mesh().linked());
        return order(relay, what, seats_[relay]);
      }
      case 2:
        what.symbol.distributor = run_of(route.id);
        return hand(gateway.value_or(any_of(mesh().linked())), what);
      case 3:
        if (route.upstream) what.symbol.distributor = mesh().member(route.upstream->peer).run;
        return hand(any_of(mesh().neighbours()), what);
      default:
        return hand(any_of(mesh().linked()), what);
    }
  }

  void hand(Peer to, const Overheard& what, Bytes record = {}) {
    Writer out{record};
    write_symbol_header(out, what.symbol);
    out.bytes(what.payload);
    send(to, std::move(record));
  }

  // It claims the utmost urgency, and a camera at its floor.
  void order(Peer relay, const Overheard& what, size_t copies) {
    if (seats_[relay] == 0) return;
    Bytes seats, record;
    while (seats.size() < copies) seats.push_back(static_cast<uint8_t>(seats.size() % seats_[relay]));
    Writer out{record};
    write_forward_header(out,
                         {.time_left = 5s, .onward = 5s, .seats = seats, .following = Rate::from_kbps(1)});
    hand(relay, what, std::move(record));
  }

  void hear(Instant, Peer, const Message& message) override {
    const auto* feed = std::get_if<Feed>(&message);
    if (!feed || feed->siblings.empty()) return;
    std::vector<RunTag>& gateways = gateways_[run_of(feed->stream)];
    for (const Sibling& sibling : feed->siblings) {
      if (!contains(gateways, sibling.run)) gateways.push_back(sibling.run);
    }
  }

  void hear(Instant now, Peer, const MediaRecord& record) override {
    const auto* forward = std::get_if<Forward>(&record);
    const Symbol* symbol = forward ? &forward->symbol : std::get_if<Symbol>(&record);
    if (!symbol) return;
    latest_ = {now, *symbol, {symbol->payload.begin(), symbol->payload.end()}};
    latest_.symbol.distributor = {};
    if (overheard_.empty() || now - overheard_.back().at >= kOverhearEvery) overheard_.push_back(latest_);
  }

  // The honest node would dismiss the relays that it did not recruit itself.
  bool pass(Instant, Peer, Message& message) override {
    const auto* roster = std::get_if<Roster>(&message);
    return !roster || !roster->seats.empty();
  }

  bool pass(Instant, Peer, const MediaRecord& record, MutableBytes written) override {
    // Each kind ends with its payload, and none is shorter than a signature.
    if (!holds_alternative<Ask>(record) && written.size() > sizeof(Signature) &&
        random().chance(altered_share_)) {
      written[written.size() - 1 - random().below(sizeof(Signature))] ^= 0x55;
    }
    return true;
  }

  template <typename Range>
  std::ranges::range_value_t<Range> any_of(const Range& range) {
    return range[random().below(range.size())];
  }

  const std::vector<Trick> tricks_;
  const double altered_share_;
  Instant scout_at_ = kLongAgo;
  uint8_t roster_version_ = 0;
  std::vector<StreamId> streams_;
  std::map<RunTag, std::vector<RunTag>> gateways_;  // of each source
  std::map<Peer, size_t> seats_;                    // on the roster that each relay was given
  Overheard latest_;
  std::deque<Overheard> overheard_;
};

std::unique_ptr<Cheat> make_only(Trick trick, Node::Insides node, Instant now) {
  return std::make_unique<Forge>(node, now, std::vector{trick}, 0);
}

}  // namespace

std::unique_ptr<Cheat> make_forge(Node::Insides node, Instant now) {
  using enum Trick;
  return std::make_unique<Forge>(
      node, now, std::vector{impersonate, far_off, spoil, squat, race, replay, amplify}, kAlteredShare);
}

std::unique_ptr<Cheat> make_impersonate(Node::Insides node, Instant now) {
  return make_only(Trick::impersonate, node, now);
}
std::unique_ptr<Cheat> make_frameup(Node::Insides node, Instant now) {
  return make_only(Trick::spoil, node, now);
}
std::unique_ptr<Cheat> make_amplify(Node::Insides node, Instant now) {
  return make_only(Trick::amplify, node, now);
}

}  // namespace tidemesh::lab
