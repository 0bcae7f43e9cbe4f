#include "wire/session.h"

#include "base/check.h"

namespace tidemesh {
namespace {

// The nonce is the whole 64-bit counter, which never wraps; the receiver infers the bits that are left out.
// After an outage that the short form cannot span, the next timing puts it right.
constexpr int kFlagBits = 2;
constexpr uint32_t kForMesh = 1;
constexpr uint32_t kHasTiming = 2;

}  // namespace

Session::Session(const LinkKeys& keys, Slot remote_slot)
    : sending_(keys.sending, Aead::kShortTagBytes),
      receiving_(keys.receiving, Aead::kShortTagBytes),
      remote_slot_(remote_slot) {}

void Session::seal(const Contents& contents, Datagram& out) {
  const bool timed = !contents.timing.empty();
  const size_t header_bytes = timed ? kTimedHeaderBytes : kHeaderBytes;
  out.size = (timed ? kTimedOverheadBytes : kOverheadBytes) + contents.body.size();
  TM_CHECK(out.size <= out.bytes.size());
  const uint32_t word = static_cast<uint32_t>(next_counter_) << kFlagBits |
                        (contents.for_mesh ? kForMesh : 0) | (timed ? kHasTiming : 0);
  const MutableBytes datagram{out.bytes.data(), out.size};
  std::memcpy(&datagram[0], &remote_slot_, sizeof remote_slot_);
  std::memcpy(&datagram[sizeof remote_slot_], &word, header_bytes - sizeof remote_slot_);
  uint8_t* const body_end = std::copy(contents.body.begin(), contents.body.end(), &datagram[header_bytes]);
  std::copy(contents.timing.begin(), contents.timing.end(), body_end);
  sending_.seal(next_counter_++, datagram.first(header_bytes), datagram.subspan(header_bytes));
}

std::optional<Session::Opened> Session::open(MutableBytes datagram) {
  if (datagram.size() < kOverheadBytes) return std::nullopt;
  const uint32_t word = Reader{datagram.subspan(sizeof(Slot))}.u32();
  const bool timed = word & kHasTiming;
  if (timed && datagram.size() < kTimedOverheadBytes) return std::nullopt;
  const size_t header_bytes = timed ? kTimedHeaderBytes : kHeaderBytes;

  // The first counter with those low bits that is not too old for the window.
  const uint64_t oldest = received_.end() - std::min(received_.end(), ReplayWindow::kSpan);
  const uint64_t mask = (uint64_t{1} << (8 * (header_bytes - sizeof(Slot)) - kFlagBits)) - 1;
  const uint64_t counter = oldest + (((word >> kFlagBits) - oldest) & mask);
  const std::optional<MutableBytes> plain =
      receiving_.open(counter, datagram.first(header_bytes), datagram.subspan(header_bytes));
  if (!plain) return std::nullopt;

  const size_t timing_bytes = timed ? kTimingBytes : 0;
  const Contents contents{(word & kForMesh) != 0, plain->first(plain->size() - timing_bytes),
                          plain->last(timing_bytes)};
  if (received_.seen(counter)) return Opened{contents, Order::repeated};
  const Order order = counter >= received_.end() ? Order::newest : Order::overtaken;
  received_.insert(counter);
  return Opened{contents, order};
}

}  // namespace tidemesh
