#include "receive/mix.h"

#include "coding/field.h"

namespace tidemesh {
namespace {

constexpr int kSizeBits = 13;
constexpr uint16_t kSizeMask = (1 << kSizeBits) - 1;
static_assert(kMaxMixedSymbols * kWideSymbolBytes <= kSizeMask);

// Returns the part of `sum` that the symbols themselves go into.
MutableBytes add_labels(Bytes& sum, const FrameHeader& header, ByteView weights, size_t symbol_bytes) {
  sum.resize(std::max(sum.size(), kLabelBytes + symbol_bytes));
  uint8_t of_labels = 0;
  for (const uint8_t weight : weights) of_labels ^= weight;
  field::add_multiple(MutableBytes{sum}.first(kLabelBytes), of_labels, label_of(header));
  return MutableBytes{sum}.subspan(kLabelBytes, symbol_bytes);
}

uint16_t hash_with(uint16_t hash, StreamId stream) {
  return static_cast<uint16_t>(scramble(static_cast<uint64_t>(stream) << 16 ^ hash));
}

}  // namespace

Label label_of(const FrameHeader& header) {
  const auto shape =
      static_cast<uint16_t>(header.sealed_bytes | (header.layer << 1 | header.key) << kSizeBits);
  const uint16_t stamp = header.stamp.bits();
  return {static_cast<uint8_t>(shape >> 8), static_cast<uint8_t>(shape), static_cast<uint8_t>(stamp >> 8),
          static_cast<uint8_t>(stamp)};
}

std::optional<FrameHeader> header_from(ByteView label, StreamId stream, FrameNumber number, size_t symbols) {
  const auto word = [&](size_t at) { return static_cast<uint16_t>(label[at] << 8 | label[at + 1]); };
  const uint32_t bytes = word(0) & kSizeMask;
  if (bytes == 0) return std::nullopt;
  const Cut cut = Layout{bytes, Cut::wide}.symbols == symbols ? Cut::wide : Cut::narrow;
  if (Layout{bytes, cut}.symbols != symbols) return std::nullopt;
  const int flags = word(0) >> kSizeBits;
  return FrameHeader{
      stream, number, bytes, Stamp{word(2)}, (flags & 1) != 0, static_cast<uint8_t>(flags >> 1), cut};
}

Coefficients weights_in_mix(uint16_t seed, size_t place, size_t symbols) {
  Coefficients weights{};
  uint64_t bits = scramble(uint64_t{seed} << 8 | place);
  for (size_t at = 0; at < symbols; ++at, bits /= UINT8_MAX)
    weights[at] = static_cast<uint8_t>(1 + bits % UINT8_MAX);
  return weights;
}

void add_to_mix(Bytes& sum, const FrameHeader& header, ByteView weights, ByteView combination) {
  field::add_multiple(add_labels(sum, header, weights, combination.size()), 1, combination);
}

void add_to_mix(Bytes& sum, const FrameHeader& header, const Generation& frame, const Coefficients& weights) {
  const size_t bytes = frame.data().size() / frame.size();
  const MutableBytes payloads = add_labels(sum, header, ByteView{weights}.first(frame.size()), bytes);
  for (size_t at = 0; at < frame.size(); ++at)
    field::add_multiple(payloads, weights[at], frame.data().subspan(at * bytes, bytes));
}

bool has_same_streams(const Mix& mix, std::span<const StreamId> seats) {
  uint16_t hash = mix.seed;
  for (const Mix::Part& part : mix.parts) {
    if (part.seat >= seats.size()) return false;
    hash = hash_with(hash, seats[part.seat]);
  }
  return hash == mix.streams_hash;
}

void add_part(Mix& mix, Bytes& sum, uint8_t seat, const Assembly& frame) {
  const size_t symbols = frame.layout().symbols;
  add_to_mix(sum, frame.header(), frame.generation(0), weights_in_mix(mix.seed, mix.parts.size(), symbols));
  mix.streams_hash = hash_with(mix.parts.empty() ? mix.seed : mix.streams_hash, frame.header().stream);
  mix.parts.push_back({seat, static_cast<uint8_t>(symbols), static_cast<uint8_t>(frame.header().number)});
}

}  // namespace tidemesh
