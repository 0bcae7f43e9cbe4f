#include "route/watchdog.h"

#include <functional>
#include <utility>

#include "mesh/link.h"

namespace tidemesh {
namespace {

// Beyond one frame interval: the spread of arrival times over different relays.
constexpr Duration kQuietMargin = 25ms;
// At 2% loss in runs of three, four probes in a row go unanswered about once in a hundred doubts, and a
// false alarm costs a few duplicate frames.
constexpr int kProbesToFail = 4;
constexpr Duration kProbeInterval = 15ms;
// Where losses come singly, fewer and quicker probes will do for a peer of which there is no other sign.
constexpr int kProbesIfLifeless = 2;
constexpr Duration kHastyProbeInterval = 6ms;
constexpr Duration kAnswerMargin = 10ms;
// With the probes themselves, this outlasts a stall of 100 ms, for a peer that has announced that it has
// them.
constexpr Duration kStallPatience = 80ms;
constexpr Duration kFailedProbeInterval = 200ms;
// A peer whose datagrams keep coming has its answers stuck behind them, unless it has gone deaf.
constexpr Duration kStillHeard = 20ms;
constexpr Duration kLongestQueue = 500ms;
// A peer that has gone deaf may still send its streams, and raise no doubt until its link goes down. So two
// of the link's own questions, unanswered, count against it too.
constexpr Duration kWorryAnswered = 120ms;
constexpr Duration kLongestDoubt = 5s;  // by then the mesh has called the link down

// A gateway renews every 250 ms, and each renewal confirms what has reached it.
constexpr Duration kRenewalOverdue = 320ms;
// A change of anchors costs everybody a signature check, so a late answer gets this much longer.
constexpr Duration kLostAfter = 50ms;

// An answer later than this is from a peer that really was away.
constexpr Duration kLongestLateness = 1s;

// A gateway whose round trip has grown by this share of the deadline makes most of its frames late.
constexpr double kSlowShare = 0.36;
constexpr double kNormalShare = 0.12;
constexpr int kMostlyPercent = 60;
// Gateways that all turned slow together recover one by one, and the first must not get everybody's viewers.
constexpr Duration kAllSlowPasses = 1s;

}  // namespace

void Watchdog::check(Instant now) {
  checked_at_ = now;
  extra_wait_ = patience_.at(now);
  notice_slow_gateways(now);
  notice_quiet_streams(now);
  notice_troubled_anchors(now);
  notice_stirrings(now);
  std::erase_if(doubts_, [&](const auto& entry) {
    const auto& [peer, doubt] = entry;
    const Instant confirmed_at = context_.mesh.link(peer).confirmed_at;
    // It has answered what was asked before the verdict, so it was only late.
    if (doubt.failed && confirmed_at >= doubt.since && confirmed_at <= doubt.judged_at &&
        now - doubt.since < kLongestLateness) {
      patience_.on_false_verdict(now);
    }
    return confirmed_at >= doubt.since || now - doubt.since > kLongestDoubt;
  });

  wake_ = kNever;
  for (auto& [peer, doubt] : doubts_) {
    wake_ = std::min(wake_, pursue(now, peer, doubt));
    if (doubt.failed && now > doubt.judged_at + kLostAfter && !std::exchange(doubt.reported, true))
      context_.mesh.report_lost(now, peer);
  }
}

// Probes, or gives the verdict. Returns when the next step is due, if that cannot wait for the next check.
Instant Watchdog::pursue(Instant now, Peer peer, Doubt& doubt) {
  if (context_.stalled && !doubt.failed) {
    doubt = {.since = doubt.since};
    return kNever;
  }
  const LinkView& link = context_.mesh.link(peer);
  const Duration extra_wait =
      std::max(extra_wait_, context_.mesh.member(peer).stalls > 0 ? kStallPatience : 0ms);
  const bool hasty = doubt.stirred_at != kLongAgo && now - doubt.stirred_at > kStillHeard && !doubt.failed &&
                     !context_.mesh.losses_in_runs();
  const auto probes_done = [&] {
    return doubt.probes >= kProbesToFail || (hasty && doubt.probes_since_stirred >= kProbesIfLifeless);
  };
  const auto step_due = [&] {
    if (doubt.failed) return doubt.probed_at + kFailedProbeInterval;
    return doubt.probed_at + (probes_done() ? link.rtt + kAnswerMargin + extra_wait
                              : hasty       ? kHastyProbeInterval
                                            : kProbeInterval);
  };
  if (now >= step_due() && (doubt.failed || !probes_done())) {
    context_.mesh.probe(now, peer);
    doubt.probed_at = now;
    ++doubt.probes;
    ++doubt.probes_since_stirred;
  } else if (now >= step_due()) {
    const bool only_queued =
        now - link.heard_at < link.rtt + kAnswerMargin + kStillHeard && now - doubt.since < kLongestQueue;
    doubt.failed = !only_queued;
    doubt.judged_at = now;
  }
  return hasty && !doubt.failed ? step_due() : kNever;
}

// If most peers seem slow, it is this node that is, or its whole region, and no other gateway would do
// better.
void Watchdog::notice_slow_gateways(Instant now) {
  const auto slower_by = [&](double share) {
    return [&, share](Peer peer) {
      const LinkView& link = context_.mesh.link(peer);
      return to_ms(link.rtt - link.base_rtt) > share * to_ms(context_.deadline);
    };
  };
  std::erase_if(slow_, std::not_fn(slower_by(kNormalShare)));

  gateways_.clear();
  for (const StreamRoute& stream : context_.streams) {
    if (stream.upstream && !stream.upstream->trunk) gateways_.push_back(stream.upstream->peer);
  }
  if (std::ranges::none_of(gateways_, slower_by(kSlowShare))) return;
  const auto mostly_slow = [&](std::span<const Peer> peers) {
    return 100 * std::ranges::count_if(peers, slower_by(kNormalShare)) > kMostlyPercent * std::ssize(peers);
  };
  if (mostly_slow(gateways_) || mostly_slow(context_.mesh.neighbours())) all_slow_at_ = now;
  if (now - all_slow_at_ < kAllSlowPasses) return;
  std::ranges::copy_if(gateways_, std::inserter(slow_, slow_.end()), slower_by(kSlowShare));
}

void Watchdog::notice_quiet_streams(Instant now) {
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.upstream) continue;
    const Upstream& upstream = *stream.upstream;
    const LinkView& link = context_.mesh.link(upstream.peer);
    const Instant quiet_from =
        std::max(stream.pushed_at, upstream.since) + stream.frame_interval + kQuietMargin + extra_wait_;
    const bool fell_quiet = now > quiet_from && link.confirmed_at < quiet_from;
    const bool unanswered = upstream.answered_at < upstream.since && link.confirmed_at < upstream.since &&
                            now > upstream.since + link.rtt + kQuietMargin + extra_wait_;
    if (link.up && (fell_quiet || unanswered)) doubts_.try_emplace(upstream.peer, Doubt{.since = now});
  }
}

// A source behind a symmetric NAT would go on naming anchors that have failed it until their links lapse. It
// asks after them when a trunk is overdue, or a new one comes, which often replaces one that has failed.
void Watchdog::notice_troubled_anchors(Instant now) {
  const Mesh& mesh = context_.mesh;
  if (mesh.self().reach != Reach::symmetric) return;
  const Instant looked_at = std::exchange(anchors_checked_at_, now);
  const auto is_sign = [&](const Subscriber& subscriber) {
    const LinkView& link = mesh.link(subscriber.peer);
    const bool overdue =
        subscriber.terms.dependents > 1 && now - link.confirmed_at > link.rtt + kRenewalOverdue;
    return subscriber.terms.trunk && (overdue || subscriber.since > looked_at);
  };
  const auto shows_sign = [&](Track track) {
    const StreamRoute* own = context_.streams.find(stream_of(mesh.self().run, track));
    return own && std::ranges::any_of(own->subscribers, is_sign);
  };
  if (std::ranges::none_of(kTracks, shows_sign)) return;
  for (const RunTag run : mesh.self().anchors) {
    const std::optional<Peer> anchor = mesh.find(run);
    if (anchor && mesh.link(*anchor).up) doubts_.try_emplace(*anchor, Doubt{.since = now});
  }
}

void Watchdog::notice_stirrings(Instant now) {
  const Mesh& mesh = context_.mesh;
  for (const StreamRoute& stream : context_.streams) {
    const auto found = stream.upstream ? doubts_.find(stream.upstream->peer) : doubts_.end();
    if (found == doubts_.end()) continue;
    Doubt& doubt = found->second;
    const Instant stirred_at = std::max(stream.pushed_at, mesh.link(found->first).heard_at);
    if (stirred_at > doubt.stirred_at) {
      doubt.stirred_at = stirred_at;
      doubt.probes_since_stirred = 0;
    }
    // Members often fail together, and a dead standby would cost as long again.
    if (doubt.probes_since_stirred < kProbesIfLifeless || doubt.failed) continue;
    const std::optional<Peer> standby = mesh.find(stream.upstream->feed.standby);
    if (standby && mesh.link(*standby).up && now - mesh.link(*standby).heard_at > 2 * kStillHeard) {
      doubts_.try_emplace(*standby, Doubt{.since = now});
    }
  }
}

bool Watchdog::responsive(Peer peer) const {
  const LinkView& link = context_.mesh.link(peer);
  if (!link.up || checked_at_ > worry_at(link) + link.rtt + kWorryAnswered + extra_wait_) return false;
  const auto doubt = doubts_.find(peer);
  return doubt == doubts_.end() || !doubt->second.failed;
}

}  // namespace tidemesh
