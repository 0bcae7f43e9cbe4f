#include "route/spreader.h"

#include <cmath>

#include "base/ramp.h"
#include "control/redundancy.h"

namespace tidemesh {
namespace {

// Direct copies of a frame may hold the uplink this long. Beyond it a relay is quicker, hop and all.
constexpr Duration kDirectBurst = 9ms;
// That is for relays on fibre. Where they add more, and time is short, the burst may be about as long as
// their detour and queue. A quarter fewer frames were missed in small meetings on home lines.
constexpr double kBurstPerDetour = 1.6;
constexpr Duration kLongestBurst = 34ms;
constexpr Duration kGroupsBurst = 4ms;
constexpr size_t kLargeGroup = 12;
// Even of a key frame: those on the slowest links have no time for a relay.
constexpr size_t kFewestDirect = 5;
constexpr Duration kUsualBacklog = 6ms;
// Groups go first, so small ones would starve those whom no relay can reach: phones froze for over a second.
constexpr float kCloggedAbove = 0.95f;
constexpr size_t kTooFewToRelay = 6;
// Utilisations closer than this are alike.
constexpr float kAlikeWithin = 0.15f;
// Where relays have queues of their own they are that much less of a short cut, and the three times above
// stretch. In regions of twelve on 5 to 10 Mbit/s, 85% busy, this cut the misses to a third.
constexpr Duration kIdleRelayQueue = 2ms;
constexpr Duration kBusyRelayQueue = 6ms;
constexpr double kMostStretch = 2.2;

constexpr double kDetourInPatiences = 3;
constexpr Duration kNearRelayCost = 20ms;
constexpr Duration kUsualRelayCost = 24ms;
// A relay that would make a frame late is of no use, unless any would: then one cannot do without.
constexpr Duration kArrivalMargin = 10ms;
constexpr Duration kCostOfAnyRelay = 45ms;
// A frame is in time only if all its symbols are, so one of them earns only this share of what is saved.
constexpr double kSymbolsPartInFrame = 0.3;
constexpr float kFarDetourMs = 60;
constexpr double kDetourForSparesMs = 30;
constexpr double kTooDear = 0.5;

}  // namespace

Spreader::Spreader(RouteContext& context, const RelayPool& pool)
    : context_(context), pool_(pool), draw_(context, pool) {}

const Spreader::Plan& Spreader::plan(Instant now, const Job& job,
                                     std::span<const Subscriber* const> subscribers, FrameSoFar& frame) {
  for (const Subscriber* subscriber : subscribers) {
    addressees_.resize(std::max(addressees_.size(), index(subscriber->peer) + 1));
    addressees_[index(subscriber->peer)] = subscriber;
  }
  split(job, subscribers, frame);
  form_groups(now, job, frame);
  ++frame.symbols_sent;

  plan_.sends.clear();
  plan_.arrivals.clear();
  for (Group& group : groups_) {
    if (group.send.neediest) send_group(now, job, group);
  }
  for (const Subscriber* subscriber : direct_) {
    plan_.arrivals.push_back(
        {subscriber, subscriber->peer, job.backlog + wait_here(job) + subscriber->hop, subscriber->loss});
    plan_.sends.push_back({subscriber->peer, subscriber, subscriber->hop});
  }
  for (const Subscriber* subscriber : subscribers) addressees_[index(subscriber->peer)] = nullptr;
  return plan_;
}

// Behind the sends planned so far.
Duration Spreader::wait_here(const Job& job) const {
  return context_.uplink.capacity.time_for(static_cast<double>(job.packet_bytes * plan_.sends.size()));
}

void Spreader::send_group(Instant now, const Job& job, Group& group) {
  Relay& relay = *group.relay;
  const Duration to_relay = wait_here(job);
  const float relay_loss = context_.mesh.link(relay.peer).loss_out;
  if (const Subscriber* itself = addressee(relay.peer)) {
    plan_.arrivals.push_back({itself, relay.peer, to_relay + itself->hop, relay_loss});
  }
  if (!group.seated.empty()) relay.given_work_at = std::min(relay.given_work_at, now);
  for (const Subscriber* subscriber : group.seated) {
    relay.busy_until = std::max(relay.busy_until, now) +
                       relay.offer.capacity.time_for(static_cast<double>(job.packet_bytes));
    const Duration wait = to_relay + relay.wait(now);
    plan_.arrivals.push_back({subscriber, relay.peer, wait + from_ms(*relay.path_ms(subscriber->peer)),
                              relay_loss + subscriber->loss});
  }
  plan_.sends.push_back(std::move(group.send));
}

// Not under runs of loss, where gateways then looked overloaded, and handed far streams to home lines.
Duration Spreader::stretched(Duration time) const {
  if (context_.mesh.losses_in_runs()) return time;
  const double busy = ramp(to_ms(pool_.queue()), to_ms(kIdleRelayQueue), to_ms(kBusyRelayQueue));
  return from_ms(to_ms(time) * std::lerp(1, kMostStretch, busy));
}

Duration Spreader::direct_burst(const Job& job, std::span<const Subscriber* const> subscribers) const {
  if (subscribers.empty()) return kDirectBurst;
  const Subscriber& needy = *subscribers[subscribers.size() / 4];
  const double as_relayed_ms = std::min(to_ms(needy.detour) * kBurstPerDetour, to_ms(kLongestBurst));
  return std::max(stretched(kDirectBurst), from_ms(as_relayed_ms * needy.need_of_direct(job.lateness)));
}

size_t Spreader::copies_in(Duration time, const Job& job) const {
  const double copies = context_.uplink.capacity.bytes_in(time) / static_cast<double>(job.frame_bytes);
  return static_cast<size_t>(std::max(copies, 1.0));
}

// A large frame is spread over many relays by its many symbols, and needs few groups for each.
size_t Spreader::group_count(const Job& job, size_t subscribers) const {
  const size_t affordable =
      std::max(copies_in(stretched(kGroupsBurst), job),
               std::min(divide_up(subscribers, kLargeGroup), copies_in(3 * kGroupsBurst, job)));
  const size_t size =
      context_.uplink.load > kCloggedAbove ? std::max(context_.group_size, kLargeGroup) : context_.group_size;
  return std::max(std::min(divide_up(subscribers, size), affordable), divide_up(subscribers, kMaxGroupSize));
}

// With two subscribers, a relay only moves one copy to another uplink. That is worth its detour if the uplink
// is idler than this one, or the frame so large that the copy would take longer here.
bool Spreader::relay_gains_nothing(const Job& job, std::span<const Subscriber* const> subscribers) const {
  if (subscribers.size() != 2 || context_.uplink.utilisation > pool_.utilisation() + kAlikeWithin)
    return false;
  const Duration copy = context_.uplink.capacity.time_for(static_cast<double>(job.frame_bytes));
  return copy < std::min(subscribers[0]->detour, subscribers[1]->detour);
}

void Spreader::split(const Job& job, std::span<const Subscriber* const> subscribers,
                     const FrameSoFar& frame) {
  direct_.clear();
  relayed_.clear();
  // A backlog stops direct copies at once, which is what leaves room for a rush of repairs.
  const Duration behind = std::max(job.backlog - stretched(kUsualBacklog), Duration{});
  const size_t copies = copies_in(direct_burst(job, subscribers) - behind, job);
  const size_t groups = subscribers.size() <= copies ? 0 : group_count(job, subscribers.size() - copies);
  const size_t most_direct = std::max(copies - std::min(copies, groups), std::min(copies / 2, kFewestDirect));
  bool vary_paths = false;
  for (const Subscriber* subscriber : subscribers) {
    const bool vary = subscriber->paths == Paths::all_apart
                          ? frame.symbols_sent > 0
                          : subscriber->paths == Paths::parity_apart && job.parity;
    vary_paths = vary_paths || vary;
    const bool direct = subscriber->direct && direct_.size() < most_direct && !vary;
    (direct ? direct_ : relayed_).push_back(subscriber);
  }
  // A relay for so few saves this node little, and its own copy may well be wasted.
  const bool too_few = relayed_.size() <= std::clamp<size_t>(copies / 4, 1, kTooFewToRelay);
  if ((too_few || relay_gains_nothing(job, subscribers)) && !vary_paths) {
    direct_.insert(direct_.end(), relayed_.begin(), relayed_.end());
    relayed_.clear();
  }
}

void Spreader::form_groups(Instant now, const Job& job, FrameSoFar& frame) {
  groups_.clear();
  taken_.clear();
  if (relayed_.empty()) return;
  const size_t count = group_count(job, relayed_.size());
  const size_t quota = divide_up(relayed_.size(), count);
  for (size_t lead = 0; lead < relayed_.size(); lead += quota)
    add_group(now, job, std::span{relayed_}.subspan(lead, std::min(quota, relayed_.size() - lead)), quota,
              frame);

  const auto served_as_relay = [&](const Subscriber* subscriber) { return serve_as_relay(*subscriber); };
  std::erase_if(direct_, served_as_relay);
  std::erase_if(relayed_, served_as_relay);

  size_t extra_groups = count;
  for (const Subscriber* subscriber : relayed_) {
    if (served_as_relay(subscriber)) continue;
    if (join_group(now, job, *subscriber, quota) || join_group(now, job, *subscriber, kMaxGroupSize))
      continue;
    // None of those drawn suits it. Another relay pays only if others are still to be placed.
    const bool pays = !subscriber->direct && subscriber != relayed_.back();
    if (extra_groups > 0 && (pays || needs_another_path(job, *subscriber))) {
      --extra_groups;
      add_group(now, job, {&subscriber, 1}, quota, frame);
      if (join_group(now, job, *subscriber, kMaxGroupSize)) continue;
    }
    direct_.push_back(subscriber);
  }
}

void Spreader::add_group(Instant now, const Job& job, std::span<const Subscriber* const> likely, size_t quota,
                         FrameSoFar& frame) {
  Relay* relay = draw_.draw(now, {.stream = job.stream,
                                  .group = likely,
                                  .group_bytes = job.packet_bytes * quota,
                                  .lateness = job.lateness,
                                  .taken = taken_,
                                  .used = {frame.relays_used.data(), frame.relays_used.size()},
                                  .addressees = addressees_});
  if (!relay) return;
  taken_.push_back(relay->peer);
  groups_.push_back(
      {relay, pool_.priced_load_for(context_.mesh.reach(likely.front()->peer)), {.to = relay->peer}});
  if (frame.relays_used.size() < frame.relays_used.static_capacity) frame.relays_used.push_back(relay->peer);
}

// A relay that subscribes has its own copy by being a relay. False if the subscriber is none.
bool Spreader::serve_as_relay(const Subscriber& subscriber) {
  const auto group = std::ranges::find(groups_, subscriber.peer, [](const Group& g) { return g.send.to; });
  if (group == groups_.end()) return false;
  if (!group->send.neediest) group->send = {subscriber.peer, &subscriber, subscriber.hop};
  return true;
}

const Subscriber* Spreader::addressee(Peer peer) const {
  return index(peer) < addressees_.size() ? addressees_[index(peer)] : nullptr;
}

// Where losses come in runs, a spare that follows its frame down the direct path is mostly lost with it.
bool Spreader::needs_another_path(const Job& job, const Subscriber& subscriber) const {
  return job.parity && subscriber.paths != Paths::one;
}

// A dear relay is drawn for those who have no cheaper one. Others must not fill up its group.
bool Spreader::has_cheaper_relays(const Subscriber& subscriber, const Group& group) const {
  const double usual = pool_.priced_load_for(context_.mesh.reach(subscriber.peer));
  const double load = std::max(group.relay->usual_load, group.relay->offer.load * context_.load_scale);
  return usual < group.usual_load && relative_price(load, usual) > kTooDear;
}

// Going through a relay costs at least the round trip to it, and only the rest is a detour. But even that
// much is not worth paying for a far relay when another is near, or there is upload for direct copies.
double Spreader::fair_cost_ms(const Job& job, const Subscriber& subscriber, const Relay& relay) const {
  if (!subscriber.direct) {
    return std::min<double>(2 * relay.hop_ms, to_ms(std::max(subscriber.detour, kUsualRelayCost)));
  }
  const Duration all_direct =
      context_.uplink.capacity.time_for(static_cast<double>(job.frame_bytes * relayed_.size()));
  return std::min<double>(2 * relay.hop_ms, to_ms(std::max(job.backlog + all_direct, kNearRelayCost)));
}

bool Spreader::too_far_round(const Job& job, const Subscriber& subscriber, const Relay& relay) const {
  const float path_ms = *relay.path_ms(subscriber.peer);
  const double patience_ms = draw_.patience_ms(subscriber, job.lateness);
  const double detour_ms = path_ms - to_ms(subscriber.hop) - fair_cost_ms(job, subscriber, relay);
  const double least_ms = needs_another_path(job, subscriber) ? kDetourForSparesMs : 0;
  if (detour_ms > std::clamp<double>(kDetourInPatiences * patience_ms, least_ms, kFarDetourMs)) {
    return true;
  }

  const Duration longest_detour = subscriber.leeway() - job.lateness - kArrivalMargin;
  return from_ms(path_ms) - subscriber.hop > std::max(longest_detour, kCostOfAnyRelay);
}

// The frame may be late through the relay, and is enough likelier to be in time if this node sends it itself.
bool Spreader::worth_a_direct_copy(Instant now, const Job& job, const Subscriber& subscriber,
                                   const Relay& relay) const {
  if (job.parity) return false;
  const Duration due = context_.deadline - subscriber.leeway() + job.lateness;
  const Duration relayed = from_ms(*relay.path_ms(subscriber.peer)) + relay.wait(now) - subscriber.hop;
  const size_t ahead = job.packet_bytes * (direct_.size() + groups_.size());
  const Duration direct = job.backlog + context_.uplink.capacity.time_for(static_cast<double>(ahead));
  const Redundancy redundancy{context_.deadline};
  const Harm saved = redundancy.harm_at(due + relayed) - redundancy.harm_at(due + direct);
  return saved * job.importance * subscriber.terms.dependents * kSymbolsPartInFrame >
         symbol_price(context_.priced_load(), 1) * size_in_symbols(job.packet_bytes);
}

bool Spreader::join_group(Instant now, const Job& job, const Subscriber& subscriber, size_t quota) {
  Group* best = nullptr;
  float best_ms = 0;
  for (Group& group : groups_) {
    const std::optional<float> path_ms = group.relay->path_ms(subscriber.peer);
    if (!path_ms || group.send.seats.size() >= quota || (best && *path_ms >= best_ms)) continue;
    if (has_cheaper_relays(subscriber, group)) continue;
    best = &group;
    best_ms = *path_ms;
  }
  if (!best) return false;
  const bool too_slow =
      too_far_round(job, subscriber, *best->relay) || worth_a_direct_copy(now, job, subscriber, *best->relay);
  if (too_slow && context_.tuning.delay_aware) return false;

  Send& send = best->send;
  if (send.seats.empty()) {
    send.neediest = &subscriber;
    send.path = from_ms(best_ms);
  }
  send.seats.push_back(best->relay->seat_of(subscriber.peer));
  best->seated.push_back(&subscriber);
  return true;
}

}  // namespace tidemesh
