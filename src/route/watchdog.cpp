#include "route/watchdog.h"

#include <functional>

namespace tidemesh {
namespace {

// Beyond one frame interval: the spread of arrival times over different relays.
constexpr Duration kQuietMargin = 25ms;
// At 2% loss in runs of three, four probes in a row go unanswered about once in a hundred doubts, and a
// false alarm costs a few duplicate frames.
constexpr int kProbesToFail = 4;
constexpr Duration kAnswerMargin = 10ms;
constexpr Duration kFailedProbeInterval = 200ms;
// A peer whose datagrams keep coming has its answers stuck behind them, unless it has gone deaf.
constexpr Duration kStillHeard = 20ms;
constexpr Duration kLongestQueue = 500ms;
constexpr Duration kLongestDoubt = 5s;  // by then the mesh has called the link down

// A gateway whose round trip has grown by this share of the deadline makes most of its frames late.
constexpr double kSlowShare = 0.36;
constexpr double kNormalShare = 0.12;
constexpr int kMostlyPercent = 60;
// Gateways that all turned slow together recover one by one, and the first must not get everybody's viewers.
constexpr Duration kAllSlowPasses = 1s;

}  // namespace

void Watchdog::check(Instant now) {
  notice_slow_gateways(now);
  notice_quiet_streams(now);
  std::erase_if(doubts_, [&](const auto& entry) {
    const auto& [peer, doubt] = entry;
    return context_.mesh.link(peer).confirmed_at >= doubt.since || now - doubt.since > kLongestDoubt;
  });

  for (auto& [peer, doubt] : doubts_) {
    const LinkView& link = context_.mesh.link(peer);
    const Duration waited = now - doubt.probed_at;
    if (doubt.probes < kProbesToFail || (doubt.failed && waited >= kFailedProbeInterval)) {
      context_.mesh.probe(now, peer);
      doubt.probed_at = now;
      ++doubt.probes;
    } else if (!doubt.failed && waited >= link.rtt + kAnswerMargin) {
      const bool only_queued =
          link.heard_at >= doubt.probed_at - kStillHeard && now - doubt.since < kLongestQueue;
      doubt.failed = !only_queued;
    }
  }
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
        std::max(stream.pushed_at, upstream.since) + stream.frame_interval + kQuietMargin;
    const bool fell_quiet = now > quiet_from && link.confirmed_at < quiet_from;
    const bool unanswered = upstream.answered_at < upstream.since && link.confirmed_at < upstream.since &&
                            now > upstream.since + link.rtt + kQuietMargin;
    if (link.up && (fell_quiet || unanswered)) doubts_.try_emplace(upstream.peer, Doubt{.since = now});
  }
}

bool Watchdog::responsive(Peer peer) const {
  if (!context_.mesh.link(peer).up) return false;
  const auto doubt = doubts_.find(peer);
  return doubt == doubts_.end() || !doubt->second.failed;
}

}  // namespace tidemesh
