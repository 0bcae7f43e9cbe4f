#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <variant>

#include "base/ids.h"
#include "base/time.h"
#include "coding/generation.h"
#include "receive/limits.h"
#include "wire/frame_seal.h"

// The media records, as docs/protocol.md lays them out.
namespace tidemesh {

inline constexpr size_t kMaxGenerations =
    kMaxSealedFrameBytes / (kMaxSymbolBytes * kMaxGenerationSymbols) + 1;

// A large frame's symbols keep coming for a while. Only a pause in them means a loss.
inline constexpr size_t kLargeFrameSymbols = 4;

// What a symbol takes of a line beyond its payload: its own header, and its datagram's.
inline constexpr size_t kSymbolOverheadBytes = 70;

// When a frame was sent, on its source's clock, to half a millisecond and modulo half a minute. It is
// enough to schedule by; the exact time is inside the seal.
class Stamp {
 public:
  Stamp() = default;
  explicit Stamp(uint16_t bits) : bits_(bits) {}
  static Stamp of(Instant time) {
    return Stamp{static_cast<uint16_t>(time.time_since_epoch().count() >> kShift)};
  }

  // The time with this stamp that is nearest to `about`.
  Instant near(Instant about) const {
    return about + Duration{int64_t{static_cast<int16_t>(bits_ - of(about).bits_)} * (1 << kShift)};
  }
  bool is_before(Stamp other) const { return static_cast<int16_t>(bits_ - other.bits_) < 0; }
  uint16_t bits() const { return bits_; }
  bool operator==(const Stamp&) const = default;

 private:
  static constexpr int kShift = 9;
  uint16_t bits_ = 0;
};

// What every symbol says of its frame.
struct FrameHeader {
  StreamId stream{};
  FrameNumber number = 0;
  uint32_t sealed_bytes = 0;
  Stamp stamp;
  bool key = false;
  uint8_t layer = 0;
  Cut cut = Cut::wide;

  Layout layout() const { return Layout{sealed_bytes, cut}; }
  // Two cuts that come to the same layout are not told apart, here or on the wire.
  bool operator==(const FrameHeader& other) const {
    return stream == other.stream && number == other.number && sealed_bytes == other.sealed_bytes &&
           stamp == other.stamp && key == other.key && layer == other.layer &&
           (cut == other.cut || layout().symbols == other.layout().symbols);
  }
};

// The only one that this frame may travel under.
inline FrameHeader header_of(StreamId stream, FrameNumber number, const PlainFrame& frame,
                             size_t sealed_bytes) {
  return {stream,
          number,
          static_cast<uint32_t>(sealed_bytes),
          Stamp::of(as_carried(frame.sent_at)),
          frame.info.key,
          frame.info.layer,
          frame.narrow ? Cut::narrow : Cut::wide};
}

// One combination of one generation.
struct Symbol {
  FrameHeader frame;
  uint8_t generation = 0;
  bool asked_for = false;       // here or upstream, so that its lateness says nothing about the path
  std::optional<uint8_t> seed;  // if it names the coefficients
  Coefficients coefficients{};
  ByteView payload;
  RunTag distributor{};  // for whom a relay is passing it on; zero if it comes from the distributor itself
};

// Distributor to relay: keep the symbol that follows, and pass it to these seats of my roster.
struct Forward {
  Duration time_left{};  // until its frame's deadline
  Duration onward{};     // what the neediest of those still needs once it has it
  bool parity = false;
  ByteView seats;
  Rate following;  // by its camera; zero for speech and thumbnails
  Symbol symbol;
  ByteView symbol_record;  // the same, as it was written
};

// A request for repair by rank: any fresh combinations will do.
struct Ask {
  StreamId stream{};
  FrameNumber number = 0;
  bool last = false;  // there will be no time to ask again

  boost::container::static_vector<uint8_t, kMaxGenerations> ranks;  // none: nothing of the frame has come
  uint16_t came_by = 0;  // the bit_of() each member whose datagrams brought something of it

  static uint16_t bit_of(RunTag member) {
    return static_cast<uint16_t>(1 << static_cast<uint32_t>(member) % 16);
  }
  size_t rank_of(size_t generation) const { return generation < ranks.size() ? ranks[generation] : 0; }
};

// Larger frames are rare, and parity of their own is cheap.
inline constexpr size_t kMaxMixedSymbols = kLargeFrameSymbols - 1;
inline constexpr size_t kMaxMixParts = 30;

// Guardian to ward: a combination of every symbol of several frames. See mix.h.
struct Mix {
  struct Part {
    uint8_t seat;  // of its stream
    uint8_t symbols;
    uint8_t number;  // its low byte
  };
  uint16_t seed = 0;
  uint16_t streams_hash = 0;  // of the streams that its sender had in those seats
  boost::container::static_vector<Part, kMaxMixParts> parts;
  ByteView sum;
};

using MediaRecord = std::variant<Symbol, Forward, Ask, Mix>;

// Writes all but the payload, which the caller appends.
void write_symbol_header(Writer& out, const Symbol& symbol);
// Writes all but the symbol, whose record the caller appends.
void write_forward_header(Writer& out, const Forward& forward);
// The symbol of an order, as a relay passes it on.
Bytes relayed_record(const Forward& order, RunTag distributor);
void write_ask(Writer& out, const Ask& ask);
void write_mix(Writer& out, const Mix& mix);

// For a record whose first byte is kFirstRelayRecord or more. The result points into the reader's bytes.
std::optional<MediaRecord> read_media_record(Reader& in);

}  // namespace tidemesh
