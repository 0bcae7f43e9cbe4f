#include "flow/records.h"

#include <algorithm>

#include "base/check.h"
#include "mesh/mesh.h"

namespace tidemesh::flow {
namespace {

constexpr uint8_t kCombination = 0x42, kNack = 0x43;
constexpr uint8_t kBundle = 0x44, kRelayed = 1, kLate = 2;
constexpr size_t kLongestHeaderBytes = 12 + kMostSeats;
static_assert(kLongestHeaderBytes - kMostSeats / 2 + kFullBodyBytes == kWidePayloadBytes);

constexpr int64_t kMaxWireMs = 16'000;  // two bytes

void write_ms(Writer& out, Duration time) { out.varint(std::clamp<int64_t>(time / 1ms, 0, kMaxWireMs)); }
Duration read_ms(Reader& in) {
  return 1ms * static_cast<int64_t>(std::min<uint64_t>(in.varint(), kMaxWireMs));
}

void write_body(Writer& out, ByteView body) {
  out.u16(static_cast<uint16_t>(body.size()));
  out.bytes(body);
}

ByteView read_body(Reader& in) {
  const ByteView body = in.bytes(in.u16());
  if (body.size() < kBodyHeaderBytes || body.size() > kFullBodyBytes) in.reject();
  return body;
}

Bundle read_bundle(uint8_t first, Reader& in) {
  Bundle bundle{.late = (first & kLate) != 0};
  if (first & kRelayed) {
    bundle.gateway = RunTag{in.u32()};
    bundle.awaited = in.u32();
    if (bundle.gateway == RunTag{}) in.reject();
  } else {
    bundle.following = Rate::from_kbps(in.u16());
    bundle.seats = in.bytes(in.u8());
    if (bundle.seats.size() > kMostSeats) in.reject();
  }
  bundle.number = in.u16();
  bundle.dues = {read_ms(in), read_ms(in)};
  bundle.body = read_body(in);
  return bundle;
}

Combination read_combination(Reader& in) {
  const Combination combination{RunTag{in.u32()}, in.u16(), in.u16(), in.u8(), read_body(in)};
  if (combination.parts == 0 || combination.seed < Combination::kFirstSeed) in.reject();
  return combination;
}

Nack read_nack(Reader& in) {
  Nack nack{RunTag{in.u32()}};
  const size_t count = in.u8();
  if (count == 0 || count > Nack::kMostNumbers) in.reject();
  while (in.ok() && nack.numbers.size() < count) nack.numbers.push_back(in.u16());
  return nack;
}

}  // namespace

Bytes write(const Bundle& bundle) {
  TM_CHECK(bundle.seats.size() <= kMostSeats && bundle.body.size() <= kFullBodyBytes);
  const bool relayed = bundle.gateway != RunTag{};
  Bytes record;
  record.reserve(kLongestHeaderBytes + bundle.body.size());
  Writer out{record};
  out.u8(kBundle | (relayed ? kRelayed : 0) | (bundle.late ? kLate : 0));
  if (relayed) {
    out.u32(static_cast<uint32_t>(bundle.gateway));
    out.u32(bundle.awaited);
  } else {
    out.u16(static_cast<uint16_t>(std::min<double>(bundle.following.kbps(), UINT16_MAX)));
    out.u8(static_cast<uint8_t>(bundle.seats.size()));
    out.bytes(bundle.seats);
  }
  out.u16(bundle.number);
  write_ms(out, bundle.dues.first);
  write_ms(out, bundle.dues.last);
  write_body(out, bundle.body);
  return record;
}

Bytes write(const Combination& combination) {
  Bytes record;
  Writer out{record};
  out.u8(kCombination);
  out.u32(static_cast<uint32_t>(combination.gateway));
  out.u16(combination.newest);
  out.u16(combination.parts);
  out.u8(combination.seed);
  write_body(out, combination.sum);
  return record;
}

Bytes write(const Nack& nack) {
  Bytes record;
  Writer out{record};
  out.u8(kNack);
  out.u32(static_cast<uint32_t>(nack.gateway));
  out.u8(static_cast<uint8_t>(nack.numbers.size()));
  for (const Number number : nack.numbers) out.u16(number);
  return record;
}

std::optional<Record> read(Reader& in) {
  const uint8_t first = in.u8();
  if (!is_record(first)) return std::nullopt;
  Record record = first == kCombination ? Record{read_combination(in)}
                  : first == kNack      ? Record{read_nack(in)}
                                        : Record{read_bundle(first, in)};
  return in.ok() ? std::optional{std::move(record)} : std::nullopt;
}

}  // namespace tidemesh::flow
