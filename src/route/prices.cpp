#include "route/prices.h"

#include <cmath>
#include <utility>

#include "rate/smoothing.h"

namespace tidemesh {
namespace {

// How much of the open relays' upload may go to those that nobody else can reach. It is one figure, since on
// so few relays a bold goal and a careful one took turns.
constexpr double kWalledGoal = 0.71;
// They also cost trunks, control and the hop from gateway to relay, which no other peer could take over
// either. Leaving that out broke a promise in 25 of 58 meetings that had mostly such members, and no fault.
constexpr double kMostWalledOverhead = 1.35;
// How much of its uplink a source, or one that stands in for it, may fill with streams that it cannot hand
// over.
constexpr double kSourceGoal = 0.85;
constexpr double kStandInGoal = 0.75;
// However much those behind symmetric NATs take. Their load is priced apart, and must not starve this node's
// camera.
constexpr double kLeastTrunkShare = 0.2;
// Longer than a relay's, since one camera's key frames do not average out.
constexpr Duration kTrunkMemory = 2s;
constexpr Duration kShortestTrunkMemory = 100ms;
constexpr double kMostHeadroom = 4;
// A relay that is too clogged to be drawn still counts: it is the first sign of a shortage.
constexpr Duration kOfferCountsFor = 400ms;
constexpr double kMostLeaning = 1.1;
constexpr size_t kSampleSize = 6;
// A new gateway's relays are still opening their links, and the few that are ready take all the load.
constexpr Duration kSettling = 1s;
// With 40 cameras starting at 1.5 times demand, relays' queues were 30 ms for the first 2 s and 7 ms after.
constexpr Duration kStartingPeak = 3s;
// A trunk's first subscription carries no price. Keeping the old one for 2.5 s kept an overload's lowest
// alive.
constexpr Duration kQuoteDueWithin = 500ms;

// Gateways of one region differ by up to this much. News lasts for half as long as the other.
constexpr double kAboutAsLow = 1.1;
constexpr Duration kBindingFor = 3s;

// Following it at once lowered the goal by a tenth just after a cut, and took it back 3 s later.
constexpr int kReviewsInSlack = 100;

bool sets_out_here(const StreamRoute& stream) { return stream.own() || stream.feeds_trunks(); }

// Some relays taken together. Rates are in kbit/s.
struct OfferSum {
  bool only_walled;  // whatever else open relays carry could go elsewhere
  double capacity = 0;
  double load = 0;
  double whole_load = 0;
  double present = 0;
  // These two are weighted by load, as symbols meet them.
  double queue_ms = 0;
  double capacity_met = 0;
  CarriedRate carried;

  void add(const Offer& offer, double worth) {
    const double load_here = worth * offer.capacity.kbps() * (only_walled ? offer.walled : offer.lasting);
    capacity += worth * offer.capacity.kbps();
    load += load_here;
    whole_load += worth * offer.capacity.kbps() * offer.lasting;
    present += worth * offer.capacity.kbps() * offer.utilisation;
    queue_ms += load_here * to_ms(offer.queue);
    capacity_met += load_here * offer.capacity.kbps();
    carried.add(offer.carried, static_cast<size_t>(load_here));
  }

  Strain strain() const {
    return {.lasting = std::min(whole_load, load * kMostWalledOverhead) / capacity,
            .present = present / capacity,
            .queue = from_ms(queue_ms / load),
            .typical_relay = Rate::from_kbps(capacity_met / load)};
  }
};

}  // namespace

void Prices::review(Instant now) {
  measure_slack();
  local_ = conditions_at_relays(now, Crossing::local);
  walled_ = conditions_at_relays(now, Crossing::walled);
  distributing_since_ = local_ || walled_ ? std::min(distributing_since_, now) : kNever;
  if (now - distributing_since_ < kSettling) local_ = walled_ = std::nullopt;
  watch_for_news(now);
  trunk_ = measure_own_uplink(now);
  const std::optional<Conditions>& near = local_ ? local_ : walled_;
  for (StreamRoute& stream : context_.streams) {
    stream.room = static_cast<float>(context_.ration * (near ? near->headroom : kMostHeadroom));
    stream.going_rate = local_ ? fair_rate({}, local_->carried, local_->headroom) : Rate{};
  }
  lean_on_neighbours();
  for (StreamRoute& stream : context_.streams) {
    if (track_of(stream.id) != Track::video) continue;
    stream.price = price_of(now, stream);
    stream.news = has_news(now, stream);
  }
}

void Prices::watch_for_news(Instant now) {
  const Mesh& mesh = context_.mesh;
  const double log_copies = std::log((mesh.cameras() + 1) * (mesh.members().size() + 1));
  relays_supply_.observe(now, pool_.log_supply() - log_copies);
  own_supply_.observe(now, std::log(context_.uplink.capacity.kbps()) - log_copies);
}

// What its relays cannot take, a node must send itself.
bool Prices::supply_has_stepped(Instant now) const {
  return own_supply_.is_news(now) || relays_supply_.is_news(now);
}

// Only from a bottleneck that sets the price, or has just ceased to. Somewhere in a harsh meeting there is
// always some.
bool Prices::has_news(Instant now, const StreamRoute& stream) const {
  const bool at_relays = relays_supply_.is_news(now);
  const auto brings_news = [&](const Subscriber& subscriber) {
    const bool relayed = crossing_of(subscriber) != Crossing::trunk;
    return now - subscriber.binding_at < kBindingFor && (subscriber.terms.news || (relayed && at_relays));
  };
  return (now - stream.trunk_binding_at < kBindingFor && supply_has_stepped(now)) ||
         std::ranges::any_of(stream.subscribers, brings_news);
}

// It is slow to fall, since an overload takes slack away that the cut will give back.
void Prices::measure_slack() {
  Duration least = context_.deadline;
  for (const StreamRoute& stream : context_.streams) {
    for (const Subscriber& subscriber : stream.subscribers) {
      if (!subscriber.terms.trunk) least = std::min(least, subscriber.slack);
    }
  }
  least_slack_ = local_ ? std::max(least, least_slack_ + (least - least_slack_) / kReviewsInSlack) : least;
}

std::optional<Rate> Prices::going_rate() const {
  std::vector<Rate> rates;
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.feeding()) continue;
    const Rate rate = stream.on_trunk() ? stream.going_rate : stream.feeding()->feed.going_rate;
    if (rate > Rate{}) rates.push_back(rate);
  }
  return median(std::move(rates));
}

// Each gateway sees its region's relays a little differently, and each serves other sources. So that those
// get equal rates all the same, it goes by what most gateways near it say: within limits, or wholly while it
// has no view of its own. They compare prices, since a headroom is stale as soon as the sources respond to
// it.
void Prices::lean_on_neighbours() {
  const std::optional<Rate> agreed = going_rate();
  if (!agreed) return;
  if (!local_ || local_->alone) local_ = Conditions{.headroom = 1, .carried = *agreed};
  local_->headroom = std::clamp(load_ratio(*agreed, local_->carried), local_->headroom / kMostLeaning,
                                local_->headroom * kMostLeaning);
}

Prices::Crossing Prices::crossing_of(const Subscriber& subscriber) const {
  if (subscriber.terms.trunk) return Crossing::trunk;
  return context_.mesh.member(subscriber.peer).reach == Reach::symmetric ? Crossing::walled : Crossing::local;
}

std::vector<Peer> Prices::sample_of(Crossing crossing) const {
  std::vector<Peer> sample;
  for (const StreamRoute& stream : context_.streams) {
    for (const Subscriber& subscriber : stream.subscribers) {
      if (crossing_of(subscriber) != crossing || contains(sample, subscriber.peer)) continue;
      sample.push_back(subscriber.peer);
      if (sample.size() == kSampleSize) return sample;
    }
  }
  return sample;
}

// All the load over all the capacity. Load that merely moves between these relays leaves that unchanged, so
// one hot relay among idle ones raises no price.
std::optional<Prices::Conditions> Prices::conditions_at_relays(Instant now, Crossing crossing) const {
  const std::vector<Peer> sample = sample_of(crossing);
  if (sample.empty()) return std::nullopt;

  const bool walled = crossing == Crossing::walled;
  OfferSum sum{.only_walled = walled};
  sum.add(context_.uplink, 1);
  bool alone = true;
  for (const Relay& relay : pool_.relays()) {
    const bool serves =
        std::ranges::any_of(sample, [&](Peer peer) { return relay.path_ms(peer).has_value(); });
    if (!serves || now - relay.offered_at >= kOfferCountsFor) continue;
    sum.add(relay.offer, pool_.worth_of(relay.peer));
    alone = false;
  }
  if (sum.load <= 0) return std::nullopt;
  Strain strain = sum.strain();
  strain.starting = now - distributing_since_ < kStartingPeak;

  const double goal = walled ? kWalledGoal : local_goal(strain, sum.carried.rate());
  return Conditions{std::min(goal / strain.lasting, kMostHeadroom), sum.carried.rate(), alone};
}

double Prices::local_goal(Strain strain, Rate carried) const {
  strain.least_slack = least_slack_;
  CarriedRate at_ceilings;
  for (const StreamRoute& stream : context_.streams) {
    at_ceilings.add(stream.range.max, static_cast<size_t>(stream.range.max.bytes_in(1s)));
  }
  if (carried > Rate{}) strain.of_full_load = load_ratio(carried, at_ceilings.rate());
  return utilisation_goal(strain);
}

std::optional<Prices::Conditions> Prices::measure_own_uplink(Instant now) {
  const Duration elapsed = now - std::exchange(measured_at_, now);
  // At first it is a plain mean, which does not start from nothing.
  if (trunk_carried_.rate() == Rate{}) trunk_since_ = now;
  const double weight =
      weight_of(elapsed, std::clamp(now - trunk_since_, kShortestTrunkMemory, kTrunkMemory));
  trunk_carried_.fade(weight);
  size_t bytes = 0;
  bool stands_in = false;
  for (StreamRoute& stream : context_.streams) {
    const size_t pushed = std::exchange(stream.bytes_pushed, 0);
    if (!sets_out_here(stream)) continue;
    bytes += pushed;
    stands_in = stands_in || !stream.own();
    trunk_carried_.add(stream.following, pushed);
  }
  trunk_upload_ = trunk_upload_ + (Rate::of(static_cast<double>(bytes), elapsed) - trunk_upload_) * weight;
  if (trunk_carried_.rate() == Rate{}) return std::nullopt;
  // A stand-in is open, and can no more hand over those behind symmetric NATs than its trunks.
  const Rate walled = context_.uplink.capacity * context_.uplink.walled;
  const Rate allowed = std::max(context_.spare * (stands_in ? kStandInGoal : kSourceGoal) - walled,
                                context_.spare * kLeastTrunkShare);
  const double headroom = allowed / trunk_upload_;
  const Rate carried = trunk_carried_.rate();
  const Rate price = trunk_price_.update(now, fair_rate({}, carried, std::min(headroom, kMostHeadroom)),
                                         supply_has_stepped(now));
  return Conditions{load_ratio(price, carried), carried};
}

std::optional<Rate> Prices::price_at(const std::optional<Conditions>& met, const StreamRoute& stream) const {
  if (!met) return std::nullopt;
  return fair_rate(stream.following, met->carried, met->headroom);
}

std::optional<Rate> Prices::price_of(Instant now, StreamRoute& stream) const {
  if (stream.following == Rate{}) return std::nullopt;
  const std::optional<Rate> local = price_at(local_, stream);
  const std::optional<Rate> walled = price_at(walled_, stream);

  std::vector<Quote> quotes;
  std::vector<std::pair<Rate, Instant*>> bottlenecks;
  for (Subscriber& subscriber : stream.subscribers) {
    const Crossing crossing = crossing_of(subscriber);
    std::optional<Rate> price = crossing == Crossing::local    ? local
                                : crossing == Crossing::walled ? walled
                                                               : std::nullopt;
    // What has been shed for lack of room is wanted all the same.
    if (price) price = *price * context_.ration;
    if (subscriber.terms.price > Rate{}) price = lower(price, subscriber.terms.price);
    if (!price) {
      // A gateway that has just taken over is in the same straits as its predecessor, until it says
      // otherwise.
      const bool new_gateway = crossing == Crossing::trunk && now - subscriber.since < kQuoteDueWithin;
      if (!new_gateway || !stream.price) continue;
      price = stream.price;
    }
    subscriber.hopeless = is_hopeless(*price, stream.range.min, subscriber.hopeless);
    quotes.push_back({*price, subscriber.terms.dependents, subscriber.hopeless});
    bottlenecks.emplace_back(*price, &subscriber.binding_at);
  }
  const std::optional<Rate> trunk = sets_out_here(stream) ? price_at(trunk_, stream) : std::nullopt;
  if (trunk) bottlenecks.emplace_back(*trunk, &stream.trunk_binding_at);
  const std::optional<Rate> heeded = lower(heeded_price(std::move(quotes), stream.dependents()), trunk);
  for (const auto& [price, binding_at] : bottlenecks) {
    if (!heeded || price <= *heeded * kAboutAsLow) *binding_at = now;
  }
  return heeded;
}

// The median, so that one troubled gateway sheds nothing.
std::optional<double> Prices::room() const {
  std::vector<float> rooms;
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.feeding()) continue;
    rooms.push_back(stream.on_trunk() ? stream.room : stream.feeding()->feed.room);
  }
  return median(std::move(rooms));
}

}  // namespace tidemesh
