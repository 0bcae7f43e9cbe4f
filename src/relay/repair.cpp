#include "relay/repair.h"

#include "control/redundancy.h"
#include "governor/governor.h"

#include "relay/relay_audit.h"

namespace tidemesh {
namespace {

// Past this many mean deviations beyond its stream's usual age, a symbol is likelier lost than slow.
constexpr double kSureDeviations = 2.2;
// With no time to wait until a frame is overdue, it asks at the last moment if that is at least this late.
constexpr double kEarliestDeviations = 0.3;

// A frame's symbols leave together, so the rest should follow any one of them within this.
constexpr Duration kPause = 6ms;
constexpr Duration kLargeFramePause = 14ms;
// For jitter and the two ends' wake-ups.
constexpr Duration kAnswerMargin = 4ms;
constexpr double kRoundTripDoubt = 0.1;
constexpr Duration kRetryMargin = 4ms;
// A request may be lost, or be ignored as too early, and a long round trip is too dear a way to find that
// out. The upstream knows what it has answered, so a reminder costs only itself. 8 and 20 ms did no better.
constexpr Duration kReminderAfter = 12ms;
constexpr Duration kWakeMargin = 2ms;
// On a downlink that has been busy for this long, what is missing is probably in its queue. Answers would
// lengthen that, and bring more requests. 10 and 40 ms left more slow viewers short.
constexpr Duration kQueuedAfter = 20ms;
// A running median, which in a call of 20 cameras follows a queue that grows by 20 ms in a twentieth of a
// second.
constexpr Duration kStepBehind = 400us;
constexpr Duration kLeastBehind = 3ms;
constexpr int kMostAsks = 5;
constexpr FrameNumber kMostExpectedAhead = 3;
constexpr FrameNumber kMostExpectedBehind = 16;

Ask request_for(StreamId stream, const FrameSlot& slot) {
  Ask request{stream, slot.number, slot.asked_last};
  // While another header is claimed for it, what has come may be of no frame at all.
  if (!std::ranges::all_of(slot.rivals, &Assembly::complete)) return request;
  for (size_t at = 0; slot.assembly && at < slot.assembly->layout().generations; ++at) {
    request.ranks.push_back(static_cast<uint8_t>(slot.assembly->generation(at).rank()));
  }
  return request;
}

}  // namespace

Repair::Repair(const DeliveryContext& context) : context_(context) {}

void Repair::note_symbol(Duration beyond_usual) {
  behind_ += beyond_usual > behind_ ? kStepBehind : -kStepBehind;
}

// At a bottleneck with little room, a few needless answers are enough to make a passing queue stand.
Duration Repair::wait_for_queue() const {
  const Governor& governor = context_.mesh.governor();
  const Duration wait = behind_ * (governor.pressure() > 0 ? 2 : governor.lateness() > 0 ? 1 : 0);
  return wait > kLeastBehind ? wait : Duration{};
}

void Repair::note_ages(StreamRoute& route, const StreamFrames& frames) const {
  route.overdue = frames.arrival.beyond(kSureDeviations);
  const Duration last = last_age(route);
  route.last_ask =
      context_.tuning.repair && last >= frames.arrival.beyond(kEarliestDeviations) ? last : Duration{};
  route.first_ask = frames.arrival.beyond(frames.patience);
}

void Repair::plan_requests(const StreamRoute& route, StreamFrames& frames, const Routes& routes) const {
  frames.second_opinion = second_opinion(route, routes);
  const bool sheds_pictures = context_.mesh.governor().health().share_of_pictures() < 1;
  frames.thrifty = is_thrifty(routes) || (is_picture(route.id) && sheds_pictures);
  const Upstream& upstream = *route.feeding();
  const LinkView& link = context_.mesh.link(upstream.peer);
  const Recourse recourse{.due = frames.arrival.mean(),
                          .last_ask = route.last_ask,
                          .round_trip = link.rtt,
                          .onward = route.subscribers.empty() ? Duration{} : route.subscribers.front().hop,
                          .loss = link.loss_in,
                          .persistence = link.persistence_in,
                          .clock_doubt = route.uncertainty};
  const double price = std::max<double>(upstream.feed.symbol_price, symbol_price(0, 1));
  frames.patience = Redundancy{usable(context_.deadline)}.deviations_to_wait(
      recourse, frames.arrival.deviation(), frames.thrifty ? 0 : route.total_loss_weight() / price);
}

// On a short downlink a late symbol is likelier queued than lost, and needless answers lengthen that queue
// until the line is full. So a viewer who is down to thumbnails asks late, and only once.
bool Repair::is_thrifty(const Routes& routes) const {
  if (!context_.uplink.site().gateways_report().shortage) return false;
  for (const StreamRoute& route : routes) {
    if (route.watched && track_of(route.id) == Track::thumbnail) return true;
  }
  return false;
}

void Repair::schedule(const StreamRoute& route, StreamFrames& frames, FrameSlot& slot) const {
  if (route.last_ask == Duration{} || slot.asked_last) return;
  const bool large = slot.assembly && slot.assembly->layout().symbols >= kLargeFrameSymbols;
  const bool awaits_mixes = route.guarded_within > Duration{} && !large && route.upstream &&
                            route.guarded_within < context_.mesh.link(route.upstream->peer).rtt;
  const Duration age = std::max(route.first_ask, awaits_mixes ? route.overdue + route.guarded_within : 0ms);
  const Instant at = std::max(slot.sent_at + age, slot.symbol_at + (large ? kLargeFramePause : kPause));
  slot.ask_at = std::min(at, slot.sent_at + route.last_ask);
  frames.next_ask = std::min(frames.next_ask, slot.ask_at);
}

// After this a request cannot be answered in time.
Duration Repair::last_age(const StreamRoute& route) const {
  const Duration rtt = context_.mesh.link(route.upstream->peer).rtt;
  return usable(context_.deadline) - route.uncertainty - from_ms((1 + kRoundTripDoubt) * to_ms(rtt)) -
         kAnswerMargin;
}

// A stall can take that last moment, and it lengthens the round trip that the plan goes by. So a request that
// was held up still goes while the usual round trip would do.
Duration Repair::hopeless_age(const StreamRoute& route) const {
  const Duration usual_queue = context_.mesh.governor().health().links().common_lag();
  return usable(context_.deadline) - route.uncertainty - context_.mesh.link(route.feeding()->peer).base_rtt -
         usual_queue;
}

void Repair::expect_around(const StreamRoute& route, StreamFrames& frames, FrameNumber number,
                           Instant sent_at, Duration since_previous) const {
  if (frames.newest_done && number <= *frames.newest_done) return;
  if (frames.newest_done) {
    const FrameNumber missing = std::min(number - *frames.newest_done - 1, kMostExpectedBehind);
    for (FrameNumber back = 1; back <= missing; ++back) {
      expect(route, frames, number - back, sent_at - since_previous - route.frame_interval * (back - 1));
    }
  }
  frames.newest_done = number;
  expect(route, frames, number + 1, sent_at + route.frame_interval);
}

void Repair::expect(const StreamRoute& route, StreamFrames& frames, FrameNumber number,
                    Instant sent_at) const {
  FrameSlot& slot = frames.slots.obtain(number, number, kLongAgo);
  if (slot.done || slot.assembly || slot.dated_about(sent_at)) return;
  slot.date(sent_at);
  schedule(route, frames, slot);
}

void Repair::handle_timeout(Instant now, const StreamRoute& route, StreamFrames& frames) {
  frames.next_ask = kNever;
  for (size_t place = 0; place < frames.slots.size(); ++place) {
    FrameSlot& slot = frames.slots.at(place);
    const FrameNumber number = slot.number;
    if (slot.ask_at <= now) {
      ask(now, route, frames, slot);
      // This frame would have foretold the next.
      if (frames.newest_done && number - *frames.newest_done < kMostExpectedAhead) {
        expect(route, frames, number + 1, slot.sent_at + route.frame_interval);
      }
    }
    frames.next_ask = std::min(frames.next_ask, slot.ask_at);
  }
}

void Repair::ask(Instant now, const StreamRoute& route, const StreamFrames& frames, FrameSlot& slot) {
  slot.ask_at = kNever;
  const Upstream* upstream = route.feeding();
  const Instant last = slot.sent_at + route.last_ask;
  if (!upstream || now > std::max(last + kAnswerMargin, slot.sent_at + hopeless_age(route))) return;

  if (is_picture(route.id) && context_.mesh.governor().health().has_backlog()) return;
  // All streams are behind, so this frame is not overdue yet. Asking for each would lengthen their queue.
  if (const Duration wait = wait_for_queue();
      wait > Duration{} && now < slot.sent_at + route.first_ask + wait) {
    slot.ask_at = now + kPause / 2;
    return;
  }
  // What is missing is probably held, and the request or its answer would be too.
  if (context_.mesh.governor().health().waits().is_stalled(now) ||
      context_.mesh.downlink_busy_for(now) > kQueuedAfter) {
    slot.ask_at = now + kPause;
    return;
  }
  slot.asked_last = now + kWakeMargin >= last || slot.asks + 1 >= kMostAsks;
  Ask request = request_for(route.id, slot);
  if (slot.assembly) request.came_by = came_by(context_.mesh, *slot.assembly);
  const Duration rtt = context_.mesh.link(upstream->peer).rtt;
  const bool answer_due = slot.asks > 0 && now - slot.asked_at < rtt;
  const bool reminder = answer_due && !slot.asked_last;
  // Losses may come in runs on one path, so a second peer is asked too. But only the upstream knows what is
  // still on its way, so it alone hears what may be a false alarm.
  const bool sure = now - slot.sent_at >= route.overdue;
  const Peer other = sure ? frames.second_opinion.value_or(upstream->peer) : upstream->peer;
  const bool doubtful = !answer_due || context_.mesh.losses_in_runs();
  const bool last_chance = slot.asked_last && doubtful && route.guarded_within == Duration{};
  const bool unanswered = slot.asks > 0 && !answer_due && other != upstream->peer;
  send(now, upstream->peer, request);
  if (!reminder && !frames.thrifty && (route.on_trunk() || last_chance || unanswered))
    send(now, other, request);

  if (!reminder) {
    ++slot.asks;
    slot.asked_at = now;
  }
  const Instant retry_at = slot.asked_at + rtt + kRetryMargin;
  // A steady viewer with time for two more rounds can afford to find out.
  const bool is_pressed = !upstream->steady || retry_at + rtt > last;
  const bool time_to_remind = is_pressed && now + kReminderAfter + kRetryMargin < retry_at;
  if (!slot.asked_last) slot.ask_at = std::min(time_to_remind ? now + kReminderAfter : retry_at, last);
}

// The standby surely has the stream. A gateway that brings this node another stream probably has, and is
// asked if the standby is too far away to answer as soon as the upstream.
std::optional<Peer> Repair::second_opinion(const StreamRoute& route, const Routes& routes) const {
  const Mesh& mesh = context_.mesh;
  const Peer upstream = route.feeding()->peer;
  if (mesh.is_on_site(upstream)) return std::nullopt;
  const Duration longest = mesh.link(upstream).rtt + 2 * kAnswerMargin;
  const auto in_reach = [&](Peer peer) { return mesh.link(peer).up && mesh.link(peer).rtt <= longest; };
  const std::optional<Peer> standby = mesh.find(route.feeding()->feed.standby);
  if (standby && in_reach(*standby)) return standby;

  std::optional<Peer> nearest;
  for (const StreamRoute& other : routes) {
    const Upstream* gateway = other.feeding();
    if (!gateway || gateway->trunk || gateway->peer == upstream || !in_reach(gateway->peer) ||
        route.subscriber(gateway->peer) || mesh.is_on_site(gateway->peer))
      continue;
    if (!nearest || mesh.link(gateway->peer).rtt < mesh.link(*nearest).rtt) nearest = gateway->peer;
  }
  return nearest;
}

void Repair::send(Instant now, Peer to, const Ask& ask) {
  Bytes record;
  Writer out{record};
  write_ask(out, ask);
  // As a parcel, ahead of all others, so that two to one peer travel apart.
  context_.uplink.send(
      now, {to, Parcel::Purpose::request, kLongAgo, now + context_.deadline, share(std::move(record))});
  ++context_.counters.repair_requests;
}

}  // namespace tidemesh
