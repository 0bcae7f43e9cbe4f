#include "route/guardians.h"

#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// Making up for a loss takes about this many mixes, since they are sent whether it comes or not.
constexpr double kMixesPerLoss = 6;
// A stream that has a seat counts as worth this much more, so that the choice does not flap.
constexpr double kLoyalty = 2.5;
constexpr Duration kQuietAfter = 1s;

// With fewer, a mix has too little company in the time that it can wait, and plain parity is as cheap.
constexpr size_t kFewestStreams = 6;
// So that one's own losses, a run of losses on its path, or its death take only a third of the mixes. Under
// runs of loss, one missed 0.35% of a region's frames, two 0.21% and three 0.16%.
constexpr size_t kGuardians = 3;
constexpr Duration kRenewal = 500ms;
constexpr Duration kRetry = 100ms;
constexpr Duration kAnswerLifetime = 1100ms;
constexpr Duration kDismissedFor = 10s;
constexpr double kLeastCover = 0.5;
// The same weight that gateways are chosen by, for a choice that spreads wards over all the strong.
constexpr double kMsPerLogStrength = 4;
// Mixes take a tenth of all upload in a lossy meeting, so they go where it is cheap.
constexpr double kMsPerLogPrice = 6;

constexpr double kWindowShare = 0.17;  // of the deadline: how long a loss can typically wait for mixes
constexpr double kTypicalSymbolBytes = 900;
// A gateway brings about three streams.
constexpr double kPathsPerStream = 0.3;
// The share of losses for which no later window has time.
constexpr double kLastChance = 0.5;
constexpr double kLeastLoss = 0.001;
// A guardian has a frame later than its ward would, by a hop.
constexpr Duration kGuardianLag = 8ms;
constexpr int kMixesToRepair = 2;
constexpr double kFewestMixes = 0.1;  // in a window, which keeps the guardians for when there is room again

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
}

void Guardians::forgive_silence(Instant now) {
  for (Guardian& guardian : guardians_) guardian.since = now;
}

void Guardians::review(Instant now) {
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

// The harm that making up for one loss would prevent, over the cost of a mix.
double Guardians::worth_of_mixes(const StreamRoute& stream) const {
  const Upstream& upstream = *stream.feeding();
  const LinkView& link = context_.mesh.link(upstream.peer);
  const Redundancy redundancy{context_.deadline};
  Recourse recourse{.due = stream.overdue,
                    .first_ask = stream.first_ask,
                    .last_ask = stream.last_ask,
                    .round_trip = link.rtt,
                    .loss = link.loss_in,
                    .persistence = link.persistence_in,
                    .clock_doubt = stream.uncertainty};
  const Harm without = redundancy.harm_of_shortfall(recourse);
  recourse.mixes_within = 2 * kGuardianLag;
  return (without - redundancy.harm_of_shortfall(recourse)) * stream.loss_weight *
         context_.share_of_worth(context_.downlink_room().for_mixes()) /
         std::max<double>(upstream.feed.symbol_price, symbol_price(0, 1));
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
  const bool seated = contains(seats_, stream.id);
  // Misses do not count while all are late, so their worth says nothing then. Seats that were taken in
  // the overload itself are not kept: their mixes took a sixth of all upload, just while rates were settling.
  if (seated && seated_when_calm_ && context_.governor().lateness() > 0) return true;
  const double loyalty = seated ? kLoyalty : 1;
  return link.loss_in >= kLeastLoss && worth_of_mixes(stream) * loyalty > kMixesPerLoss;
}

// Returns whether they changed. Seats are given out in turn, so a mix on its way seldom names a reused one.
// If it does, it is dropped.
bool Guardians::assign_seats(Instant now) {
  std::vector<StreamId> tight;
  for (const StreamRoute& stream : context_.streams) {
    if (tight.size() < kMaxGuardedStreams && needs_guard(now, stream)) tight.push_back(stream.id);
  }
  if (tight.size() < kFewestStreams - (seated_ > 0)) tight.clear();
  seated_ = tight.size();
  if (context_.governor().lateness() == 0) seated_when_calm_ = seated_ > 0;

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

// The symbols of all seated streams that come within one window are a block, and mixes are its repair
// symbols.
Duration Guardians::mix_interval() const {
  const Duration window = from_ms(kWindowShare * to_ms(context_.deadline));
  Block block{.paths = 0, .second_path = true};
  double losses = 0, worth = 0;
  for (const StreamId id : seats_) {
    const StreamRoute* stream = context_.streams.find(id);
    if (!stream) continue;
    const LinkView& link = context_.mesh.link(stream->feeding()->peer);
    const double symbols = stream->rate.bytes_in(window) / kTypicalSymbolBytes;
    block.symbols += symbols;
    block.paths += kPathsPerStream;
    block.persistence += symbols * link.persistence_in;
    losses += symbols * link.loss_in;
    worth += symbols * worth_of_mixes(*stream);
  }
  if (losses == 0) return window;
  block.loss = losses / block.symbols;
  block.persistence /= block.symbols;
  // Too few mixes leave every loss in the window unsolved.
  const size_t mixes = repair_symbols(block, worth / block.symbols * (1 + losses) * kLastChance);
  const double most =
      std::min(context_.downlink.grant_for_mixes().bytes_in(window) / kMaxDatagramBytes,
               std::max(block.symbols * context_.downlink_room().most_mixes_per_symbol(), 1.0));
  return from_ms(to_ms(window) / std::clamp(most, kFewestMixes, std::max(static_cast<double>(mixes), 1.0)));
}

void Guardians::dismiss_the_useless(Instant now) {
  std::erase_if(guardians_, [&](const Guardian& guardian) {
    const bool had_time = now - guardian.since > kAnswerLifetime;
    const bool covers =
        static_cast<double>(guardian.covered.size()) >= kLeastCover * static_cast<double>(seated_);
    // One that is only away is welcome back, or a viewer that had paused could be left with none.
    const bool away = !gateways_.may_be(PeerRole::guardian, guardian.peer);
    const bool useless = away || (had_time && (now - guardian.answered_at > kAnswerLifetime || !covers));
    if (useless && !away)
      context_.peer_health().mark({guardian.peer, PeerMark::poor_guardian, now + kDismissedFor});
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
      if (contains(guardians_, peer, &Guardian::peer) || !gateways_.may_be(PeerRole::guardian, peer))
        continue;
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
