#include "route/guardians.h"

#include <cmath>
#include <utility>

#include "base/ramp.h"

namespace tidemesh {
namespace {

// A stream is tight if fewer rounds of repair than this fit. At 2.5 the worst receiver is up to 5 ms
// sooner, for 0.8% more useless bytes.
constexpr double kRounds = 2.1;
// Or if even one would end within this last share of the deadline.
constexpr double kTailShare = 0.18;
constexpr Duration kUsualExcess = 32ms;  // of the age at which a frame is overdue, beyond its way's length
// Where upload or the processor is scarce, those who can just ask once must make do with that.
constexpr double kLeastRounds = 1.1;
constexpr Duration kTightLoyalty = 6ms;
constexpr Duration kQuietAfter = 1s;

// Upload is scarce when this node's own utilisation and the room that its gateways report both say so. The
// daily call's London, at about half, must not count as that, and shared-relays, at two thirds, must.
constexpr double kBusyFrom = 0.55;
constexpr double kBusyRamp = 0.17;
constexpr double kAmpleRoom = 1.4;
constexpr double kScantRoom = 1.15;
// Once rates are cut, relays are run less full, and are scarce all the same.
constexpr double kCutBelow = 0.95;
constexpr double kBusyFromWhenCut = 0.35;

// With fewer, a mix has too little company in the time that it can wait, and plain parity is as cheap.
constexpr size_t kFewestStreams = 6;
// So that one's own losses, a run of losses on its path, or its death take only a third of the mixes. Under
// runs of loss, one missed 0.35% of a region's frames, two 0.21% and three 0.16%.
constexpr size_t kGuardians = 3;
constexpr Duration kRenewal = 500ms;
constexpr Duration kRetry = 100ms;
constexpr Duration kAnswerLifetime = 1100ms;
constexpr Duration kDismissedFor = 20s;
constexpr double kLeastCover = 0.5;
// The same weight that gateways are chosen by, for a choice that spreads wards over all the strong.
constexpr double kMsPerLogStrength = 4;
// Mixes take a tenth of all upload in a lossy meeting, so they go where it is cheap.
constexpr double kMsPerLogPrice = 6;

constexpr double kWindowShare = 0.17;  // of the deadline: how long a loss can typically wait for mixes
constexpr double kTypicalSymbolBytes = 900;
constexpr double kLeastLoss = 0.001;
constexpr double kLeastShareOfMixes = 0.15;  // however full its downlink or processor
// A guardian has a frame later than its ward would, by a hop.
constexpr Duration kGuardianLag = 8ms;
constexpr int kMixesToRepair = 2;

}  // namespace

Guardians::Guardians(RouteContext& context, const Gateways& gateways)
    : context_(context), gateways_(gateways) {}

void Guardians::handle_cover(Instant now, Peer from, const Cover& cover) {
  const auto guardian = std::ranges::find(guardians_, from, &Guardian::peer);
  if (guardian == guardians_.end()) return;
  guardian->answered_at = now;
  guardian->covered = cover.streams;
}

void Guardians::forget(Peer peer) {
  std::erase_if(guardians_, [&](const Guardian& guardian) { return guardian.peer == peer; });
  std::erase_if(dismissed_, [&](const StreamRoute::Avoided& dismissed) { return dismissed.peer == peer; });
}

void Guardians::forgive_silence(Instant now) {
  for (Guardian& guardian : guardians_) guardian.since = now;
}

void Guardians::review(Instant now) {
  margin_.review(now, context_.cpu_pressure);
  const bool changed = assign_seats(now);
  dismiss_the_useless(now);
  if (seated_ > 0) recruit(now);

  const Duration interval = mix_interval();
  for (Guardian& guardian : guardians_) {
    const bool answered = guardian.answered_at >= guardian.asked_at;
    const Duration wait = answered ? kRenewal : context_.mesh.link(guardian.peer).rtt + kRetry;
    if (!changed && now - guardian.asked_at < wait) continue;
    guardian.asked_at = now;
    context_.mesh.want_link(now, guardian.peer);
    context_.send(guardian.peer, Guard{interval * std::ssize(guardians_), seats_});
  }
  mark_guarded(now, interval);
}

// From 0 to 1. A viewer that relays nothing takes no part in a region's shortage, and is among the few that
// cannot ask. One that is only busy itself is no sign of a shortage.
double Guardians::scarcity(const StreamRoute& stream) const {
  const bool cut = stream.following < stream.range.max * kCutBelow;
  const double from = cut ? kBusyFromWhenCut : kBusyFrom;
  const double own = ramp(context_.uplink.utilisation, from, from + kBusyRamp);
  const double region = cut ? 1
                            : ramp(load_goal() / std::max(stream.feeding()->feed.quote.relays_load, 0.1f),
                                   kAmpleRoom, kScantRoom);
  return std::max(std::min(own, region), ramp(context_.cpu_pressure, 0, RouteContext::kLightPressure));
}

bool Guardians::needs_guard(Instant now, const StreamRoute& stream) const {
  const Upstream* upstream = stream.feeding();
  // One stream that does not come would spoil the mixes for all the others.
  const bool flowing = upstream && now - stream.pushed_at < kQuietAfter && stream.layers == kAllLayers;
  if (!context_.tuning.mixes || !flowing || !stream.subscribers.empty() || !is_picture(stream.id)) {
    return false;
  }
  const LinkView& link = context_.mesh.link(upstream->peer);
  if (link.on_site) return false;
  const Duration loyalty = contains(seats_, stream.id) ? kTightLoyalty : 0ms;
  const Duration time = context_.deadline - loyalty;
  const bool in_reach = stream.overdue + kGuardianLag - loyalty < context_.deadline;
  const bool cannot_ask = stream.overdue + link.rtt * kLeastRounds > time;
  // Queues do not count for this, or they would bring on the mixes that lengthen them.
  const Duration overdue = std::min(stream.overdue, context_.length_through(*upstream) + kUsualExcess);
  const double rounds_ms = std::max(kRounds * to_ms(link.rtt), to_ms(link.rtt) + kTailShare * to_ms(time));
  const bool slow_to_ask = overdue + from_ms(std::lerp(rounds_ms, to_ms(link.rtt), scarcity(stream))) > time;
  return link.loss_in >= kLeastLoss && in_reach && (cannot_ask || slow_to_ask);
}

// Returns whether they changed. Seats are given out in turn, so a mix on its way seldom names a reused one.
// If it does, what comes of it fails its seal.
bool Guardians::assign_seats(Instant now) {
  std::vector<StreamId> tight;
  for (const StreamRoute& stream : context_.streams) {
    if (tight.size() < kMaxGuardedStreams && needs_guard(now, stream)) tight.push_back(stream.id);
  }
  if (tight.size() < kFewestStreams - (seated_ > 0)) tight.clear();
  seated_ = tight.size();

  const std::vector<StreamId> before = seats_;
  std::ranges::replace_if(
      seats_, [&](StreamId id) { return !contains(tight, id); }, StreamId{});
  for (const StreamId id : tight) {
    while (!contains(seats_, id)) {
      seats_.resize(std::max(seats_.size(), next_seat_ + 1));
      if (seats_[next_seat_] == StreamId{}) seats_[next_seat_] = id;
      next_seat_ = (next_seat_ + 1) % kMaxGuardedStreams;
    }
  }
  return seats_ != before;
}

// Square-root staffing: within the window, as many mixes as losses, and a margin of their deviation.
Duration Guardians::mix_interval() const {
  double losses_per_ms = 0;
  for (const StreamId id : seats_) {
    const StreamRoute* stream = context_.streams.find(id);
    if (!stream) continue;
    const double loss = context_.mesh.link(stream->feeding()->peer).loss_in;
    losses_per_ms += loss * stream->rate.bytes_in(1ms) / kTypicalSymbolBytes;
  }
  const double window_ms = kWindowShare * to_ms(context_.deadline);
  const double mixes_per_ms = losses_per_ms + margin_.deviations() * std::sqrt(losses_per_ms / window_ms);
  return from_ms(std::min(1 / mixes_per_ms, window_ms) /
                 std::max<double>(context_.parity_room(), kLeastShareOfMixes));
}

void Guardians::dismiss_the_useless(Instant now) {
  std::erase_if(dismissed_, [&](const StreamRoute::Avoided& dismissed) { return dismissed.until < now; });
  std::erase_if(guardians_, [&](const Guardian& guardian) {
    const bool had_time = now - guardian.since > kAnswerLifetime;
    const bool covers =
        static_cast<double>(guardian.covered.size()) >= kLeastCover * static_cast<double>(seated_);
    // One that is only away is welcome back, or a viewer that had paused could be left with none.
    const bool away = !gateways_.usable(guardian.peer);
    const bool useless = away || (had_time && (now - guardian.answered_at > kAnswerLifetime || !covers));
    if (useless && !away) dismissed_.push_back({guardian.peer, now + kDismissedFor});
    if (useless || seated_ == 0) context_.send(guardian.peer, Guard{});
    return useless || seated_ == 0;
  });
}

// From among its gateways: they are near and strong, it has links to them, and it sees at once if one fails.
void Guardians::recruit(Instant now) {
  while (guardians_.size() < kGuardians) {
    std::optional<Peer> best;
    double least_ms = 0;
    for (const StreamRoute& stream : context_.streams) {
      if (!stream.feeding() || stream.feeding()->trunk) continue;
      const Peer peer = stream.feeding()->peer;
      const bool taken = contains(guardians_, peer, &Guardian::peer) ||
                         contains(dismissed_, peer, &StreamRoute::Avoided::peer);
      if (taken || !gateways_.usable(peer)) continue;
      const double ms = gateways_.remoteness_ms(peer) +
                        kMsPerLogPrice * relative_price(stream.feeding()->feed.quote.load, load_goal()) +
                        kMsPerLogStrength * std::log(-std::log(context_.random.unit()));
      if (best && ms >= least_ms) continue;
      best = peer;
      least_ms = ms;
    }
    if (!best) return;
    guardians_.push_back({*best, now});
  }
}

void Guardians::mark_guarded(Instant now, Duration interval) {
  for (StreamRoute& stream : context_.streams) {
    const auto covering = std::ranges::count_if(guardians_, [&](const Guardian& guardian) {
      return now - guardian.answered_at < kAnswerLifetime && contains(guardian.covered, stream.id);
    });
    const bool guarded = covering > 0 && contains(seats_, stream.id);
    stream.guarded_within =
        guarded ? kGuardianLag + kMixesToRepair * interval * std::ssize(guardians_) / covering : 0ms;
  }
}

}  // namespace tidemesh
