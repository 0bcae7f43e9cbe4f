#include "route/upstream_choice.h"

#include <utility>

namespace tidemesh {
namespace {

using Choice = UpstreamChoice::Choice;

// A receiver follows a suggestion to a gateway this much further away, and leaves of its own accord only
// for one nearer by more than that. The gap between the two is what keeps it from flapping.
constexpr Duration kFollowWithin = 7ms;
constexpr Duration kLeaveBeyond = 10ms;
// A few dependents, such as those behind symmetric NATs, are fed through a near gateway: that saves the
// source a subscriber and its parity. More deserve a trunk of their own.
constexpr uint16_t kMostDependentsOffTrunk = 8;
constexpr Duration kSlackOffTrunk = -35ms;
constexpr Duration kSlackToLeaveTrunk = -12ms;
constexpr Duration kNearGatewayBeyondNearest = 8ms;
// Time for a link to open through two NATs across an ocean, before other ways are tried.
constexpr Duration kLinkPatience = 500ms;
constexpr Duration kAnchorPatience = 250ms;
constexpr double kLateShare = 0.75;  // of the deadline, for a typical frame
constexpr Duration kStallPatience = 400ms;
constexpr Duration kPredecessorFades = 2500ms;
// Longer than a gauge needs to drain a queue. Without the wait, one untold shrink sent a whole region to one
// gateway.
constexpr Duration kLeaveAfter = 450ms;
constexpr Duration kLeastStay = 1s;
constexpr Duration kFarAnchorShunned = 60s;
constexpr Duration kSeekingLapses = 2s;
// On 86 small chaos meetings, serving directly took the median delay from 42 to 31 ms and misses to a
// quarter.
constexpr double kMostServedDirectly = 24;
// Of its upload, for which a source serves a whole meeting itself.
constexpr double kDirectShare = 0.25;
constexpr double kClearlyStronger = 2;
constexpr double kShareAmongEquals = 2.4;
constexpr double kDirectLoyalty = 1.4;

bool stalled(Instant now, const Upstream& upstream) {
  return !upstream.live() && now - std::max(upstream.since, upstream.live_at) > kStallPatience;
}

// A sibling had the stream, so one that has lost it is cut off too. Anybody else needs time to fetch it.
bool dead_end(Instant now, const StreamRoute& stream, bool sibling) {
  const Upstream& upstream = *stream.upstream;
  const Subscriber* mutual = stream.subscriber(upstream.peer);
  const bool lost_too = sibling || (mutual && mutual->terms.trunk);
  return (lost_too && !upstream.live() && upstream.answered_at > upstream.since) ||
         stalled(now - kLinkPatience, upstream);
}

// Where nobody has much more upload than the source, a gateway is no better placed than it is.
bool among_equals(const Mesh& mesh, const Member& source) {
  const auto stronger = [&](const Member& other) {
    return other.strength > source.strength * kClearlyStronger;
  };
  return !stronger(mesh.self()) &&
         std::ranges::none_of(mesh.members(), [&](Peer peer) { return stronger(mesh.member(peer)); });
}

}  // namespace

std::optional<Choice> UpstreamChoice::choose(Instant now, StreamRoute& stream) {
  if (const std::optional<Peer> colleague = on_site(stream)) return Choice{*colleague, false};
  if (named_successor(stream)) {
    // The predecessor's last adverts are still about, and must not lead this node back to it. But if it is
    // the source's anchor, it may be the only way there.
    const Peer predecessor = stream.upstream->peer;
    const Mesh& mesh = context_.mesh;
    const Member& source = mesh.member(*stream.source);
    const bool stands_in =
        source.reach == Reach::symmetric && contains(source.anchors, mesh.member(predecessor).run);
    if (!stands_in && !stream.avoids(predecessor))
      stream.avoided.push_back({predecessor, now + kPredecessorFades});
    return from_source(now, stream);
  }
  if (stream.feeds_trunks()) {
    // This node stands in for the source, which is of use only if it can reach the source itself.
    seek_source(now, stream);
    if (watchdog_.responsive(*stream.source)) return Choice{*stream.source, true};
  }
  if (source_serves_all(stream)) return from_source(now, stream);
  if (const std::optional<Peer> quicker = detours_.bypass(now, stream)) {
    stream.bypassing = true;
    return Choice{*quicker, true};
  }
  if (stream.bypassing && stream.upstream && detours_.is_hopeless(*stream.upstream) &&
      !stream.takes_from(*stream.source)) {
    // The anchor has turned out to be far from its source.
    stream.avoided.push_back({stream.upstream->peer, now + kFarAnchorShunned});
  }
  stream.bypassing = stays_on_bypass(now, stream);
  if (stream.bypassing) return std::nullopt;
  if (stream.feeds_receivers()) return as_gateway(now, stream);
  if (stream.wanted()) return as_receiver(now, stream);
  return std::nullopt;
}

// A second copy down the site's line would take from every member on it, and gain this one nothing. So it
// waits for a gateway that is slow to answer: the site will soon have another.
std::optional<Peer> UpstreamChoice::on_site(const StreamRoute& stream) const {
  const std::optional<Peer> peer = context_.mesh.is_on_site(*stream.source) ? stream.source
                                   : stream.feeds_trunks()                  ? std::nullopt
                                                                            : context_.site_gateway;
  return peer && !stream.avoids(*peer) ? peer : std::nullopt;
}

// In a small meeting a gateway would only add a hop, and with it delay and loss.
bool UpstreamChoice::source_serves_all(const StreamRoute& stream) const {
  const Mesh& mesh = context_.mesh;
  const Member& source = mesh.member(*stream.source);
  const double loyalty = stream.takes_from(*stream.source) ? kDirectLoyalty : 1;
  const auto viewers = static_cast<double>(mesh.members().size());
  if (viewers > kMostServedDirectly * loyalty) return false;
  const double share = kDirectShare * (among_equals(mesh, source) ? kShareAmongEquals : 1);
  const bool affordable = stream.full_rate() * viewers <= source.strength * (share * loyalty);
  const bool reachable = source.reach != Reach::symmetric && mesh.could_link(*stream.source);
  return affordable && reachable && (stream.wanted() || !stream.subscribers.empty());
}

std::optional<Choice> UpstreamChoice::as_gateway(Instant now, StreamRoute& stream) {
  const uint16_t dependents = stream.dependents();
  const std::optional<Upstream>& current = stream.upstream;
  const bool let_down =
      current && !current->trunk && (stalled(now, *current) || !gateways_.usable(stream, current->peer));
  // The extra hop is too much for subscribers who could not ask for repair as it is.
  const Duration least_slack = stream.on_trunk() ? kSlackToLeaveTrunk : kSlackOffTrunk;
  const bool pressed = stream.subscribers.front().slack < least_slack && stream.source_lost_at == kLongAgo;
  if (let_down && !stream.avoids(current->peer))
    stream.avoided.push_back({current->peer, now + kPredecessorFades});
  if (dependents > kMostDependentsOffTrunk || let_down || pressed) return from_source(now, stream);

  const auto senior = gateways_.incumbent(stream);
  if (senior && senior->dependents > std::max(dependents, kMostDependentsOffTrunk) &&
      context_.distance(senior->peer) <= context_.nearest() + kNearGatewayBeyondNearest) {
    return Choice{senior->peer, false};
  }
  return from_source(now, stream);
}

std::optional<Choice> UpstreamChoice::as_receiver(Instant now, StreamRoute& stream) {
  const std::optional<Peer> standby = standby_of_upstream(stream);
  const auto incumbent = gateways_.incumbent(stream);
  const std::optional<Peer> nominee = gateways_.nominee(stream);
  const Duration attainable = nominee ? context_.distance(*nominee) : context_.nearest();
  const auto near_enough = [&](Peer peer, Duration margin) {
    return context_.distance(peer) <= attainable + margin;
  };

  const std::optional<Upstream>& current = stream.upstream;
  if (current && !current->trunk && gateways_.usable(stream, current->peer)) {
    const Handover handover = current->feed.handover;
    const bool free_to_move = now - current->since > kLeastStay;
    if (handover == Handover::suggested && free_to_move && standby && near_enough(*standby, kFollowWithin)) {
      return Choice{*standby, false};
    }
    stream.upstream->far_since =
        near_enough(current->peer, kLeaveBeyond) ? kNever : std::min(current->far_since, now);
    const bool too_far = now - current->far_since >= kLeaveAfter;
    if (handover != Handover::required && !(free_to_move && too_far)) return std::nullopt;
  }
  if (standby && near_enough(*standby, kLeaveBeyond)) return Choice{*standby, false};
  if (incumbent && near_enough(incumbent->peer, kFollowWithin)) return Choice{incumbent->peer, false};
  // Having once taken the stream from the source, it waits for an advert, lest two nominate each other.
  if (nominee && !stream.on_trunk()) return Choice{*nominee, false};
  return from_source(now, stream);
}

std::optional<Choice> UpstreamChoice::from_source(Instant now, StreamRoute& stream) {
  const Peer source = *stream.source;
  const Member& member = context_.mesh.member(source);
  // Behind a symmetric NAT a source is out of most gateways' reach, and usually on a weak uplink. If all
  // of them go through one anchor, each symbol has to leave it only once.
  const bool hidden = member.reach == Reach::symmetric && !member.anchors.empty() &&
                      member.anchors.front() != context_.mesh.self().run;
  seek_source(now, stream);
  if (const std::optional<Peer> deputy = detours_.deputy(now, stream)) return Choice{*deputy, true};
  if (hidden || !stream.source_answered) return around_source(now, stream, hidden);

  return Choice{detours_.shortcut(now, stream).value_or(source), true};
}

// The source is not to be had, or not yet. Each way is given its time before the next is tried: the source
// itself, the present way round, a sibling, an anchor, and at last anyone.
std::optional<Choice> UpstreamChoice::around_source(Instant now, StreamRoute& stream, bool hidden) {
  const bool linkable = !hidden && context_.mesh.could_link(*stream.source);
  const Duration sought_for = now - stream.sought_at;
  if (linkable && sought_for < kLinkPatience && stream.source_lost_at < stream.sought_at) return std::nullopt;

  const bool anchors_lost = hidden && std::ranges::all_of(context_.mesh.member(*stream.source).anchors,
                                                          [&](RunTag run) { return is_lost(run); });
  const bool no_way_in = anchors_lost && !context_.mesh.could_link(*stream.source);
  if ((linkable || no_way_in) && !stream.feeding()) {
    const auto twin = gateways_.incumbent(stream);
    if (twin && detours_.is_open(stream, twin->peer) && !stream.takes_from(twin->peer))
      return Choice{twin->peer, true};
  }
  if (stream.on_trunk() && stream.upstream->peer != stream.source &&
      gateways_.usable(stream, stream.upstream->peer)) {
    if (const auto first = hidden ? better_anchor(now, stream) : std::nullopt) return Choice{*first, true};
    if (const auto quicker = detours_.straighten(now, stream)) return Choice{*quicker, true};
    if (!dead_end(now, stream,
                  !hidden && contains(stream.siblings, context_.mesh.member(stream.upstream->peer).run,
                                      &Sibling::run)))
      return std::nullopt;
    stream.avoided.push_back({stream.upstream->peer, now + StreamRoute::Avoided::kUsualTime});
  }
  if (linkable && !stream.siblings.empty()) {
    if (const auto sibling = detours_.through_sibling(now, stream)) return Choice{*sibling, true};
    if (now - stream.source_lost_at < kAnchorPatience) return std::nullopt;
  }
  if (const auto anchor = from_anchor(now, stream)) return anchor;
  if (sought_for < kLinkPatience + kAnchorPatience && !anchors_lost) return std::nullopt;
  const std::optional<Peer> last_resort =
      stream.source_answered ? stream.source : detours_.through_anyone(stream);
  return last_resort ? std::optional{Choice{*last_resort, true}} : std::nullopt;
}

// A source puts another anchor first when one fails it, and knows that better than those downstream.
std::optional<Peer> UpstreamChoice::better_anchor(Instant now, const StreamRoute& stream) {
  const Upstream& upstream = *stream.upstream;
  const std::optional<Peer> first = context_.mesh.find(context_.mesh.member(*stream.source).anchors.front());
  const bool late = upstream.feed.path.size() == 1 && stream.age > context_.deadline * kLateShare;
  const bool starved = now - std::max(stream.pushed_at, upstream.since) > kAnchorPatience;
  if (!first || first == upstream.peer || !(late || starved)) return std::nullopt;
  context_.mesh.want_link(now, *first);
  return detours_.is_open(stream, *first) ? first : std::nullopt;
}

std::optional<Choice> UpstreamChoice::from_anchor(Instant now, const StreamRoute& stream) {
  const bool patient = now - stream.sought_at < kLinkPatience;
  for (const RunTag run : context_.mesh.member(*stream.source).anchors) {
    if (run == context_.mesh.self().run && stream.source_answered) return Choice{*stream.source, true};
    if (is_lost(run)) continue;
    const std::optional<Peer> anchor = context_.mesh.find(run);
    context_.mesh.want_link(now, *anchor);
    if (detours_.is_open(stream, *anchor)) return Choice{*anchor, true};
    if (patient) break;  // all gateways should settle on the first
  }
  return std::nullopt;
}

// Unlike one whose link is still opening, it is not worth waiting for.
bool UpstreamChoice::is_lost(RunTag anchor) const {
  const std::optional<Peer> peer = context_.mesh.find(anchor);
  return !peer || (context_.mesh.link(*peer).up && !watchdog_.responsive(*peer));
}

bool UpstreamChoice::stays_on_bypass(Instant now, const StreamRoute& stream) const {
  return stream.bypassing && stream.on_trunk() && gateways_.usable(stream, stream.upstream->peer) &&
         !stalled(now, *stream.upstream);
}

// The upstream has failed or is handing over, and its standby is this node.
bool UpstreamChoice::named_successor(const StreamRoute& stream) const {
  const std::optional<Upstream>& upstream = stream.upstream;
  return !context_.closed() && upstream && !upstream->trunk &&
         upstream->feed.standby == context_.mesh.self().run &&
         (upstream->feed.handover != Handover::none || !watchdog_.prompt(upstream->peer));
}

std::optional<Peer> UpstreamChoice::standby_of_upstream(const StreamRoute& stream) const {
  if (!stream.upstream || stream.upstream->trunk) return std::nullopt;
  const std::optional<Peer> standby = context_.mesh.find(stream.upstream->feed.standby);
  return standby && gateways_.usable(stream, *standby) ? standby : std::nullopt;
}

void UpstreamChoice::seek_source(Instant now, StreamRoute& stream) {
  if (now > stream.seeking_until) {
    stream.sought_at = now;
    stream.source_answered = stream.source_answered || stream.takes_from(*stream.source);
  }
  stream.seeking_until = now + kSeekingLapses;
  if (context_.mesh.could_link(*stream.source)) context_.mesh.want_link(now, *stream.source);

  const bool answers = watchdog_.responsive(*stream.source);
  if (std::exchange(stream.source_answered, answers) != answers) {
    stream.source_lost_at = answers ? kLongAgo : now;
  }
}

}  // namespace tidemesh
