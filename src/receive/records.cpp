#include "receive/records.h"

#include <algorithm>

#include "receive/mix.h"

namespace tidemesh {
namespace {

// The high bits of the first byte tell the kind, and the low ones are its flags.
constexpr uint8_t kAsk = kFirstRelayRecord, kLast = 1;
constexpr uint8_t kForward = 0x50, kParity = 1;
constexpr uint8_t kMix = 0x60, kPartsMask = 31;
constexpr int kSeatBits = 6;
static_assert(kMaxGuardedStreams == 1 << kSeatBits && kMaxMixParts <= kPartsMask);
constexpr uint8_t kSymbol = 0x80, kLayerMask = 3, kKey = 4, kAskedFor = 8, kSeeded = 16, kRelayed = 32;
constexpr uint8_t kThumbnail = 64;

constexpr uint64_t kCutWide = 1 << 20;  // in a symbol's sealed size
static_assert(kMaxSealedFrameBytes < kCutWide);

constexpr uint64_t kMaxWireMs = 16'000;

uint8_t flag(bool set, uint8_t bit) { return set ? bit : 0; }

void write_ms(Writer& out, Duration time) { out.varint(std::clamp<int64_t>(time / 1ms, 0, kMaxWireMs)); }
Duration read_ms(Reader& in) { return 1ms * static_cast<int64_t>(std::min(in.varint(), kMaxWireMs)); }

FrameNumber read_number(Reader& in) {
  const uint64_t number = in.varint();
  if (number > UINT32_MAX) in.reject();
  return static_cast<FrameNumber>(number);
}

std::optional<Symbol> read_symbol_header(uint8_t first, Reader& in) {
  Symbol symbol;
  FrameHeader& frame = symbol.frame;
  frame.layer = first & kLayerMask;
  frame.key = first & kKey;
  symbol.asked_for = first & kAskedFor;
  if (first & kRelayed) symbol.distributor = RunTag{in.u32()};
  frame.stream = StreamId{in.u32()};
  if (first & kThumbnail) {
    if (!is_picture(frame.stream)) return std::nullopt;
    frame.stream = other_size(frame.stream);
  }
  frame.number = read_number(in);
  frame.stamp = Stamp{in.u16()};
  const uint64_t marked = in.varint(), bytes = marked & ~kCutWide;
  frame.cut = marked & kCutWide ? Cut::wide : Cut::narrow;
  if (!(first & kSymbol) || bytes == 0 || bytes > kMaxSealedFrameBytes) return std::nullopt;
  frame.sealed_bytes = static_cast<uint32_t>(bytes);

  const Layout layout = frame.layout();
  if (layout.generations > 1) symbol.generation = in.u8();
  if (symbol.generation >= layout.generations) return std::nullopt;
  const size_t size = layout.symbols_in(symbol.generation);
  if (first & kSeeded) {
    symbol.seed = in.u8();
    symbol.coefficients = coefficients_from_seed(*symbol.seed, size);
  } else {
    in.fill({symbol.coefficients.data(), size});
  }
  return symbol;
}

std::optional<Symbol> read_symbol(uint8_t first, Reader& in) {
  std::optional<Symbol> symbol = read_symbol_header(first, in);
  if (symbol) symbol->payload = in.bytes(symbol->frame.layout().symbol_bytes);
  return in.ok() ? symbol : std::nullopt;
}

std::optional<MediaRecord> read_mix(size_t parts, Reader& in) {
  if (parts == 0 || parts > kMaxMixParts) return std::nullopt;
  Mix mix{.seed = in.u16(), .streams_hash = in.u16()};
  while (mix.parts.size() < parts) {
    const uint8_t first = in.u8();
    const auto symbols = static_cast<uint8_t>(first >> kSeatBits);
    if (symbols == 0 || symbols > kMaxMixedSymbols) return std::nullopt;
    mix.parts.push_back({static_cast<uint8_t>(first % kMaxGuardedStreams), symbols, in.u8()});
  }
  mix.sum = in.bytes(in.u16());
  if (!in.ok() || mix.sum.size() > kLabelBytes + kWideSymbolBytes) return std::nullopt;
  return mix;
}

std::optional<MediaRecord> read_forward(uint8_t first, Reader& in) {
  Forward forward{.time_left = read_ms(in), .onward = read_ms(in), .parity = (first & kParity) != 0};
  forward.following = Rate::from_kbps(in.u16());
  forward.seats = in.bytes(in.u8());
  const ByteView from_symbol = in.rest();
  const uint8_t flags = in.u8();
  const std::optional<Symbol> symbol = read_symbol(flags, in);
  if (!symbol || flags & kRelayed || forward.seats.size() > kMaxGroupSize) return std::nullopt;
  forward.symbol = *symbol;
  forward.symbol_record = from_symbol.first(from_symbol.size() - in.rest().size());
  return forward;
}

std::optional<MediaRecord> read_ask(uint8_t first, Reader& in) {
  Ask ask{read_stream(in), read_number(in), (first & kLast) != 0};
  const ByteView ranks = in.bytes(in.u8());
  if (!ranks.empty()) ask.came_by = in.u16();
  if (!in.ok() || ranks.size() > kMaxGenerations) return std::nullopt;
  ask.ranks.assign(ranks.begin(), ranks.end());
  return ask;
}

}  // namespace

void write_symbol_header(Writer& out, const Symbol& symbol) {
  const FrameHeader& frame = symbol.frame;
  const bool relayed = symbol.distributor != RunTag{};
  out.u8(kSymbol | (frame.layer & kLayerMask) | flag(frame.key, kKey) | flag(symbol.asked_for, kAskedFor) |
         flag(symbol.seed.has_value(), kSeeded) | flag(relayed, kRelayed) |
         flag(track_of(frame.stream) == Track::thumbnail, kThumbnail));
  if (relayed) out.u32(static_cast<uint32_t>(symbol.distributor));
  out.u32(static_cast<uint32_t>(frame.stream));
  out.varint(frame.number);
  out.u16(frame.stamp.bits());
  const Layout layout = frame.layout();
  out.varint(frame.sealed_bytes | (layout.symbol_bytes > kMaxSymbolBytes ? kCutWide : 0));
  if (layout.generations > 1) out.u8(symbol.generation);
  if (symbol.seed) {
    out.u8(*symbol.seed);
  } else {
    out.bytes({symbol.coefficients.data(), layout.symbols_in(symbol.generation)});
  }
}

void write_forward_header(Writer& out, const Forward& forward) {
  out.u8(kForward | flag(forward.parity, kParity));
  write_ms(out, forward.time_left);
  write_ms(out, forward.onward);
  out.u16(static_cast<uint16_t>(std::min<double>(forward.following.kbps(), UINT16_MAX)));
  out.u8(static_cast<uint8_t>(forward.seats.size()));
  out.bytes(forward.seats);
}

Bytes relayed_record(const Forward& order, RunTag distributor) {
  Bytes record;
  record.reserve(sizeof distributor + order.symbol_record.size());
  Writer out{record};
  out.u8(order.symbol_record.front() | kRelayed);
  out.u32(static_cast<uint32_t>(distributor));
  out.bytes(order.symbol_record.subspan(1));
  return record;
}

void write_ask(Writer& out, const Ask& ask) {
  out.u8(kAsk | flag(ask.last, kLast));
  write_stream(out, ask.stream);
  out.varint(ask.number);
  out.u8(static_cast<uint8_t>(ask.ranks.size()));
  out.bytes({ask.ranks.data(), ask.ranks.size()});
  if (!ask.ranks.empty()) out.u16(ask.came_by);
}

void write_mix(Writer& out, const Mix& mix) {
  out.u8(static_cast<uint8_t>(kMix | mix.parts.size()));
  out.u16(mix.seed);
  out.u16(mix.streams_hash);
  for (const Mix::Part& part : mix.parts) {
    out.u8(static_cast<uint8_t>(part.symbols << kSeatBits | part.seat));
    out.u8(part.number);
  }
  out.u16(static_cast<uint16_t>(mix.sum.size()));
  out.bytes(mix.sum);
}

std::optional<MediaRecord> read_media_record(Reader& in) {
  const uint8_t first = in.u8();
  if (first & kSymbol) return read_symbol(first, in);
  if ((first & ~kParity) == kForward) return read_forward(first, in);
  if ((first & ~kPartsMask) == kMix) return read_mix(first & kPartsMask, in);
  if ((first & ~kLast) == kAsk) return read_ask(first, in);
  return std::nullopt;
}

}  // namespace tidemesh
