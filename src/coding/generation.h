#pragma once

#include <array>

#include "base/bytes.h"
#include "base/random.h"

namespace tidemesh {

inline constexpr size_t kMaxSymbolBytes = 1296;
inline constexpr size_t kMaxGenerationSymbols = 32;

// How a frame is cut: into as few equal symbols as will do, the last padded with zeros, and those into
// as few generations as will do, as evenly as possible. It follows from the frame's size alone.
struct Layout {
  explicit Layout(size_t frame_bytes);

  size_t symbols_in(size_t generation) const;
  size_t first_symbol_of(size_t generation) const;

  size_t symbol_bytes;
  size_t symbols;
  size_t generations;
};

// The weights of a generation's symbols in one combination. Those past its size are zero.
using Coefficients = std::array<uint8_t, kMaxGenerationSymbols>;

// Coefficients named by a small number, to save header. A seed below `size` is that symbol itself, and
// any other gives pseudo-random weights, none of them zero.
Coefficients coefficients_from_seed(uint16_t seed, size_t size);

// Encoder, recoder and progressive decoder in one: the span of the combinations absorbed so far.
class Generation {
 public:
  Generation(size_t size, size_t symbol_bytes);
  // A complete one, from up to size * symbol_bytes of data.
  Generation(size_t size, size_t symbol_bytes, ByteView data);

  // Returns whether it raised the rank. `payload` is symbol_bytes long.
  bool absorb(const Coefficients& coefficients, ByteView payload);

  size_t size() const;
  size_t rank() const;
  bool complete() const;

  // Only when complete: the symbols end to end, and any chosen combination of them.
  ByteView data() const;
  void encode(const Coefficients& coefficients, MutableBytes out) const;
  // At any rank above zero: a random combination of what is held, never the zero one.
  Coefficients recode(Random& random, MutableBytes out) const;
};

}  // namespace tidemesh
