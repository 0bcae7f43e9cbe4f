#include "relay/repair.h"

#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// A setting for when requests are all needed, and for when too many prove needless.
struct ByCaution {
  double bold, cautious;
  double at(double caution) const { return std::lerp(bold, cautious, caution); }
};
// A frame is overdue this many mean deviations past its stream's usual age.
constexpr ByCaution kOverdueDeviations{3, 5};
// If repair can still end within this share of the deadline, it waits, up to the limit below.
constexpr ByCaution kPatientShare{0.62, 0.9};
constexpr ByCaution kMostPatienceDeviations{7, 12};
// Past this a symbol is likelier lost than slow, even to one who cannot see what is on its way.
constexpr ByCaution kSureDeviations{2.2, 4};
// From here on it asks if waiting would leave only the last request, whose answer busy relays often make
// late. That took a third off their misses. At 3 when cautious, needless answers prolonged an overload.
constexpr ByCaution kHastyDeviations{1.5, 4};
// With no time to wait until a frame is overdue, it asks at the last moment if that is at least this late.
constexpr double kEarliestDeviations = 0.3;

// Caution holds still when one request in five is needless.
constexpr double kCautionPerNeedless = 0.02;
constexpr double kCautionPerAsk = -0.004;
// At full caution it moves this much faster, or it would outlast an overload by seconds.
constexpr double kMostHaste = 12;

constexpr Duration kOverdueMargin = 2ms;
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

void Repair::note_ages(StreamRoute& route, const StreamFrames& frames) const {
  route.overdue = frames.arrival.beyond(kSureDeviations.bold);
  route.first_ask = first_age(route, frames);
  const Duration last = last_age(route);
  route.last_ask =
      context_.tuning.repair && last >= frames.arrival.beyond(kEarliestDeviations) ? last : Duration{};
}

double Repair::haste() const { return std::lerp(1, kMostHaste, caution_); }

void Repair::came_unasked(FrameSlot& slot) {
  if (slot.asks > 0 && !std::exchange(slot.asked_needlessly, true)) {
    caution_ = std::min(caution_ + kCautionPerNeedless * haste(), 1.0);
  }
}

void Repair::schedule(const StreamRoute& route, StreamFrames& frames, FrameSlot& slot) const {
  if (route.last_ask == Duration{} || slot.asked_last) return;
  const bool large = slot.assembly && slot.assembly->layout().symbols >= kLargeFrameSymbols;
  const bool awaits_mixes = route.guarded_within > Duration{} && !large;
  const Duration age = std::max(route.first_ask, awaits_mixes ? route.overdue + route.guarded_within : 0ms);
  const Instant at = std::max(slot.sent_at + age, slot.symbol_at + (large ? kLargeFramePause : kPause));
  slot.ask_at = std::min(at, slot.sent_at + route.last_ask);
  frames.next_ask = std::min(frames.next_ask, slot.ask_at);
}

Duration Repair::overdue_age(const StreamFrames& frames) const {
  return frames.arrival.beyond(kOverdueDeviations.at(caution_)) + kOverdueMargin;
}

// For a frame that nobody else waits for.
Duration Repair::patient_age(const StreamFrames& frames, Duration rtt) const {
  const Duration affordable = from_ms(kPatientShare.at(caution_) * to_ms(context_.deadline)) - rtt;
  const Duration longest = frames.arrival.beyond(kMostPatienceDeviations.at(caution_)) + kOverdueMargin;
  return std::clamp(affordable, overdue_age(frames), longest);
}

Duration Repair::first_age(const StreamRoute& route, const StreamFrames& frames) const {
  const Duration rtt = context_.mesh.link(route.upstream->peer).rtt;
  const Duration age = route.subscribers.empty() ? patient_age(frames, rtt) : overdue_age(frames);
  // One request with time for another is cheaper than a last one, which is answered twice.
  const Duration last_but_one = last_age(route) - rtt - kRetryMargin;
  const Duration soonest = frames.arrival.beyond(kHastyDeviations.at(caution_));
  return std::min({age, std::max(last_but_one, soonest), last_age(route)});
}

// After this a request cannot be answered in time.
Duration Repair::last_age(const StreamRoute& route) const {
  const Duration rtt = context_.mesh.link(route.upstream->peer).rtt;
  return usable(context_.deadline) - route.uncertainty - from_ms((1 + kRoundTripDoubt) * to_ms(rtt)) -
         kAnswerMargin;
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
  if (!upstream || now > last + kAnswerMargin) return;

  // What is missing is probably held, and the request would be too.
  if (context_.uplink.stalls().is_stalled(now)) {
    slot.ask_at = now + kPause;
    return;
  }
  slot.asked_last = now + kWakeMargin >= last || slot.asks + 1 >= kMostAsks;
  const Ask request = request_for(route.id, slot);
  const Duration rtt = context_.mesh.link(upstream->peer).rtt;
  const bool answer_due = slot.asks > 0 && now - slot.asked_at < rtt;
  const bool reminder = answer_due && !slot.asked_last;
  // Losses may come in runs on one path, so the standby is asked too. But only the upstream knows what is
  // still on its way, so it alone hears what may be a false alarm.
  const bool sure = now - slot.sent_at >= frames.arrival.beyond(kSureDeviations.at(caution_));
  const Peer other = sure ? second_opinion(route).value_or(upstream->peer) : upstream->peer;
  const bool doubtful = !answer_due || context_.mesh.losses_in_runs();
  const bool twice = route.on_trunk() || (slot.asked_last && doubtful && route.guarded_within == Duration{});
  if (twice && !reminder) {
    send(now, upstream->peer, request);
    send(now, other, request);
  } else {
    send(now, slot.asks % 2 == 1 && !answer_due ? other : upstream->peer, request);
  }

  if (slot.asks == 0) caution_ = std::max(caution_ + kCautionPerAsk * haste(), 0.0);
  if (!reminder) {
    ++slot.asks;
    slot.asked_at = now;
  }
  const Instant retry_at = slot.asked_at + rtt + kRetryMargin;
  const bool time_to_remind = now + kReminderAfter + kRetryMargin < retry_at;
  if (!slot.asked_last) slot.ask_at = std::min(time_to_remind ? now + kReminderAfter : retry_at, last);
}

std::optional<Peer> Repair::second_opinion(const StreamRoute& route) const {
  if (context_.mesh.is_on_site(route.feeding()->peer)) return std::nullopt;
  const std::optional<Peer> standby = context_.mesh.find(route.feeding()->feed.standby);
  return standby && context_.mesh.link(*standby).up ? standby : std::nullopt;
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
