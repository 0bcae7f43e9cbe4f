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
// With no time to wait until a frame is overdue, it asks at the last moment if that is at least this late.
constexpr ByCaution kEarliestDeviations{1.3, 3.5};
constexpr double kAskTwiceBelowCaution = 0.4;
// Caution holds still when one request in five is needless.
constexpr double kCautionPerNeedless = 0.02;
constexpr double kCautionPerAsk = -0.004;

constexpr Duration kOverdueMargin = 2ms;
constexpr Duration kLargeFramePause = 14ms;
// For jitter and the two ends' wake-ups.
constexpr Duration kAnswerMargin = 4ms;
constexpr double kRoundTripDoubt = 0.1;
constexpr Duration kRetryMargin = 4ms;
constexpr Duration kWakeMargin = 2ms;
constexpr int kMostAsks = 5;
constexpr Duration kSameGuessWithin = 4ms;
constexpr FrameNumber kMostExpectedAhead = 3;
constexpr FrameNumber kMostExpectedBehind = 16;

}  // namespace

Repair::Repair(const DeliveryContext& context)
    : context_(context), asks_(context.tuning.get("repair", 1) != 0) {}

Duration Repair::earliest_age(const StreamFrames& frames) const {
  return frames.arrival.beyond(kEarliestDeviations.at(caution_));
}

void Repair::came_unasked(FrameSlot& slot) {
  if (slot.asks > 0 && !std::exchange(slot.asked_needlessly, true)) {
    caution_ = std::min(caution_ + kCautionPerNeedless, 1.0);
  }
}

void Repair::schedule(const StreamRoute& route, StreamFrames& frames, FrameSlot& slot) const {
  const bool retry_pending = slot.asks > 0 && slot.assembly && slot.ask_at != kNever;
  if (!route.upstream || !asks_ || retry_pending) return;
  slot.ask_at = moment_to_ask(route, frames, slot);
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

Instant Repair::moment_to_ask(const StreamRoute& route, const StreamFrames& frames,
                              const FrameSlot& slot) const {
  const Duration rtt = context_.mesh.link(route.upstream->peer).rtt;
  const Duration overdue = overdue_age(frames);
  Instant at = slot.sent_at + (route.subscribers.empty() ? patient_age(frames, rtt) : overdue);

  const Instant last = last_moment(route, slot, rtt);
  // One request with time for another is far cheaper than a last one, which is sent twice.
  const Instant last_but_one = last - rtt - kRetryMargin - kWakeMargin;
  const Instant sure_enough = slot.sent_at + (overdue + earliest_age(frames)) / 2;
  if (at > last_but_one && last_but_one >= sure_enough && caution_ < kAskTwiceBelowCaution) at = last_but_one;
  if (slot.assembly && slot.assembly->layout().symbols >= kLargeFrameSymbols) {
    at = std::max(at, slot.symbol_at + kLargeFramePause);
  }
  // Rather early than never, but not so early that most frames would be asked for.
  const Instant safely = last - from_ms(kRoundTripDoubt * to_ms(rtt));
  return at <= safely ? at : std::max(safely, std::min(at, slot.sent_at + earliest_age(frames)));
}

// After this a request cannot be answered in time.
Instant Repair::last_moment(const StreamRoute& route, const FrameSlot& slot, Duration rtt) const {
  return slot.sent_at + usable(context_.deadline) - route.uncertainty - rtt - kAnswerMargin;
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
  if (slot.done || slot.assembly || std::chrono::abs(slot.sent_at - sent_at) < kSameGuessWithin) return;
  slot.sent_at = sent_at;
  slot.asks = 0;
  schedule(route, frames, slot);
}

void Repair::handle_timeout(Instant now, const StreamRoute& route, StreamFrames& frames) {
  frames.next_ask = kNever;
  for (size_t place = 0; place < frames.slots.size(); ++place) {
    FrameSlot& slot = frames.slots.at(place);
    const FrameNumber number = slot.number;
    if (slot.ask_at <= now) {
      ask(now, route, number, slot);
      // This frame would have foretold the next.
      if (frames.newest_done && number - *frames.newest_done < kMostExpectedAhead) {
        expect(route, frames, number + 1, slot.sent_at + route.frame_interval);
      }
    }
    frames.next_ask = std::min(frames.next_ask, slot.ask_at);
  }
}

// Tries go to the upstream and its standby in turn, since losses may come in runs on one path. The last
// goes to both, and so does any that a whole region waits for.
void Repair::ask(Instant now, const StreamRoute& route, FrameNumber number, FrameSlot& slot) {
  slot.ask_at = kNever;
  const Upstream* upstream = route.feeding();
  if (!upstream) return;
  const Duration rtt = context_.mesh.link(upstream->peer).rtt;
  const Instant last = last_moment(route, slot, rtt);
  if (now > last + kAnswerMargin) return;

  const Instant retry_at = now + rtt + kRetryMargin;
  const std::optional<Peer> other = second_opinion(route);
  Ask request{route.id, number, retry_at > last || slot.asks + 1 >= kMostAsks};
  for (size_t at = 0; slot.assembly && at < slot.assembly->layout().generations; ++at) {
    request.ranks.push_back(static_cast<uint8_t>(slot.assembly->generation(at).rank()));
  }

  const std::array asked{upstream->peer, other.value_or(upstream->peer)};
  send(now, asked[slot.asks % 2], request);
  if (route.on_trunk() || (request.last && caution_ < kAskTwiceBelowCaution)) {
    send(now, asked[(slot.asks + 1) % 2], request);
  }
  if (slot.asks == 0) caution_ = std::max(caution_ + kCautionPerAsk, 0.0);
  ++slot.asks;
  if (!request.last) slot.ask_at = retry_at;
}

std::optional<Peer> Repair::second_opinion(const StreamRoute& route) const {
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
