#include "route/watchdog.h"

#include <ranges>
#include <utility>

#include "mesh/link.h"

namespace tidemesh {
namespace {

using Duty = FailureDetector::Duty;

// The spread of arrival times over different relays.
constexpr Duration kQuietMargin = 25ms;
// Jitter and the two ends' wake-ups. Probes leave about this far apart too, so that each is lost by itself.
constexpr Duration kAnswerMargin = 10ms;
// A gateway renews every 250 ms, and each renewal confirms what has reached it.
constexpr Duration kRenewalOverdue = 320ms;
constexpr Duration kLongestDoubt = 5s;  // by then the mesh has called the link down
constexpr size_t kWitnesses = 4;
constexpr double kTailCountsAt = 0.03;

// A gateway whose round trip has grown by this share of the deadline makes most of its frames late.
constexpr double kSlowShare = 0.36;
constexpr double kNormalShare = kSlowShare / 3;
constexpr int kMostlyPercent = 60;
// Gateways that all turned slow together recover one by one, and the first must not get everybody's viewers.
constexpr Duration kAllSlowPasses = 1s;

// Its price already sends its viewers away, as fast as others have room for them. A failover would send them
// all at once, to a standby that may be just as full.
bool owns_to_overload(const Upstream& upstream) { return upstream.feed.quote.load > 1; }

}  // namespace

void Watchdog::check(Instant now) {
  const Instant checked_before = std::exchange(checked_at_, now);
  const Governor& governor = context_.governor();
  allowance_ = std::max({context_.failures.allowance(now),
                         from_ms(to_ms(governor.shared_queue()) * governor.shared_lateness()),
                         from_ms(to_ms(context_.deadline) * context_.health().thrift())});
  for (const StreamRoute& stream : context_.streams) {
    const std::optional<Upstream>& upstream = stream.upstream;
    if (upstream && upstream->delivered_at >= checked_before)
      context_.failures.on_arrived(upstream->peer, Duty::deliver, 0);
  }
  notice_slow_gateways(now);
  notice_quiet_streams(now);
  notice_troubled_anchors(now);
  std::erase_if(doubts_, [&](const auto& entry) {
    const auto& [peer, doubt] = entry;
    const Instant confirmed_at = context_.mesh.link(peer).confirmed_at;
    // It has answered what was asked before the verdict, so it was only late, or else away for long.
    if (doubt.failed() && confirmed_at >= doubt.since && confirmed_at <= doubt.failed_at &&
        now - doubt.since < kLongestDoubt / 5) {
      context_.failures.on_false_verdict(now);
    }
    return confirmed_at >= doubt.since || now - doubt.since > kLongestDoubt;
  });

  wake_ = kNever;
  for (auto& [peer, doubt] : doubts_) {
    wake_ = std::min(wake_, pursue(now, peer, doubt));
    // A change of anchors costs everybody a signature check, so a late answer gets a little longer.
    if (now - context_.deadline / 3 > doubt.failed_at && !std::exchange(doubt.reported, true))
      context_.mesh.report_lost(now, peer);
  }
}

void Watchdog::doubt(Instant now, Peer peer) {
  if (context_.mesh.link(peer).up) doubts_.try_emplace(peer, Doubt{.since = now});
}

// Probes, or gives the verdict. Returns when the next step is due, if that cannot wait for the next check.
Instant Watchdog::pursue(Instant now, Peer peer, Doubt& doubt) {
  const LinkView& link = context_.mesh.link(peer);
  const int enough = FailureDetector::probes_to_fail(link.loss_in + link.loss_out, link.persistence_in);
  const Duration silent_for = now - std::max(link.heard_at, last_delivery_by(peer));
  const bool silent = silent_for > kQuietMargin;
  if (doubt.failed() || doubt.probes < enough) {
    // While something still comes from it there is no hurry, and the first answer will do.
    const Duration interval = doubt.failed() ? context_.deadline
                              : silent       ? kAnswerMargin / 2
                                             : link.rtt + kAnswerMargin;
    if (now >= doubt.probed_at + interval) {
      context_.mesh.probe(now, peer);
      doubt.probed_at = now;
      if (++doubt.probes == enough && silent) doubt_standbys(now, peer);
    }
    return doubt.failed() || !silent ? kNever : doubt.probed_at + interval;
  }

  const Instant due =
      doubt.probed_at + link.rtt + kAnswerMargin + std::max(allowance_, time_for_stalls(peer));
  if (now < due) return due;
  // A peer whose datagrams keep coming has its answers stuck behind them, unless it has gone deaf.
  if (silent_for < link.rtt + kQuietMargin && now - doubt.since < 3 * context_.deadline) return kNever;
  if (has_witness(doubt.probed_at)) {
    doubt.failed_at = now;
    return kNever;
  }
  call_witnesses(now);
  return now + kAnswerMargin / 2;
}

// Where either end stalls, an answer gets as long as most stalls take.
Duration Watchdog::time_for_stalls(Peer peer) const {
  const PeerHealth& health = context_.peer_health();
  const double tail = std::max(health.of(peer).tail, health.own().tail);
  return from_ms(to_ms(context_.deadline) * ramp(tail, 0, kTailCountsAt));
}

Instant Watchdog::last_delivery_by(Peer peer) const {
  Instant latest = kLongAgo;
  for (const StreamRoute& stream : context_.streams) {
    if (stream.upstream && stream.upstream->peer == peer)
      latest = std::max(latest, stream.upstream->delivered_at);
  }
  return latest;
}

// As in QUIC, a probe is lost only once something that left after it is known to have arrived. Until then
// this node may be the one that is stalled or cut off, and no other upstream would do better.
bool Watchdog::has_witness(Instant since) const {
  const Mesh& mesh = context_.mesh;
  return std::ranges::any_of(
             mesh.linked(),
             [&](Peer peer) { return mesh.link(peer).confirmed_at >= since && !mesh.link(peer).local; }) ||
         std::ranges::all_of(mesh.linked(), [&](Peer peer) { return mesh.link(peer).local; });
}

// They are the first witnesses. And members often fail together, so a dead standby would cost as long again.
void Watchdog::doubt_standbys(Instant now, Peer peer) {
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.upstream || stream.upstream->peer != peer) continue;
    if (const std::optional<Peer> standby = context_.mesh.find(stream.upstream->feed.standby))
      doubt(now, *standby);
  }
}

void Watchdog::call_witnesses(Instant now) {
  if (now - witnesses_called_at_ < kQuietMargin) return;
  witnesses_called_at_ = now;
  const auto unasked = [&](Peer peer) { return !doubts_.contains(peer) && !context_.mesh.link(peer).local; };
  for (const Peer peer : context_.mesh.linked() | std::views::filter(unasked) | std::views::take(kWitnesses))
    doubt(now, peer);
}

// A queue that most neighbours share makes no gateway slow. And if most gateways are slow even so, no other
// would do better.
void Watchdog::notice_slow_gateways(Instant now) {
  const auto slower_by = [&](double share) {
    return [&, share](Peer peer) {
      const LinkView& link = context_.mesh.link(peer);
      return to_ms(link.rtt - link.base_rtt - context_.governor().shared_queue()) >
             share * to_ms(context_.deadline);
    };
  };
  PeerHealth& health = context_.peer_health();
  for (PeerHealth::Entry& each : health.marks()) {
    if (each.mark == PeerMark::slow && !slower_by(kNormalShare)(each.peer)) each.until = now;
  }
  health.expire(now);

  gateways_.clear();
  for (const StreamRoute& stream : context_.streams) {
    if (stream.upstream && !stream.upstream->trunk && !owns_to_overload(*stream.upstream))
      gateways_.push_back(stream.upstream->peer);
  }
  if (std::ranges::none_of(gateways_, slower_by(kSlowShare))) return;
  if (100 * std::ranges::count_if(gateways_, slower_by(kNormalShare)) >
      kMostlyPercent * std::ssize(gateways_))
    all_slow_at_ = now;
  if (now - all_slow_at_ < kAllSlowPasses) return;
  for (const Peer peer : gateways_ | std::views::filter(slower_by(kSlowShare)))
    health.mark({peer, PeerMark::slow, kNever});
}

Instant Watchdog::quiet_from(const StreamRoute& stream, const Upstream& upstream) const {
  return std::max(upstream.delivered_at, upstream.since) + stream.frame_interval + kQuietMargin + allowance_;
}

void Watchdog::notice_quiet_streams(Instant now) {
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.upstream) continue;
    const Upstream& upstream = *stream.upstream;
    const LinkView& link = context_.mesh.link(upstream.peer);
    const Instant quiet = quiet_from(stream, upstream);
    const bool fell_quiet = now > quiet && link.confirmed_at < quiet;
    const bool unanswered = upstream.answered_at < upstream.since && link.confirmed_at < upstream.since &&
                            now > upstream.since + link.rtt + kQuietMargin + allowance_;
    if (fell_quiet || unanswered) doubt(now, upstream.peer);
  }
}

// Once when a frame is long overdue, and then again for as long as it says that it has frames which have not
// come.
bool Watchdog::wants_account(Instant now, const StreamRoute& stream, const Upstream& upstream) const {
  if (!upstream.live() || upstream.peer == stream.source || upstream.answered_at < upstream.asked_at)
    return false;
  const Instant quiet = quiet_from(stream, upstream);
  return now > quiet + kAnswerMargin &&
         (upstream.asked_at < quiet ||
          (upstream.owed_from < upstream.owed_to && now - upstream.asked_at > kQuietMargin));
}

// Frames that it says it has may still be on their way, so they count as missed only at its next answer. None
// is owed that would be late anyway, or is of a layer that this node does without. A source is never left, so
// it is not judged.
void Watchdog::audit(Instant now, StreamRoute& stream, Upstream& upstream) {
  const LinkView& link = context_.mesh.link(upstream.peer);
  const bool in_reach =
      upstream.feed.newest_age + link.rtt / 2 + stream.uncertainty + kQuietMargin < context_.deadline;
  if (upstream.live_since >= now || upstream.peer == stream.source || !in_reach ||
      owns_to_overload(upstream) || now <= quiet_from(stream, upstream)) {
    upstream.owed_from = upstream.owed_to = upstream.feed.next_frame;
    return;
  }
  if (now - upstream.owed_at < kQuietMargin + allowance_) return;
  upstream.owed_from = std::max(upstream.owed_from, upstream.next_frame);
  const FrameNumber stride = stream.layers_needed() == kAllLayers ? 1 : kAllLayers;
  if (last_delivery_by(upstream.peer) < upstream.owed_at) {
    // A frame may be a single symbol, which crosses two links and a relay's queue.
    const double chance = std::min(std::max(3 * link.loss_in, link.persistence_in), 0.5f);
    for (; upstream.owed_from + stride <= upstream.owed_to && may_be(PeerRole::feeder, upstream.peer);
         upstream.owed_from += stride)
      context_.failures.on_missed(now, upstream.peer, Duty::deliver, chance);
  } else if (upstream.owed_from + stride <= upstream.owed_to && !context_.avoids(stream, upstream.peer) &&
             now - quiet_from(stream, upstream) > 2 * context_.deadline) {
    // Its other streams are coming, so only this one goes elsewhere.
    context_.avoid(now, stream, upstream.peer);
  }
  upstream.owed_to = upstream.feed.next_frame;
  upstream.owed_at = now;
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
    if (const std::optional<Peer> anchor = mesh.find(run)) doubt(now, *anchor);
  }
}

bool Watchdog::responsive(Peer peer) const {
  const LinkView& link = context_.mesh.link(peer);
  // One that has gone deaf may still send its streams, and raise no doubt. The link's own questions show it.
  if (!link.up || checked_at_ > worry_at(link) + link.rtt + context_.deadline + allowance_) return false;
  const auto doubt = doubts_.find(peer);
  return doubt == doubts_.end() || !doubt->second.failed();
}

}  // namespace tidemesh
