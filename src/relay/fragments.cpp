#include "relay/fragments.h"

#include <algorithm>

#include "base/check.h"

namespace tidemesh {
namespace {

constexpr size_t kFragmentHeaderBytes = 5;
// For each peer. The two halves leave together, so this need only outlast a link's reordering.
constexpr size_t kMostWaitingHalves = 16;

Bytes fragment(bool is_second, uint16_t number, ByteView bytes) {
  Bytes record;
  record.reserve(kFragmentHeaderBytes + bytes.size());
  Writer out{record};
  out.u8(kFragmentRecord | is_second);
  out.u16(number);
  out.u16(static_cast<uint16_t>(bytes.size()));
  out.bytes(bytes);
  return record;
}

}  // namespace

std::array<Bytes, 2> fragments_of(ByteView record, uint16_t number, size_t room) {
  const size_t cut = room - kFragmentHeaderBytes;
  TM_CHECK(record.size() > cut && record.size() <= 2 * cut);
  return {fragment(false, number, record.first(cut)), fragment(true, number, record.subspan(cut))};
}

std::optional<Bytes> Reassembler::add(Peer from, Reader& in) {
  const bool is_second = in.u8() != kFragmentRecord;
  const uint16_t number = in.u16();
  const ByteView bytes = in.bytes(in.u16());
  if (bytes.empty()) in.reject();
  if (!in.ok()) return std::nullopt;

  std::deque<Half>& halves = waiting_[from];
  const auto other = std::ranges::find_if(
      halves, [&](const Half& half) { return half.number == number && half.is_second != is_second; });
  if (other == halves.end()) {
    if (halves.size() == kMostWaitingHalves) halves.pop_front();
    halves.push_back({number, is_second, {bytes.begin(), bytes.end()}});
    return std::nullopt;
  }
  Bytes record = std::move(other->bytes);
  halves.erase(other);
  record.insert(is_second ? record.end() : record.begin(), bytes.begin(), bytes.end());
  return record;
}

}  // namespace tidemesh
