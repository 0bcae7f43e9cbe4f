#include "route/succession.h"

#include <map>

#include "control/path_cost.h"
#include "mesh/directory.h"
#include "route/cheapest.h"
#include "route/quotes.h"

namespace tidemesh {
namespace {

constexpr size_t kMostDependentsMerged = 160;
// Two gateways merge unless the one that would stay is clearly dearer.
constexpr double kTwinMayCost = 1.3;
constexpr Cost kTwinMayAdd = 0.04;
constexpr double kTwinMayStraggle = 0.3;
// Enough that a straggler hands over half of its streams at each review.
constexpr Cost kCostOfStraggling = 0.6;
constexpr Cost kLeastForSpeech = 0.15;
constexpr Duration kHandoverLasts = 2s;
// A gateway with more subscribers than it can serve itself costs them a relay's detour. This much, for each
// time that their demand would fill its uplink.
constexpr double kCostOfDemand = 0.4;
constexpr double kDemandServedDirectly = 0.5;
// By chance, so that several busy gateways do not all pick the same idle one.
constexpr double kChancePerGain = 1.5;
constexpr double kMostChance = 0.5;
// Shedding a stream at a time would take seconds. At 2, gateways that all shrank together drove their
// receivers onto home lines, and missed more (journal/crowded-gateways.md).
constexpr float kSwampedAbove = 4;
constexpr float kSwampedBeyondRelays = 0.3f;
constexpr Duration kAdvertRadiusBeyondNearest = 24ms;
constexpr Duration kAdvertMayWait = 40ms;
constexpr size_t kLargeAudience = 64;
constexpr size_t kCrowd = 128;
constexpr Cost kPriceWorthTelling = 0.07;
constexpr Duration kAgeWorthTelling = 10ms;  // which costs as much
// Of its ceiling. With one threshold, gateways went back and forth every 2 s.
constexpr double kCopiesOfAWeakSource = 7;
constexpr double kCopiesThatEndADeputy = 10;
// A slower camera's trunks cost nearly as much in parity, speech and control traffic.
constexpr Rate kCheapestCopy = Rate::from_kbps(400);
constexpr double kDeputyStrength = 3;  // times the source's
constexpr Duration kDeputyBeyondNearest = 15ms;
// While one takes over from another the source serves both, and loses frames.
constexpr double kDeputyLoyalty = 4;
// So many entries fit in a datagram, however long each is.
constexpr size_t kSurelyAdvertised = 84;

// The end of a long advert is cut off. So each subscriber's streams count for less the more of them it takes,
// and one that asks for hundreds crowds out nobody else's.
void put_in_turn(std::vector<Advert::Entry>& entries, const FlatMap<StreamId, StreamRoute>& routes) {
  std::map<Peer, int> taken;
  for (const StreamRoute& stream : routes) {
    for (const Subscriber& subscriber : stream.subscribers) ++taken[subscriber.peer];
  }
  std::map<StreamId, double> weight;
  for (const StreamRoute& stream : routes) {
    for (const Subscriber& subscriber : stream.subscribers) weight[stream.id] += 1.0 / taken[subscriber.peer];
  }
  // Anybody can announce a microphone that everybody then asks for, so those that have been heard go first.
  std::ranges::stable_sort(entries, std::greater{}, [&](const Advert::Entry& entry) {
    return std::pair{routes.find(entry.stream)->next_frame > 0, weight[entry.stream]};
  });
}

// A crowd is told at once only of what comes and goes, and of an overload.
bool is_news(const Advert& advert, const Advert& before, size_t hearers) {
  if (hearers > kCrowd && !advert.closed && !before.closed && std::max(advert.load, before.load) < 1) {
    const auto role = [](const Advert::Entry& entry) { return std::pair{entry.stream, entry.gateway}; };
    return !std::ranges::equal(advert.streams, before.streams, {}, role, role);
  }
  const auto price_moved = [](float a, float b) {
    return std::abs(price_at(a) - price_at(b)) > kPriceWorthTelling;
  };
  const auto same = [](const Advert::Entry& a, const Advert::Entry& b) {
    return a.stream == b.stream && a.gateway == b.gateway &&
           std::chrono::abs(a.age - b.age) < kAgeWorthTelling &&
           4 * std::abs(a.dependents - b.dependents) <= b.dependents;
  };
  return advert.closed || before.closed || price_moved(advert.load, before.load) ||
         price_moved(advert.relays_load, before.relays_load) ||
         !std::ranges::equal(advert.streams, before.streams, same);
}

// From -1 to 1.
double straggling_beyond(const PeerHealth& stragglers, Peer other) {
  return stragglers.own_level() - stragglers.level(other);
}

}  // namespace

void Succession::review(Instant now) {
  context_.swamped = swamped();
  Rate demand = context_.demand();
  const std::optional<RunTag> deputy = choose_deputy();
  for (StreamRoute& stream : context_.streams) {
    if (stream.own()) stream.deputy = deputy;
    const Plan plan = plan_for(now, stream, demand);
    if (plan.handover != Handover::none) demand = demand - stream.demand();
    const bool changed = plan.handover != stream.handover || plan.standby != stream.standby;
    // Its viewers have not gone.
    if (stream.handover == Handover::suggested && plan.handover == Handover::none &&
        stream.subscribers.size() > 1)
      context_.governor().was_in_vain(Cause::handover, track_of(stream.id));
    if (plan.handover != stream.handover) stream.handover_at = now;
    stream.standby = plan.standby;
    stream.handover = plan.handover;
    if (changed) audience_.tell_all(now, stream);
    // A standby that does not subscribe still has to know, to have its link to the source ready.
    if (plan.standby && stream.on_trunk() && !stream.subscriber(*plan.standby)) {
      audience_.send_feed(now, stream, *plan.standby);
    }
  }
  advertise();
}

bool Succession::urgent() const { return context_.leaving() || (!context_.closed() && swamped()); }

bool Succession::swamped() const {
  const float above =
      context_.closed() ? 1 : kSwampedAbove * std::max(pool_.utilisation() + kSwampedBeyondRelays, 1.f);
  return context_.tuning.yield_when_full && context_.uplink.utilisation > above;
}

Succession::Plan Succession::plan_for(Instant now, const StreamRoute& stream, Rate demand) {
  if (stream.own() || !stream.upstream || !stream.feeds_receivers()) return {};
  const Handover asked = context_.closed() ? Handover::required : Handover::suggested;
  const bool under_way = stream.handover != Handover::none && now - stream.handover_at < kHandoverLasts;
  if (context_.cut_under_way && !context_.closed() && !under_way) return {gateways_.standby_for(stream)};
  const auto may_ask = [&] {
    return under_way || context_.closed() ||
           context_.governor().ask(now, Cause::handover, track_of(stream.id));
  };
  if (const auto twin = senior_twin(stream))
    return may_ask() ? Plan{twin, asked} : Plan{gateways_.standby_for(stream)};
  if (under_way && stream.standby) return {stream.standby, asked};

  const std::optional<Peer> standby = gateways_.standby_for(stream);
  if (context_.closed()) return {standby, asked};
  if (!standby || !stream.on_trunk() || !stream.feeding() || !context_.tuning.yield_when_full)
    return {standby};
  const double chance = std::min(kChancePerGain * gain_of_handover(stream, *standby, demand), kMostChance);
  return {standby, context_.random.chance(chance) && may_ask() ? asked : Handover::none};
}

// Each trunk costs a source parity, repair and control traffic. One that cannot afford them all sends its
// stream once, to a gateway nearby that serves the others.
std::optional<RunTag> Succession::choose_deputy() const {
  const Mesh& mesh = context_.mesh;
  const StreamRoute& camera = *context_.streams.find(stream_of(mesh.self().run, Track::video));
  const Rate capacity = context_.uplink.capacity;
  if (capacity > std::max(camera.range.max, kCheapestCopy) *
                     (camera.deputy ? kCopiesThatEndADeputy : kCopiesOfAWeakSource))
    return std::nullopt;

  const StreamRoute* thumbnail = context_.streams.find(other_size(camera.id));
  const bool mostly_small = thumbnail && thumbnail->subscribers.size() > camera.subscribers.size();
  const auto weakness = [&](const Subscriber& subscriber) -> std::optional<double> {
    const Member& member = mesh.member(subscriber.peer);
    const bool fit = subscriber.terms.trunk && member.reach != Reach::symmetric &&
                     member.strength > capacity * kDeputyStrength &&
                     gateways_.may_be(PeerRole::upstream, subscriber.peer) &&
                     context_.distance(subscriber.peer) < context_.nearest() + kDeputyBeyondNearest;
    // One that says that it can bear less than the source could by itself is no help.
    const Rate bears = subscriber.terms.trunk_rate;
    if (!fit || (bears > Rate{} && bears < capacity * (1 / kCopiesThatEndADeputy))) return std::nullopt;
    return -member.strength.kbps() * (member.run == camera.deputy ? kDeputyLoyalty : 1);
  };
  const auto best = cheapest((mostly_small ? *thumbnail : camera).subscribers, weakness);
  return best ? std::optional{mesh.member(best->peer).run} : std::nullopt;
}

// Another gateway for the same stream in the same place, to which this one should yield.
std::optional<Peer> Succession::senior_twin(const StreamRoute& stream) const {
  const auto twin = gateways_.incumbent(stream);
  if (!twin || !context_.is_near(twin->peer) ||
      straggling_beyond(context_.peer_health(), twin->peer) < -kTwinMayStraggle)
    return std::nullopt;
  const Reach audience = usual_reach(context_.mesh, stream);
  const PathTerms here{.price = price_of(stream.quote, audience)};
  const PathTerms there{.price = price_of(gateways_.likely_quote(twin->peer), audience)};
  if (!reaches_allow_link(audience, context_.mesh.reach(twin->peer)) ||
      there.price > here.price * kTwinMayCost + kTwinMayAdd)
    return std::nullopt;
  const auto dependents = static_cast<uint16_t>(
      std::ranges::count(stream.subscribers, false, [](const Subscriber& s) { return s.terms.trunk; }));
  if (size_t{dependents} + twin->dependents > kMostDependentsMerged) return std::nullopt;
  // The counts are half a second old, so near ties go by name, on which both agree.
  const bool tied = 2 * twin->dependents < 3 * dependents && 2 * dependents < 3 * twin->dependents;
  const bool senior =
      tied ? context_.mesh.member(twin->peer).run > context_.mesh.self().run : twin->dependents > dependents;
  return senior ? std::optional{twin->peer} : std::nullopt;
}

// To a typical subscriber.
Cost Succession::gain_of_handover(const StreamRoute& stream, Peer standby, Rate demand) const {
  const Rate strength = context_.mesh.member(standby).strength;
  if (strength <= Rate{} || stream.subscribers.size() < 2) return 0;
  const Cost of_straggling = kCostOfStraggling * straggling_beyond(context_.peer_health(), standby);
  // Speech takes too little upload for its price to matter.
  if (!is_picture(stream.id)) return of_straggling - kLeastForSpeech;
  const Reach audience = usual_reach(context_.mesh, stream);
  const auto path = [&](const Quote& quote, double share_of_upload, Duration detour) {
    return PathTerms{.arrival = stream.age + stream.subscribers[stream.subscribers.size() / 2].hop + detour,
                     .price = price_of(quote, audience) +
                              kCostOfDemand * std::max(share_of_upload - kDemandServedDirectly, 0.0)};
  };
  Quote there = gateways_.likely_quote(standby);
  there.relays_load = stream.quote.relays_load;
  const Duration detour = std::max(context_.distance(standby) - context_.nearest(), Duration{});
  return gain_of(path(stream.quote, demand / context_.uplink.capacity, {}),
                 path(there, gateways_.advert_of(standby).demand + stream.demand() / strength, detour),
                 context_.deadline) +
         of_straggling;
}

void Succession::advertise() {
  Advert advert{.load = context_.priced_load(),
                .relays_load = static_cast<float>(pool_.priced_load_for(Reach::cone)),
                .demand = static_cast<float>(context_.demand() /
                                             std::max(context_.uplink.capacity, Rate::from_kbps(1))),
                .closed = context_.closed(),
                .health = context_.uplink.health};
  for (const StreamRoute& stream : context_.streams) {
    const bool lost = !stream.feeding() && stream.source_lost_at != kLongAgo;
    const bool distributes =
        !stream.own() && (stream.feeds_receivers() || (stream.on_trunk() && !stream.feeds_trunks()));
    if (!distributes || lost || stream.handover != Handover::none || context_.closed()) continue;
    const auto receivers =
        std::ranges::count(stream.subscribers, false, [](const Subscriber& s) { return s.terms.trunk; });
    advert.streams.push_back({stream.id, static_cast<uint16_t>(receivers), stream.quote.age,
                              stream.quote.overhead, stream.on_trunk()});
  }
  if (advert.streams.size() > kSurelyAdvertised) put_in_turn(advert.streams, context_.streams);
  // A straggler that has shed all its streams must not be nominated again.
  const bool warns = advert.closed || context_.peer_health().own_level() > 0;
  // And a steady advert would be believed for long.
  if (advert.streams.empty() && advert.demand == 0 && !warns && steady_hearers_.empty()) return;

  std::vector<Peer> hearers;
  const Duration radius = context_.nearest() + kAdvertRadiusBeyondNearest;
  for (const Peer peer : context_.mesh.linked()) {
    if (context_.distance(peer) <= radius) hearers.push_back(peer);
  }
  // Its subscribers may be far only by their own last mile.
  for (const StreamRoute& stream : context_.streams) {
    for (const Subscriber& subscriber : stream.subscribers) {
      if (!subscriber.terms.trunk || (context_.closed() && !stream.own())) hearers.push_back(subscriber.peer);
    }
  }
  sort_unique(hearers);
  send_advert(std::move(advert), hearers);
}

// News goes to all, twice. After that a large audience hears it in turns, but for those who are new.
// Those whose links doze always do: they are neither neighbours, subscribers nor relays.
void Succession::send_advert(Advert advert, const std::vector<Peer>& hearers) {
  ++adverts_since_news_;
  if (is_news(advert, last_news_, hearers.size()) || context_.governor().lateness() > 0 ||
      context_.peer_health().own_level() > 0) {
    last_news_ = advert;
    adverts_since_news_ = 0;
  }
  const bool is_old = adverts_since_news_ >= 2 && hearers.size() > kLargeAudience;
  const std::vector<Peer> known = std::exchange(steady_hearers_, {});
  ++adverts_;
  for (const Peer peer : hearers) {
    advert.steady = is_old || (context_.mesh.link(peer).dozes() && !advert.streams.empty());
    if (advert.steady) steady_hearers_.push_back(peer);
    const bool has_turn = (adverts_ + index(peer)) % Advert::kSlowerWhenSteady == 0;
    if (!advert.steady || has_turn || !std::ranges::binary_search(known, peer))
      context_.send(peer, advert, advert.closed ? 0ms : kAdvertMayWait);
  }
}

}  // namespace tidemesh
