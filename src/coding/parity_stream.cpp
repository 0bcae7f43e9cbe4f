#include "coding/parity_stream.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace tidemesh::parity_stream {
namespace {

// With the frame's length in front.
Bytes first_half(ByteView frame) {
  Bytes half;
  Writer out{half};
  out.u16(static_cast<uint16_t>(frame.size()));
  out.bytes(frame.first(frame.size() / 2));
  return half;
}

ByteView second_half(ByteView frame) { return frame.subspan(frame.size() / 2); }

Bytes sum_of(Bytes one, ByteView other) {
  one.resize(std::max(one.size(), other.size()));
  std::ranges::transform(other, one, one.begin(), std::bit_xor<uint8_t>{});
  return one;
}

}  // namespace

Bytes Sender::pack(ByteView frame, bool with_parity) {
  if (frame.size() > kMostFrameBytes) frame = {};
  Bytes packet;
  Writer out{packet};
  out.varint(next_++);
  out.varint(frame.size());
  out.bytes(frame);
  if (with_parity) out.bytes(sum_of(first_half(last_), second_half(before_last_)));
  before_last_ = std::exchange(last_, {frame.begin(), frame.end()});
  return packet;
}

std::vector<Receiver::Frame> Receiver::unpack(ByteView packet) {
  Reader in{packet};
  const uint64_t number = in.varint();
  const ByteView frame = in.bytes(std::min<uint64_t>(in.varint(), SIZE_MAX));
  const ByteView parity = in.rest();
  if (!in.ok() || number < next_ || number > INT32_MAX ||
      std::max(frame.size(), parity.size()) > kMostFrameBytes)
    return {};
  waiting_.emplace(number, Packet{{frame.begin(), frame.end()}, {parity.begin(), parity.end()}});

  std::vector<Frame> due;
  while (!waiting_.empty()) {
    const uint32_t first = waiting_.begin()->first;
    if (first != next_ && waiting_.rbegin()->first < next_ + kRepairSpan) break;
    last_ = first == next_ ? std::move(waiting_.extract(first).mapped().frame) : repair_next();
    if (last_) due.push_back({next_, *last_});
    next_ = last_ ? next_ + 1 : first;
  }
  return due;
}

std::optional<Bytes> Receiver::repair_next() const {
  if (!last_ || !waiting_.contains(next_ + 1) || !waiting_.contains(next_ + 2)) return std::nullopt;
  const Packet& after = waiting_.at(next_ + 1);
  if (after.parity.empty() || waiting_.at(next_ + 2).parity.empty()) return std::nullopt;
  const Bytes front = sum_of(after.parity, second_half(*last_));
  const Bytes back = sum_of(first_half(after.frame), waiting_.at(next_ + 2).parity);
  Reader first{front}, second{back};
  const size_t size = first.u16();
  Bytes frame;
  Writer out{frame};
  out.bytes(first.bytes(size / 2));
  out.bytes(second.bytes(size - size / 2));
  return first.ok() && second.ok() ? std::optional{std::move(frame)} : std::nullopt;
}

}  // namespace tidemesh::parity_stream
