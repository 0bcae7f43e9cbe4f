#include "route/succession.h"

namespace tidemesh {
namespace {

constexpr Duration kTwinBeyondNearest = 8ms;
constexpr size_t kMostDependentsMerged = 160;
constexpr Duration kHandoverLasts = 2s;
// One stream at a time, and by chance, so that several busy gateways do not all pick the same idle one.
constexpr Duration kShedInterval = 1500ms;
constexpr double kShedChance = 0.5;
constexpr double kWalledShedChance = 0.15;  // for each stream that only the walled take
// With a queue like this, one stream at a time took 4 s, and its receivers' requests tripled the load.
constexpr Duration kCloggedAbove = 15ms;
constexpr double kCloggedShedChance = 0.25;
constexpr float kLoadWorthEvening = 0.7f;
// Short of this, a stream does not move to a member with a slower last mile.
constexpr float kOverload = 2;
constexpr Duration kEqualBeyondNearest = 5ms;
constexpr Duration kPressedBelow = 30ms;
constexpr float kLoadGainWorthMoving = 0.25f;
// Busier than its relays by this much, a gateway's trouble is its own, and not a shortage all round.
constexpr float kOverloadedAbove = 0.88f;
constexpr float kOverloadedBeyondRelays = 0.15f;
// Shedding a stream at a time would take seconds. At 2, gateways that all shrank together drove their
// receivers onto home lines, and missed more (journal/crowded-gateways.md).
constexpr float kSwampedAbove = 4;
constexpr float kSwampedBeyondRelays = 0.3f;
// So is one that waits for a core this much longer than its relays take. With a share of its streams, its
// region still missed ten times as many frames as before.
constexpr Duration kStallBeyondRelays = 8ms;
// Receivers come back as soon as it has room again, so it must first have had plenty for a long time.
constexpr float kRoomyBelow = 0.5f;
constexpr Duration kRoomyFor = 10s;
constexpr Duration kAdvertRadiusBeyondNearest = 24ms;
constexpr Duration kAdvertMayWait = 40ms;
// Open peers that gave 60% to the walled ran at 95% with their other viewers, and at 75% without.
constexpr float kKeptAbove = 0.4f;
constexpr float kKeptWhenBusierThan = 0.7f;
constexpr Duration kKeptShedInterval = 400ms;
// Of its ceiling. With one threshold, gateways went back and forth every 2 s.
constexpr double kCopiesOfAWeakSource = 7;
constexpr double kCopiesThatEndADeputy = 10;
constexpr double kDeputyStrength = 3;  // times the source's
constexpr Duration kDeputyBeyondNearest = 15ms;
// While one takes over from another the source serves both, and loses frames.
constexpr double kDeputyLoyalty = 4;

// What serving all of a stream's subscribers directly would take.
Rate demand(const StreamRoute& stream) {
  return stream.rate * static_cast<double>(stream.subscribers.size());
}

}  // namespace

void Succession::review(Instant now) {
  judge_room(now);
  const float load = own_load();
  const std::optional<RunTag> deputy = choose_deputy();
  for (StreamRoute& stream : context_.streams) {
    if (stream.own()) stream.deputy = deputy;
    const Plan plan = plan_for(now, stream, load);
    const bool changed = plan.handover != stream.handover || plan.standby != stream.standby;
    if (plan.handover != stream.handover) stream.handover_at = now;
    stream.standby = plan.standby;
    stream.handover = plan.handover;
    if (changed) audience_.tell_all(now, stream);
    // A standby that does not subscribe still has to know, to have its link to the source ready.
    if (plan.standby && stream.on_trunk() && !stream.subscriber(*plan.standby)) {
      audience_.send_feed(now, stream, *plan.standby);
    }
  }
  advertise(load);
}

bool Succession::urgent() const { return context_.leaving() || (!context_.closed() && swamped()); }

bool Succession::swamped() const {
  const float above =
      context_.closed() ? 1 : kSwampedAbove * std::max(pool_.utilisation() + kSwampedBeyondRelays, 1.f);
  const bool stalling = pool_.utilisation() > 0 && context_.cpu_stall > pool_.queue() + kStallBeyondRelays;
  return context_.tuning.yield_when_full && (context_.uplink.utilisation > above || stalling);
}

void Succession::judge_room(Instant now) {
  const float utilisation = context_.uplink.utilisation;
  overloaded_ = context_.tuning.yield_when_full &&
                utilisation > std::max(kOverloadedAbove, pool_.utilisation() + kOverloadedBeyondRelays);
  if (utilisation > kRoomyBelow || (context_.room != Room::free && context_.cpu_stall > Duration{}))
    busy_at_ = now;
  if (context_.leaving()) return;
  if (swamped()) {
    context_.room = Room::swamped;
  } else if (overloaded_ || context_.closed() || kept_for_the_walled()) {
    context_.room = Room::crowded;
  }
  if (now - busy_at_ > kRoomyFor) context_.room = Room::free;
}

Succession::Plan Succession::plan_for(Instant now, const StreamRoute& stream, float load) {
  if (stream.own() || !stream.upstream || !stream.feeds_receivers()) return {};
  const Handover asked = context_.closed() ? Handover::required : Handover::suggested;
  if (overloaded_ && feeds_only_the_walled(stream)) return plan_for_the_walled(stream, asked);
  if (!stream.on_trunk()) {
    // Unless it is about to take over, whoever can reach this node's own gateway is better off there.
    if (now < stream.seeking_until) return {};
    return {stream.upstream->peer, asked};
  }
  if (const auto twin = senior_twin(stream)) return {twin, asked};
  const bool under_way = stream.handover != Handover::none && now - stream.handover_at < kHandoverLasts;
  if (under_way && stream.standby) return {stream.standby, asked};

  const std::optional<Peer> standby = gateways_.standby_for(stream);
  if (context_.closed()) return {standby, asked};
  if (const std::optional<Peer> other = make_way_for_the_walled(now, stream)) return {other, asked};
  const bool clogged = overloaded_ && context_.uplink.queue > kCloggedAbove;
  const bool due = now - shed_at_ > (overloaded_ ? Duration{} : kShedInterval) ||
                   (clogged && context_.random.chance(kCloggedShedChance));
  if (standby && stream.feeding() && due && lighter_at(*standby, stream, load)) {
    shed_at_ = now;
    if (overloaded_ || context_.random.chance(kShedChance)) return {standby, asked};
  }
  return {standby, Handover::none};
}

// Each trunk costs a source parity, repair and control traffic. One that cannot afford them all sends its
// stream once, to a gateway nearby that serves the others.
std::optional<RunTag> Succession::choose_deputy() const {
  const Mesh& mesh = context_.mesh;
  const StreamRoute& camera = *context_.streams.find(stream_of(mesh.self().run, Track::video));
  const Rate capacity = context_.uplink.capacity;
  if (capacity > camera.range.max * (camera.deputy ? kCopiesThatEndADeputy : kCopiesOfAWeakSource))
    return std::nullopt;

  std::optional<RunTag> best;
  Rate strongest;
  for (const Subscriber& subscriber : camera.subscribers) {
    const Member& member = mesh.member(subscriber.peer);
    const bool fit = subscriber.terms.trunk && member.reach != Reach::symmetric &&
                     member.strength > capacity * kDeputyStrength && gateways_.usable(subscriber.peer) &&
                     context_.distance(subscriber.peer) < context_.nearest() + kDeputyBeyondNearest;
    const Rate strength = member.strength * (member.run == camera.deputy ? kDeputyLoyalty : 1);
    if (!fit || strength <= strongest) continue;
    strongest = strength;
    best = member.run;
  }
  return best;
}

// Few can serve those behind symmetric NATs, so one that is busy with them leaves other viewers to others.
bool Succession::kept_for_the_walled() const {
  return context_.uplink.walled > kKeptAbove && context_.uplink.utilisation > kKeptWhenBusierThan;
}

// Who should take the stream's other viewers, if it is time for that.
std::optional<Peer> Succession::make_way_for_the_walled(Instant now, const StreamRoute& stream) {
  const bool due = kept_for_the_walled() && now - shed_at_ > kKeptShedInterval;
  if (!due || feeds_only_the_walled(stream) || !stream.feeding()) return std::nullopt;
  const std::optional<Peer> other = gateways_.standby_for(stream, Gateways::Among::behind_nats);
  if (other) shed_at_ = now;
  return other;
}

bool Succession::feeds_only_the_walled(const StreamRoute& stream) const {
  return std::ranges::all_of(stream.subscribers, [&](const Subscriber& s) {
    return context_.mesh.member(s.peer).reach == Reach::symmetric;
  });
}

// They cannot follow the usual advice, which seldom names an open peer. A stream has only a few of them, so
// several streams go at once.
Succession::Plan Succession::plan_for_the_walled(const StreamRoute& stream, Handover asked) {
  const bool chosen = context_.closed() || context_.random.chance(kWalledShedChance);
  return {gateways_.standby_for(stream, Gateways::Among::open), chosen ? asked : Handover::none};
}

// Another gateway for the same stream in the same place, to which this one should yield.
std::optional<Peer> Succession::senior_twin(const StreamRoute& stream) const {
  const auto twin = gateways_.incumbent(stream);
  if (!twin || context_.distance(twin->peer) > context_.nearest() + kTwinBeyondNearest) return std::nullopt;
  const uint16_t dependents = stream.dependents();
  if (size_t{dependents} + twin->dependents > kMostDependentsMerged) return std::nullopt;
  // The counts are half a second old, so near ties go by name, on which both agree.
  const bool tied = 2 * twin->dependents < 3 * dependents && 2 * dependents < 3 * twin->dependents;
  const bool senior =
      tied ? context_.mesh.member(twin->peer).run > context_.mesh.self().run : twin->dependents > dependents;
  return senior ? std::optional{twin->peer} : std::nullopt;
}

bool Succession::lighter_at(Peer standby, const StreamRoute& stream, float load) const {
  const Rate strength = context_.mesh.member(standby).strength;
  if (load < kLoadWorthEvening || strength <= Rate{} || track_of(stream.id) != Track::video) return false;
  // Under runs of loss, viewers with no time to ask cannot afford a gateway with a slower last mile as well.
  const bool pressed = context_.mesh.losses_in_runs() &&
                       stream.subscribers[stream.subscribers.size() / 2].slack < kPressedBelow;
  if (pressed && context_.distance(standby) > context_.nearest() + kEqualBeyondNearest) return false;
  const Duration radius = load > kOverload ? kTwinBeyondNearest : kEqualBeyondNearest;
  const bool near = context_.distance(standby) <= context_.nearest() + radius;
  if (!(near || overloaded_) || stream.subscribers.size() < 2) return false;
  return gateways_.load_of(standby) + demand(stream) / strength < load - kLoadGainWorthMoving;
}

float Succession::own_load() const {
  Rate total;
  for (const StreamRoute& stream : context_.streams) total = total + demand(stream);
  return static_cast<float>(total / std::max(context_.uplink.capacity, Rate::from_kbps(1)));
}

bool Succession::open_to_more(const StreamRoute& stream) const {
  if (!stream.on_trunk() || stream.handover != Handover::none || context_.closed() || overloaded_)
    return false;
  if (!stream.feeding() && stream.source_lost_at != kLongAgo) return false;
  // One that stands in for a source can hand over its receivers but not its trunks, which go on counting as
  // dependents and would win them all back.
  return !stream.feeds_trunks() || (context_.room == Room::free && stream.feeds_receivers());
}

void Succession::advertise(float load) {
  Advert advert{.load = load, .room = context_.room};
  for (const StreamRoute& stream : context_.streams) {
    if (open_to_more(stream)) advert.streams.push_back({stream.id, stream.dependents()});
  }
  if (advert.streams.empty() && load == 0 && advert.room == Room::free) return;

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
  for (const Peer peer : hearers) context_.send(peer, advert, context_.closed() ? 0ms : kAdvertMayWait);
}

}  // namespace tidemesh
