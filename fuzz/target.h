#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/check.h"
#include "base/random.h"

// Each file in targets/ defines these two, and becomes a program with one of the files that call them.
namespace tidemesh::fuzz {

// Returns, unless it has found a fault.
void run(ByteView input);
// Inputs that make sense, to start from.
std::vector<Bytes> seeds();

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
inline Bytes as_bytes(std::string_view text) { return {text.begin(), text.end()}; }

// Up to 255 bytes, led by their count.
inline ByteView read_piece(Reader& in) {
  const size_t count = in.u8();
  return in.bytes(std::min(count, in.rest().size()));
}
inline void write_piece(Writer& out, ByteView piece) {
  out.u8(static_cast<uint8_t>(piece.size()));
  out.bytes(piece);
}

// A seed for a target that reads an action and then a piece, again and again.
struct Script {
  void add(uint8_t action, const Bytes& piece) {
    Writer out{bytes};
    out.u8(action);
    write_piece(out, piece);
  }

  Bytes bytes;
};

// Seeds for a target to which any bytes make sense.
inline std::vector<Bytes> noise(size_t count, size_t length) {
  Random random{length};
  std::vector<Bytes> inputs(count, Bytes(length));
  for (Bytes& input : inputs) {
    for (uint8_t& byte : input) byte = static_cast<uint8_t>(random.chance(0.5) ? random() : random.below(8));
  }
  return inputs;
}

}  // namespace tidemesh::fuzz
