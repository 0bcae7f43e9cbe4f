#include "route/subscriptions.h"

#include <ranges>
#include <utility>

#include "control/target.h"

namespace tidemesh {
namespace {

constexpr Duration kFeedLifetime = 2s;
constexpr Duration kSteadyAfter = 3s;
// Parity for hosts of guests fills their relays to about 0.7, and gives way by itself.
constexpr float kSteadyBelowLoad = 0.8f;
constexpr Duration kRetryMargin = 30ms;
constexpr Duration kQuickRetriesFor = 1500ms;
// The old upstream's last symbols and the new one's first may each be half-way through a frame.
constexpr Duration kOverlap = 20ms;
constexpr Duration kGiveUpChangeAfter = 1500ms;
// A change of upstream was in vain if it has not lasted this long, or if frames are then being missed.
constexpr Duration kRemedyShowsIn = 2s;
constexpr Duration kResumeWithin = 1s;
constexpr Duration kAgeLapses = 1s;
constexpr Duration kKeyRequestInterval = 400ms;
constexpr Duration kRelayHop = 12ms;  // what going through a relay typically adds

// To the furthest of those that can be reached in the time that is left. Guests count too.
Duration onward(const StreamRoute& stream, Duration left) {
  Duration longest = std::clamp(left, Duration{}, stream.guests_lead);
  for (const Subscriber& s : stream.subscribers) {
    if (s.hop + s.terms.onward > left) continue;
    longest = std::max(longest, s.hop + s.terms.onward + (s.direct ? Duration{} : kRelayHop));
  }
  return longest;
}

// After a long outage there is no picture left to keep going, and all streams would come back in one rush.
// A standby may be sent to the source by its new viewers before it has given up the gateway itself.
FrameNumber resume_at(Instant now, const StreamRoute& stream) {
  const Duration quiet_for = now - stream.pushed_at;
  const bool has_stopped = !stream.feeding() || quiet_for > 2 * stream.frame_interval;
  return has_stopped && quiet_for < kResumeWithin ? stream.next_frame : 0;
}

// A stream comes twice while it moves, and spares take half a second to give way. One at a time may always.
bool has_room_to_double(const RouteContext& context, const StreamRoute& stream) {
  Rate doubled;
  for (const StreamRoute& other : context.streams) {
    if (other.previous && other.previous->live()) doubled = doubled + other.rate;
  }
  return stream.previous || !is_picture(stream.id) || doubled == Rate{} ||
         context.downlink.has_room_for((doubled + stream.rate) * 2);
}

// From the source's clock to this host's, by a feed that came then.
ClockInterval clock_through(const Mesh& mesh, Instant now, Peer upstream, const Feed& feed, Instant came_at) {
  return feed.clock.aged(now - came_at + mesh.link(upstream).way_in()) +
         mesh.clock_from(now, upstream, feed.hidden_queue);
}

}  // namespace

void Subscriptions::handle_feed(Instant now, Peer from, Feed feed) {
  StreamRoute* stream = context_.streams.find(feed.stream);
  const RunTag self = context_.mesh.self().run;
  if (!stream) {
    const std::optional<Peer> source = context_.mesh.find(context_.mesh.origin_of(run_of(feed.stream)));
    if (!source || feed.standby != self) return;
    if (context_.mesh.could_link(*source)) context_.mesh.want_link(now, *source);
    open_ways_to_anchors(now, *source);
    return;
  }
  std::optional<Upstream>& upstream =
      stream->upstream && stream->upstream->peer == from ? stream->upstream : stream->previous;
  if (!upstream || upstream->peer != from) return;

  if (feed.refused) {
    if (upstream->live() || !stream->previous || &upstream != &stream->upstream) return;
    std::erase_if(stream->heard_quotes, [&](const HeardQuote& heard) { return heard.peer == from; });
    stream->upstream = std::exchange(stream->previous, std::nullopt);
    return;
  }

  const LinkView& link = context_.mesh.link(from);
  // A way must have room for this node's own subscribers too.
  const bool loops =
      contains(feed.path, self) || feed.path.size() + !stream->subscribers.empty() >= kMaxPathLength;
  // A new link may know its clock no better than half its round trip. While that would leave no frame
  // playable, the old upstream stays.
  const bool blind =
      !upstream->live() && stream->feeding() &&
      stream->age + (feed.clock + link.clock).uncertainty + SourceClock::kUsualMargin > context_.deadline &&
      link.clock.uncertainty > SourceClock::kMostLastingUncertainty;
  // So it does if the new one's own word shows that they would all be late.
  const bool too_slow = !upstream->live() && stream->feeding() && stream->age < context_.deadline &&
                        feed.age + link.base_rtt / 2 > context_.deadline;
  const bool believed = from == stream->source || (now >= upstream->disbelieved_until &&
                                                   context_.peer_health().allows(from, PeerRole::feeder));
  if (feed.live && !loops && !blind && !too_slow && link.up && believed) {
    upstream->live_since = std::min(upstream->live_since, now);
    upstream->live_at = now;
    stream->following = feed.following;
    stream->aim = feed.aim;
    stream->slowed_by = feed.slowed_by;
    stream->spoken.note(now, feed.spoken, now + context_.deadline);
    stream->range = feed.range;
    stream->clock.learn(now, clock_through(context_.mesh, now, from, feed, now));
    stream->clock.wall_leads = feed.wall_leads;
    // With nothing arriving, which may be because it would all be late, this is the only estimate there is.
    if (now - stream->pushed_at > kAgeLapses) stream->age = feed.age + link.way_in();
  } else {
    upstream->live_since = kNever;
  }
  // A deputy is of use only while it takes the stream straight from the source.
  const bool lapsed = context_.mesh.member(from).run == feed.deputy && feed.path.size() != 1;
  stream->deputy = lapsed ? std::nullopt : feed.deputy;
  if (!feed.siblings.empty()) stream->siblings = std::exchange(feed.siblings, {});
  upstream->answered_at = now;
  upstream->lapses_at = now + kFeedLifetime + (upstream->steady ? kSteadyRenewalLater : 0ms);
  upstream->feed = std::move(feed);
  if (&upstream == &stream->upstream) watchdog_.audit(now, *stream, *upstream);
  if (!upstream->trunk) prepare_for_failure(now, *stream, from, upstream->feed.standby);
  if (upstream->trunk && from != stream->source) open_ways_to_anchors(now, *stream->source);
}

// The links that a failover would need are opened beforehand, so that it costs one round trip.
void Subscriptions::prepare_for_failure(Instant now, const StreamRoute& stream, Peer gateway,
                                        RunTag standby) {
  Mesh& mesh = context_.mesh;
  const std::optional<Peer> next = standby != mesh.self().run ? mesh.find(standby)
                                   : stream.deputy            ? mesh.find(*stream.deputy)
                                                              : stream.source;
  if (next && mesh.could_link(*next)) mesh.want_link(now, *next, gateway, Cause::spare_dial);
  if (next == stream.source) open_ways_to_anchors(now, *next);
}

// A source behind a symmetric NAT is taken from its first anchor, or else from its second.
void Subscriptions::open_ways_to_anchors(Instant now, Peer source) {
  Mesh& mesh = context_.mesh;
  if (mesh.reach(source) != Reach::symmetric) return;
  for (const RunTag run : mesh.member(source).anchors | std::views::take(2)) {
    if (const std::optional<Peer> anchor = mesh.find(run)) mesh.want_link(now, *anchor);
  }
}

void Subscriptions::reconsider(Instant now, StreamRoute& stream) {
  auto choice = choice_.choose(now, stream);
  if (!choice) return;
  if (stream.upstream && stream.upstream->peer == choice->peer) {
    stream.upstream->trunk = choice->trunk;
    return;
  }

  if (!stream.upstream) return take_from(now, stream, *choice);
  if (!choice->grant)
    choice->grant = context_.governor().ask(now, cause_of_leaving(stream), track_of(stream.id));
  if (choice->grant) change(now, stream, *choice, std::move(*choice->grant));
}

Cause Subscriptions::cause_of_leaving(const StreamRoute& stream) const {
  const Upstream& upstream = *stream.upstream;
  if (!upstream.live()) return Cause::failover;
  if (upstream.feed.handover != Handover::none) return Cause::reroute;
  return context_.avoids(stream, upstream.peer) || !watchdog_.may_be(PeerRole::gateway, upstream.peer)
             ? Cause::escape
             : Cause::reroute;
}

void Subscriptions::change(Instant now, StreamRoute& stream, const Choice& choice, Grant grant) {
  const bool can_wait = grant.cause() == Cause::move || grant.cause() == Cause::escape;
  if (can_wait && !has_room_to_double(context_, stream)) return;
  ++context_.counters.route_changes;
  judge_remedy(stream, false);
  take_from(now, stream, choice);
  if (can_wait) stream.upstream->remedy = grant.cause();
}

void Subscriptions::judge_remedy(StreamRoute& stream, bool has_helped) {
  const std::optional<Cause> remedy = std::exchange(stream.upstream->remedy, std::nullopt);
  if (remedy && !has_helped) context_.governor().was_in_vain(*remedy, track_of(stream.id));
}

void Subscriptions::take_from(Instant now, StreamRoute& stream, const Choice& choice) {
  stream.planned.reset();
  if (!context_.leaving()) stream.handover = Handover::none;  // that advice was for the old place
  if (stream.previous && stream.previous->peer == choice.peer) {
    std::swap(stream.upstream, stream.previous);
    stream.upstream->trunk = choice.trunk;
  } else {
    if (stream.upstream && stream.upstream->live()) std::swap(stream.upstream, stream.previous);
    drop(stream, stream.upstream);
    stream.upstream =
        Upstream{.peer = choice.peer, .trunk = choice.trunk, .since = now, .limit = choice.limit};
  }
  TM_CHECK(!stream.own() && (!stream.previous || stream.previous->peer != choice.peer));
  subscribe(now, stream, *stream.upstream);
}

void Subscriptions::follow_up(Instant now, StreamRoute& stream) {
  for (std::optional<Upstream>* each : {&stream.upstream, &stream.previous}) {
    if (!*each || !(*each)->live()) continue;
    const Peer peer = (*each)->peer;
    const bool works =
        peer == stream.source ? watchdog_.responsive(peer) : watchdog_.may_be(PeerRole::feeder, peer);
    if (now > (*each)->lapses_at || !works) {
      (*each)->live_since = kNever;
    }
  }
  if (stream.previous && stream.upstream) {
    const Upstream& next = *stream.upstream;
    // Its word is not enough, unless nothing is coming the old way either.
    const bool proven = next.delivered_at > next.since || now - stream.pushed_at > context_.deadline;
    if (now - next.live_since >= kOverlap && proven) {
      drop(stream, stream.previous);
    } else if (!(next.live() && proven) && stream.previous->live() && now - next.since > kGiveUpChangeAfter) {
      context_.avoid(now, stream, next.peer);
      judge_remedy(stream, false);
      drop(stream, stream.upstream);
      std::swap(stream.upstream, stream.previous);
    }
  }
  if (!settled(now, stream)) reconsider(now, stream);

  if (!stream.upstream) return;
  Upstream& upstream = *stream.upstream;
  if (now > upstream.since + kRemedyShowsIn)
    judge_remedy(stream, std::max(stream.age, stream.overdue) + stream.uncertainty < context_.deadline);
  // What the link or this node's downlink has just shown must not wait for the next answer.
  if (upstream.live())
    stream.clock.learn(now,
                       clock_through(context_.mesh, now, upstream.peer, upstream.feed, upstream.answered_at));
  const bool waiting = upstream.live() ? upstream.answered_at < upstream.asked_at
                                       : now - std::max(upstream.since, upstream.live_at) < kQuickRetriesFor;
  // Each frame counts after a failure, so the first request is repeated without waiting for its answer.
  const bool urgent = upstream.asked_at == upstream.since && resume_at(now, stream) > 0;
  const Duration patience = urgent ? 0ms
                                   : context_.mesh.link(upstream.peer).rtt + kRetryMargin +
                                         (upstream.steady ? kSteadyFeedMayWait : 0ms);
  // Until its upstream hears this, every frame comes with parity.
  const bool can_ask_now = stream.last_ask > Duration{} && !upstream.told_of_asking;
  const bool overloaded_now =
      stream.bearable && *stream.bearable < stream.following &&
      *stream.bearable < Target::overloaded_below(upstream.told_of_rate.value_or(stream.range.max)) &&
      now - upstream.asked_at > kRetryMargin * 3;
  const bool overflows_now =
      upstream.granted > Rate{} && context_.downlink.overflowed_at() > upstream.asked_at;
  if ((waiting && now - upstream.asked_at > patience) || can_ask_now || overloaded_now || overflows_now ||
      watchdog_.wants_account(now, stream, upstream))
    subscribe(now, stream, upstream);
}

bool Subscriptions::settled(Instant now, const StreamRoute& stream) const {
  if (!stream.upstream || !stream.upstream->live()) return false;
  if (!stream.on_trunk() && !watchdog_.may_be(PeerRole::gateway, stream.upstream->peer)) return false;
  const bool seeking_trunk = !stream.on_trunk() && now < stream.seeking_until;
  return !seeking_trunk && !stream.way && !stream.planned &&
         stream.upstream->feed.handover != Handover::required;
}

// Nobody waits for what its renewals say, and it has no reason to move. Speech never is: its answers count
// what was spoken. Nor is a full picture: far viewers then missed five times as many frames.
bool Subscriptions::is_steady(Instant now, const StreamRoute& stream) const {
  if (track_of(stream.id) != Track::thumbnail || stream.passed_on() || stream.previous ||
      !settled(now, stream))
    return false;
  const Upstream& upstream = *stream.upstream;
  const bool has_room = upstream.feed.quote.relays_load < kSteadyBelowLoad &&
                        stream.following >= stream.range.max && stream.layers == kAllLayers &&
                        context_.downlink.has_room_for(stream.rate * 2);
  return has_room && !upstream.trunk && upstream.feed.handover == Handover::none &&
         now - upstream.live_since > kSteadyAfter && now - stream.pushed_at < kAgeLapses &&
         stream.last_ask > Duration{} && context_.governor().lateness() == 0;
}

void Subscriptions::renew(Instant now, StreamRoute& stream, bool steady) {
  if (stream.upstream) subscribe(now, stream, *stream.upstream, steady);
  if (stream.previous) subscribe(now, stream, *stream.previous);
}

void Subscriptions::subscribe(Instant now, const StreamRoute& stream, Upstream& upstream, bool steady) {
  context_.mesh.want_link(now, upstream.peer);
  upstream.steady = steady;
  upstream.asked_at = now;
  upstream.told_of_rate = stream.bearable;
  // During a move, two upstreams share it.
  upstream.granted = context_.downlink.grant(stream.id) * (stream.previous ? 0.5 : 1);
  // Spares for frames that cannot be played only crowd the probes that would clear the clock's doubt.
  if (stream.subscribers.empty() && stream.age + stream.uncertainty > context_.deadline)
    upstream.granted = {};
  upstream.told_of_asking |= stream.last_ask > Duration{};
  Subscribe terms{.stream = stream.id,
                  .trunk = upstream.trunk,
                  .cut_off = upstream.trunk && stream.cut_off,
                  .bridge = stream.bridged_here(),
                  .dependents = stream.dependents(),
                  .onward = onward(stream, context_.deadline - SourceClock::kUsualMargin -
                                               context_.length_through(upstream)),
                  .first_ask = stream.first_ask,
                  .last_ask = stream.last_ask,
                  .clock_doubt = stream.uncertainty,
                  .guarded_within = stream.guarded_within,
                  .to_wards = stream.to_wards,
                  .loss_weight = static_cast<float>(context_.weight_for_parity(stream)),
                  .spare_rate = upstream.granted,
                  .layers = stream.layers_needed(),
                  .resume_at = resume_at(now, stream),
                  .limit = static_cast<float>(upstream.live() || !stream.feeding() ? 0 : upstream.limit),
                  .trunk_rate = stream.own_trunk_rate.value_or(Rate{}),
                  .typical_rate = stream.typical_rate.value_or(Rate{}),
                  .strain = stream.viewers_strain,
                  .reports = stream.reports,
                  .quotes = stream.quotes_to_pass_up,
                  .persistence = context_.mesh.link(upstream.peer).persistence_in,
                  .steady = steady};
  if (!context_.subscribes_by_key) return context_.send(upstream.peer, std::move(terms));
  const PeerId& signer = stream.guest ? *stream.guest : context_.mesh.member(*stream.source).id;
  context_.send(upstream.peer, SubscribeByKey{std::move(terms), signer});
}

void Subscriptions::request_key_frame(Instant now, StreamRoute& stream) {
  const Upstream* upstream = stream.feeding();
  if (!upstream || now - stream.key_requested_at < kKeyRequestInterval) return;
  stream.key_requested_at = now;
  context_.send(upstream->peer, KeyRequest{stream.id});
}

void Subscriptions::cancel(StreamRoute& stream) {
  drop(stream, stream.upstream);
  drop(stream, stream.previous);
}

void Subscriptions::drop(const StreamRoute& stream, std::optional<Upstream>& upstream) {
  if (upstream) context_.send(upstream->peer, Cancel{stream.id});
  upstream.reset();
}

}  // namespace tidemesh
