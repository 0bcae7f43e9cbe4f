#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <variant>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/rate.h"
#include "base/time.h"
#include "coding/generation.h"

// The records of a flow, as journal/node-rules.md lays them out.
//
// A flow is one gateway's symbols of several streams, packed end to end into numbered bundles of one datagram
// each. It runs down a steady tree, and each link of that repairs its own losses.
namespace tidemesh::flow {

// It wraps round.
using Number = uint16_t;
// How far `a` is ahead of `b`; negative if it is behind.
constexpr int ahead(Number a, Number b) { return static_cast<int16_t>(a - b); }

// The most viewers that one relay serves in a flow.
inline constexpr size_t kMostSeats = 16;
// A bundle's body is the end of one symbol record, whole ones, and the start of another. It begins with the
// lengths of the first two parts. Only a full one has the third. It is longer than any symbol record, and
// with up to eight seats it fits a wide datagram.
inline constexpr size_t kFullBodyBytes = 1400;
inline constexpr size_t kBodyHeaderBytes = 2 * sizeof(uint16_t);

// The most symbols of a frame that goes by a flow. A larger one fills its datagrams anyway, and would hold a
// steady relay's uplink for too long.
inline constexpr size_t kMostSymbols = 4;

// When the frames in a bundle can last be played, from the moment that it was handed in to be sent.
struct Dues {
  Duration first{};
  Duration last{};
};

struct Bundle {
  static constexpr int kAwaitedSpan = 32;

  RunTag gateway{};  // for whom a relay is passing it on; zero if it comes from the gateway itself
  Number number = 0;
  bool late = false;  // it was repaired, here or upstream
  uint32_t awaited =
      0;  // from a relay. Bit i: I still lack the bundle i + 1 before this, and am seeing to it
  Dues dues;
  Rate following;  // by the typical camera in it
  ByteView seats;  // from the gateway: pass it on to these seats of my roster
  ByteView body;
};

// The weighted sum of some of the latest bundles' bodies. It makes up for the loss of any one of them.
struct Combination {
  static constexpr int kSpan = 16;
  static constexpr uint8_t kFirstSeed = kMaxGenerationSymbols;

  RunTag gateway{};  // as in Bundle
  Number newest = 0;
  uint16_t parts = 0;  // bit i: it holds the bundle i before the newest
  uint8_t seed = kFirstSeed;
  ByteView sum;
};

// Viewer to its parent in the tree: send these again.
struct Nack {
  static constexpr size_t kMostNumbers = 16;

  RunTag gateway{};  // zero if that is the parent itself
  boost::container::static_vector<Number, kMostNumbers> numbers;
};

using Record = std::variant<Bundle, Combination, Nack>;

constexpr bool is_record(uint8_t first) { return first >= 0x42 && first <= 0x47; }

Bytes write(const Bundle& bundle);
Bytes write(const Combination& combination);
Bytes write(const Nack& nack);
// For a record whose first byte is_record(). The result points into the reader's bytes.
std::optional<Record> read(Reader& in);

}  // namespace tidemesh::flow
