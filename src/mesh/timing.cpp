#include "mesh/timing.h"

#include <bit>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

constexpr int kTickShift = 4;  // 16 us
constexpr int kStampBits = 24;
constexpr uint64_t kStampMask = (1 << kStampBits) - 1;
// An echo is of a time that its receiver knows to within seconds, and so has a bit to spare.
constexpr int kEchoBits = kStampBits - 1;
constexpr uint64_t kEchoMask = kStampMask >> 1;
constexpr uint64_t kClearBit = uint64_t{1} << (kStampBits + kEchoBits);
constexpr Duration kHoldUnit = 32us;
constexpr int64_t kNoEcho = 0xffff;
constexpr Duration kQuickerUnit = 128us;
constexpr Duration kQuickerHoldUnit = 4ms;
constexpr int kTopQueueStep = 30;
constexpr int kAlwaysCalm = 31;  // in place of a step
constexpr double kQueueStepRatio = 1.26;

int64_t ticks(Instant at) { return at.time_since_epoch().count() >> kTickShift; }

Instant unwrap_stamp(uint64_t stamp, int bits, Instant near) {
  return Instant{Duration{unwrap(stamp, bits, ticks(near)) * (1 << kTickShift)}};
}

int queue_step(Duration queues) {
  if (queues < 1ms) return 0;
  return std::min(1 + static_cast<int>(std::ceil(std::log(to_ms(queues)) / std::log(kQueueStepRatio))),
                  kTopQueueStep);
}

Duration queue_at(int step) {
  return step == 0 || step == kAlwaysCalm ? 0ms : from_ms(std::pow(kQueueStepRatio, step - 1));
}

}  // namespace

Timing::Packed Timing::pack() const {
  const int64_t hold = echo ? std::clamp<int64_t>(echo->held / kHoldUnit, 0, kNoEcho) : kNoEcho;
  const uint64_t times = (static_cast<uint64_t>(ticks(sent_at)) & kStampMask) |
                         (echo ? static_cast<uint64_t>(ticks(echo->sent_at)) & kEchoMask : 0) << kStampBits |
                         (uplink_is_clear ? kClearBit : 0) | static_cast<uint64_t>(hold) << 2 * kStampBits;
  Packed packed;
  std::memcpy(packed.data(), &times, sizeof times);
  const int step = was_always_calm ? kAlwaysCalm : queue_step(queues);
  packed[8] = static_cast<uint8_t>(step << 3 | static_cast<int>(need) << 1 | answer_now);
  packed[9] = missing;
  // Both are rounded to the safe side. What does not fit may be from before a clock jumped.
  const int64_t quicker_by = echo ? echo->quicker_by / kQuickerUnit : 0;
  const int64_t quicker_held = echo ? (echo->quicker_held + kQuickerHoldUnit - 1us) / kQuickerHoldUnit : 0;
  const bool fits = std::in_range<uint8_t>(quicker_by) && std::in_range<uint8_t>(quicker_held);
  packed[10] = fits ? static_cast<uint8_t>(quicker_by) : 0;
  packed[11] = fits ? static_cast<uint8_t>(quicker_held) : 0;
  return packed;
}

Timing Timing::unpack(ByteView packed, Instant senders_clock, Instant receivers_clock) {
  Reader in{packed};
  const uint64_t times = in.u64();
  const uint8_t flags = in.u8();
  Timing timing{.sent_at = unwrap_stamp(times & kStampMask, kStampBits, senders_clock),
                .answer_now = (flags & 1) != 0,
                .need = static_cast<Need>(flags >> 1 & 3),
                .queues = queue_at(flags >> 3),
                .uplink_is_clear = (times & kClearBit) != 0,
                .was_always_calm = flags >> 3 == kAlwaysCalm,
                .missing = in.u8()};
  if (const auto hold = static_cast<int64_t>(times >> 2 * kStampBits); hold != kNoEcho) {
    timing.echo = Echo{unwrap_stamp(times >> kStampBits & kEchoMask, kEchoBits, receivers_clock),
                       hold * kHoldUnit, in.u8() * kQuickerUnit, in.u8() * kQuickerHoldUnit};
  }
  return timing;
}

SendStamp::Packed SendStamp::pack(Instant sent_at) {
  return std::bit_cast<Packed>(static_cast<uint16_t>(ticks(sent_at)));
}

std::optional<Instant> SendStamp::unpack(ByteView packed, Instant earlier) {
  const Instant sent_at = unwrap_stamp(Reader{packed}.u16(), 8 * Session::kStampBytes, earlier);
  return sent_at >= earlier ? std::optional{sent_at} : std::nullopt;
}

}  // namespace tidemesh
