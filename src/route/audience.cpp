#include "route/audience.h"

#include <cmath>
#include <ranges>

#include "base/ramp.h"

namespace tidemesh {
namespace {

constexpr Duration kSubscriptionLifetime = 1600ms;  // three renewals, each of them retried
constexpr Duration kTightBelow = 12ms;
constexpr Duration kApartMargin = 14ms;  // for the queues at both ends of a detour
constexpr Duration kNearRelay = 20ms;
constexpr Duration kPressedBelow = 35ms;
constexpr double kTimingBytes = 120;  // on the link, with a record or two for company
constexpr Rate kSlowestUplink = Rate::from_kbps(100);
constexpr size_t kMaxSubscribers = 1024;
// The share of its uplink that a distributor spends on its own streams before it turns to relays.
constexpr double kOwnShare = 0.58;
// Or more while those are busy too, less what only it can pass on to peers behind symmetric NATs.
constexpr double kMostOwnShare = 0.95;
constexpr double kRelaysBusyFrom = 0.6;
constexpr double kRelaysBusyTo = 0.8;
// Or part of the way, for those who have no time for a relay. All of it left no room for their parity.
constexpr double kWayToMostIfNeeded = 0.5;
// A relay's queue grows with how long each group holds its uplink.
constexpr Duration kGroupBurst = 1700us;
constexpr double kTypicalPacketBytes = 950;
constexpr double kSmallGroup = 3;
constexpr double kLargeGroup = 16;
constexpr double kRepairCopiesPerSubscriber = 0.05;
// Against runs of loss a trunk costs more than the budget reckons. Sources that went by the budget alone took
// on 20 trunks, and had too little left for anybody's parity.
constexpr double kRoomBelow = 0.5;

Paths paths_against_runs(const Subscriber& subscriber, Duration rtt) {
  const bool trunk = subscriber.terms.trunk;
  const bool has_parity = trunk || subscriber.slack < kTightBelow;
  // Mixes come by other paths anyway.
  if (!has_parity || subscriber.terms.guarded_within > Duration{}) return Paths::one;
  // A detour that is too long only for a gateway's furthest dependents still serves the rest.
  if (subscriber.detour + kApartMargin > subscriber.leeway() + subscriber.terms.onward / 2) return Paths::one;
  const bool pressed = trunk ? subscriber.slack < Duration{} : subscriber.slack + rtt < kPressedBelow;
  const bool far = subscriber.detour > std::max(subscriber.slack, kNearRelay);
  return pressed || far ? Paths::parity_apart : Paths::all_apart;
}

}  // namespace

bool Audience::admit(Instant now, StreamRoute& stream, Peer from, const Subscribe& terms) {
  auto known = std::ranges::find(stream.subscribers, from, &Subscriber::peer);
  const bool is_new = known == stream.subscribers.end();
  if (is_new) {
    if (stream.subscribers.size() >= kMaxSubscribers) return false;
    known = stream.subscribers.insert(known, Subscriber{.peer = from, .since = now});
  }
  known->terms = terms;
  known->renewed_at = now;
  measure(stream, *known);
  context_.mesh.want_link(now, from);
  return is_new;
}

void Audience::remove(StreamRoute& stream, Peer peer) {
  std::erase_if(stream.subscribers, [&](const Subscriber& s) { return s.peer == peer; });
}

bool Audience::live(Instant now, const StreamRoute& stream) const {
  return stream.own() || (stream.feeding() && stream.clock.at(now));
}

void Audience::send_feed(Instant now, const StreamRoute& stream, Peer to) {
  Feed feed{.stream = stream.id, .live = live(now, stream), .handover = stream.handover, .age = stream.age};
  feed.following = stream.following;
  feed.range = stream.range;
  feed.source_has_room = has_room_;
  feed.room = stream.room;
  feed.going_rate = stream.going_rate;
  feed.deputy = stream.deputy;
  if (stream.standby) feed.standby = context_.mesh.member(*stream.standby).run;
  if (stream.own()) {
    // The time that a timing takes on a slow uplink is a lopsided delay too, on top of the last mile's.
    feed.clock.uncertainty = std::max(context_.uplink.capacity, kSlowestUplink).time_for(kTimingBytes) / 2;
    feed.clock.wander = {};
  } else if (feed.live) {
    const Upstream& upstream = *stream.feeding();
    feed.clock = *stream.clock.at(now);
    // Going by a phone's own idle uplink, 37 viewers once crowded round its anchor.
    if (!stream.feeds_trunks()) feed.source_has_room = upstream.feed.source_has_room;
    feed.length = context_.length_through(upstream);
    feed.path = upstream.feed.path;
    feed.path.push_back(context_.mesh.member(upstream.peer).run);
  }
  allow_for_queues(stream, to, feed);
  const Subscriber* subscriber = stream.subscriber(to);

  if (stream.own() || stream.standby == to ||
      (subscriber && (subscriber->terms.trunk || subscriber->terms.dependents > 1)))
    feed.siblings = siblings_of(stream, to);
  context_.send(to, std::move(feed));
}

std::vector<Sibling> Audience::siblings_of(const StreamRoute& stream, Peer gateway) const {
  if (!stream.own()) return stream.siblings;
  std::vector<Sibling> siblings;
  // From the end: those with the most slack have the most to pass on.
  for (const Subscriber& s : stream.subscribers | std::views::reverse) {
    if (!s.terms.trunk || s.peer == gateway || siblings.size() == kMaxSiblings) continue;
    siblings.push_back({context_.mesh.member(s.peer).run, context_.distance(s.peer) / 2});
  }
  return siblings;
}

// A relay's queue is on the way there of one link and on the way back of the other, so it cancels, as far as
// it has kept still. A stream that crosses this last mile only once gets no such help.
void Audience::allow_for_queues(const StreamRoute& stream, Peer to, Feed& feed) const {
  const Mesh& mesh = context_.mesh;
  const Upstream* upstream = stream.feeding();
  const Duration out = mesh.hidden_queue().at_most(DelaySample::Direction::out);
  feed.hidden_queue = std::max(out, mesh.link(to).hidden_then_out);
  if (!upstream || mesh.link(upstream->peer).local || mesh.link(to).local) return;
  feed.hidden_queue -= out;
  const LinkView& in = mesh.link(upstream->peer);
  const Duration theirs = upstream->feed.hidden_queue;
  const Duration own =
      in.clock_behind(theirs + mesh.hidden_queue().at_most(DelaySample::Direction::in)).queue_doubt -
      in.clock_behind(theirs).queue_doubt;
  feed.clock.queue_doubt =
      std::max(feed.clock.queue_doubt - own, Duration{}) + mesh.hidden_queue().movement() / 2;
}

// The most that a subscriber takes off its deadline for the last miles as far as this one.
Duration Audience::queue_doubt(Instant now, const StreamRoute& stream) const {
  return stream.clock.at(now).value_or(ClockOffset{}).queue_doubt +
         context_.mesh.hidden_queue().at_most(DelaySample::Direction::out) / 2;
}

void Audience::tell_all(Instant now, StreamRoute& stream) {
  stream.announced_live = live(now, stream);
  stream.announced_sure = stream.clock.is_sure(now);
  stream.announced_doubt = queue_doubt(now, stream);
  for (const Subscriber& subscriber : stream.subscribers) send_feed(now, stream, subscriber.peer);
}

void Audience::tell_if_changed(Instant now, StreamRoute& stream) {
  const bool grew_sure = !stream.announced_sure && stream.clock.is_sure(now);
  const bool doubt_moved =
      std::chrono::abs(queue_doubt(now, stream) - stream.announced_doubt) > SourceClock::kUsualMargin;
  if (grew_sure || doubt_moved || stream.announced_live != live(now, stream)) tell_all(now, stream);
}

void Audience::review(Instant now) {
  for (StreamRoute& stream : context_.streams) {
    std::erase_if(stream.subscribers,
                  [&](const Subscriber& s) { return now - s.renewed_at > kSubscriptionLifetime; });
    for (Subscriber& subscriber : stream.subscribers) measure(stream, subscriber);
    std::ranges::sort(stream.subscribers, {}, [](const Subscriber& s) { return std::pair{s.slack, s.peer}; });
  }
  share_out_own_upload();
}

void Audience::measure(const StreamRoute& stream, Subscriber& subscriber) const {
  const LinkView& link = context_.mesh.link(subscriber.peer);
  subscriber.hop = link.rtt / 2;
  const std::optional<Duration> relayed = pool_.quickest_path(subscriber.peer);
  subscriber.detour = relayed ? *relayed - subscriber.hop : context_.deadline;
  subscriber.loss = link.loss_out;
  subscriber.persistence = context_.mesh.losses_in_runs() ? context_.mesh.loss_persistence() : 0;
  subscriber.slack = context_.deadline - stream.age - subscriber.hop -
                     std::max(subscriber.terms.onward, subscriber.terms.to_wards) - link.rtt;
  subscriber.paths = context_.mesh.losses_in_runs() ? paths_against_runs(subscriber, link.rtt) : Paths::one;
}

// First come repair and one copy for each group, the groups as small as can be afforded. What is left goes
// on direct copies, which save a hop and halve the loss: to trunks first, and among those to whoever a relay
// would leave the least slack.
void Audience::share_out_own_upload() {
  struct Claim {
    Subscriber* subscriber;
    Rate cost;
  };
  std::vector<Claim> claims;
  Rate demand;
  double need = 0;
  for (StreamRoute& stream : context_.streams) {
    for (Subscriber& subscriber : stream.subscribers) {
      subscriber.direct = false;
      // Even direct copies would come too late, and be taken from those that they can save.
      if (stream.age + subscriber.hop + SourceClock::kUsualMargin > context_.deadline) continue;
      demand = demand + stream.rate;
      need = std::max(need, subscriber.need_of_direct());
      claims.push_back({&subscriber, stream.rate * (subscriber.terms.trunk ? kTrunkCopies : 1)});
    }
  }
  const double most = std::max(kMostOwnShare - context_.uplink.walled, kOwnShare);
  // Runs of loss call for the room that this would take, and make direct copies worth less.
  const double busy =
      context_.mesh.losses_in_runs() ? 0 : ramp(pool_.utilisation(), kRelaysBusyFrom, kRelaysBusyTo);
  const double share = std::lerp(kOwnShare, most, std::max(busy, need * kWayToMostIfNeeded));
  Rate budget = (context_.uplink.capacity - context_.mixing) * share - demand * kRepairCopiesPerSubscriber;
  const double quick = pool_.typical_capacity().bytes_in(kGroupBurst) / kTypicalPacketBytes;
  const double affordable = budget > Rate{} ? demand / budget : kLargeGroup;
  context_.group_size =
      static_cast<size_t>(std::clamp(std::max(quick, affordable), kSmallGroup, kLargeGroup) + 0.5);
  budget = budget - demand * (1.0 / static_cast<double>(context_.group_size));

  std::ranges::stable_sort(claims, {}, [](const Claim& claim) {
    return std::pair{!claim.subscriber->terms.trunk, claim.subscriber->slack - claim.subscriber->detour};
  });
  for (const Claim& claim : claims) {
    budget = budget - claim.cost;
    claim.subscriber->direct = budget >= Rate{};
  }
  has_room_ = budget > Rate{} && context_.uplink.utilisation < kRoomBelow;
}

}  // namespace tidemesh
