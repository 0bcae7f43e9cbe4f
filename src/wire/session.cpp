#include "wire/session.h"

#include "base/check.h"

namespace tidemesh {
namespace {

// The nonce is the whole 64-bit counter, which never wraps; the receiver infers the bits that are left out.
constexpr int kCounterBits = 27;
constexpr uint32_t kCounterMask = (1u << kCounterBits) - 1;
constexpr uint32_t kPadded = 1u << 27;
constexpr uint32_t kPaddedArrived = 1u << 28;
constexpr uint32_t kHasStamp = 1u << 29;
constexpr uint32_t kForMesh = 1u << 30;
constexpr uint32_t kHasTiming = 1u << 31;

}  // namespace

Session::Session(const LinkKeys& keys, Slot remote_slot)
    : sending_(keys.sending), receiving_(keys.receiving), remote_slot_(remote_slot) {}

void Session::seal(const Contents& contents, Datagram& out) {
  const size_t unpadded = kOverheadBytes + contents.body.size() + contents.timing.size();
  TM_CHECK(unpadded + (contents.padded ? kLeastPaddingBytes : 0) <= kWideDatagramBytes);
  out.size = contents.padded ? kWideDatagramBytes : unpadded;
  const uint32_t word = (static_cast<uint32_t>(next_counter_) & kCounterMask) |
                        (contents.for_mesh ? kForMesh : 0) | (contents.padded ? kPadded : 0) |
                        (contents.padded_arrived ? kPaddedArrived : 0) |
                        (contents.timing.size() == kTimingBytes ? kHasTiming : 0) |
                        (contents.timing.size() == kStampBytes ? kHasStamp : 0);
  const MutableBytes datagram{out.bytes.data(), out.size};
  std::memcpy(&datagram[0], &remote_slot_, sizeof remote_slot_);
  std::memcpy(&datagram[sizeof remote_slot_], &word, sizeof word);
  uint8_t* end = std::copy(contents.body.begin(), contents.body.end(), &datagram[kHeaderBytes]);
  if (contents.padded) {
    const auto padding = static_cast<uint16_t>(out.size - unpadded);
    end = std::fill_n(end, padding, 0);
    std::memcpy(end - sizeof padding, &padding, sizeof padding);
  }
  std::copy(contents.timing.begin(), contents.timing.end(), end);
  sending_.seal(next_counter_++, datagram.first(kHeaderBytes), datagram.subspan(kHeaderBytes));
}

std::optional<Session::Opened> Session::open(MutableBytes datagram) {
  if (datagram.size() < kOverheadBytes) return std::nullopt;
  const uint32_t word = Reader{datagram.subspan(sizeof(Slot))}.u32();
  const int64_t unwrapped = unwrap(word & kCounterMask, kCounterBits, static_cast<int64_t>(received_.end()));
  const auto counter = static_cast<uint64_t>(unwrapped);
  const size_t timing_bytes = word & kHasTiming ? kTimingBytes : word & kHasStamp ? kStampBytes : 0;
  const ByteView plain = datagram.subspan(kHeaderBytes, datagram.size() - kOverheadBytes);
  if (unwrapped < 0 || counter + ReplayWindow::kSpan < received_.end() || plain.size() < timing_bytes ||
      !receiving_.open(counter, datagram.first(kHeaderBytes), datagram.subspan(kHeaderBytes))) {
    return std::nullopt;
  }

  Contents contents{(word & kForMesh) != 0, plain.first(plain.size() - timing_bytes),
                    plain.last(timing_bytes), (word & kPadded) != 0, (word & kPaddedArrived) != 0};
  if (contents.padded) {
    if (datagram.size() != kWideDatagramBytes) return std::nullopt;
    const size_t padding = Reader{contents.body.last(kLeastPaddingBytes)}.u16();
    if (padding < kLeastPaddingBytes || padding > contents.body.size()) return std::nullopt;
    contents.body = contents.body.first(contents.body.size() - padding);
  }
  if (received_.seen(counter)) return Opened{contents, Order::repeated};
  const Order order = counter >= received_.end() ? Order::newest : Order::overtaken;
  received_.insert(counter);
  return Opened{contents, order};
}

}  // namespace tidemesh
