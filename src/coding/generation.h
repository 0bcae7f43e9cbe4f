#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/random.h"

namespace tidemesh {

// What fits beside its headers in a datagram that every path carries.
inline constexpr size_t kMaxSymbolBytes = 1136;
// And beside its usual headers in a wide one. Room for the longest would take 2% more datagrams.
inline constexpr size_t kWideSymbolBytes = 1380;
inline constexpr size_t kMaxGenerationSymbols = 32;

enum class Cut : uint8_t {
  narrow,  // for browsers' packets, and for thin uplinks
  wide,    // into fewer symbols, which a narrow link has to split
};

// How a frame is cut: into as few equal symbols as will do, the last padded with zeros, and those into
// as few generations as will do, as evenly as possible. It follows from the frame's size and its cut.
struct Layout {
  explicit Layout(size_t frame_bytes, Cut cut = Cut::narrow);

  size_t symbols_in(size_t generation) const;
  size_t first_symbol_of(size_t generation) const;

  size_t symbol_bytes;
  size_t symbols;
  size_t generations;
};

// The weights of a generation's symbols in one combination. Those past its size are zero.
using Coefficients = std::array<uint8_t, kMaxGenerationSymbols>;

// Coefficients named by a small number, to save header. A seed below `size` is that symbol itself, and
// any other gives weights none of which is zero. Any `size` different seeds below 256 are certain to
// decode; the weights of higher ones are pseudo-random, and fall short about once in 256 tries.
Coefficients coefficients_from_seed(uint16_t seed, size_t size);

// Encoder, recoder and progressive decoder in one: the span of the combinations absorbed so far.
class Generation {
 public:
  Generation(size_t size, size_t symbol_bytes);
  // A complete one, from up to size * symbol_bytes of data.
  Generation(size_t size, size_t symbol_bytes, ByteView data);

  // Returns whether it raised the rank. `payload` is symbol_bytes long.
  bool absorb(const Coefficients& coefficients, ByteView payload);

  // A hint. Only a small one's are worth it.
  void prefetch_rows() const {
    if (size_ <= 2) prefetch(rows_.data(), rows_.size());
  }

  size_t size() const { return size_; }
  size_t rank() const { return static_cast<size_t>(std::popcount(pivots_)); }
  bool complete() const { return rank() == size_; }

  // Only when complete: the symbols end to end, and any chosen combination of them.
  ByteView data() const;
  void encode(const Coefficients& coefficients, MutableBytes out) const;
  // At any rank above zero: a random combination of what is held, never the zero one.
  Coefficients recode(Random& random, MutableBytes out) const;

  // The combination held, if any, that has weight 1 for symbol `pivot`, and 0 for the pivots of the others.
  struct Row {
    ByteView weights;
    ByteView payload;

    bool is_one_symbol() const { return std::ranges::count(weights, 0) + 1 == std::ssize(weights); }
  };
  std::optional<Row> row(size_t pivot) const {
    return holds(pivot) ? std::optional{Row{weights_of(pivot), payload_of(pivot)}} : std::nullopt;
  }

 private:
  // Row i, if held, has weight 1 in column i and 0 in the column of every other row that is held.
  // So nothing is left to solve when the last row comes, and the payloads then lie in order.
  bool holds(size_t row) const { return pivots_ >> row & 1; }
  MutableBytes payload_of(size_t row);
  ByteView payload_of(size_t row) const;
  MutableBytes weights_of(size_t row);
  ByteView weights_of(size_t row) const;
  void clear_column(size_t pivot);

  size_t size_;
  size_t symbol_bytes_;
  uint32_t pivots_ = 0;  // bit i: row i is held
  Bytes rows_;           // every payload, then every row's weights
};

}  // namespace tidemesh
