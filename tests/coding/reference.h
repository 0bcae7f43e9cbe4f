#pragma once

#include <algorithm>
#include <vector>

#include "coding/generation.h"

// GF(256) as in a textbook, a bit at a time, sharing nothing with the code under test.
namespace tidemesh::reference {

inline uint8_t multiply(uint8_t a, uint8_t b) {
  unsigned product = 0;
  for (unsigned shifted = a; b != 0; b >>= 1) {
    if (b & 1) product ^= shifted;
    shifted <<= 1;
    if (shifted & 0x100) shifted ^= 0x11d;
  }
  return static_cast<uint8_t>(product);
}

// The combination of the symbols that lie end to end in `data`.
inline Bytes combine(const Coefficients& coefficients, ByteView data, size_t symbol_bytes) {
  Bytes sum(symbol_bytes);
  for (size_t i = 0; i < data.size(); ++i) {
    sum[i % symbol_bytes] ^= multiply(coefficients[i / symbol_bytes], data[i]);
  }
  return sum;
}

// Elimination by cross-multiplying, which needs no inverses.
inline size_t rank(std::vector<Coefficients> rows) {
  size_t found = 0;
  for (size_t column = 0; column < kMaxGenerationSymbols; ++column) {
    const auto pivot = std::ranges::find_if(rows, [&](const Coefficients& row) { return row[column] != 0; });
    if (pivot == rows.end()) continue;
    const Coefficients lead = *pivot;
    rows.erase(pivot);
    ++found;
    for (Coefficients& row : rows) {
      const uint8_t weight = row[column];
      for (size_t i = 0; i < row.size(); ++i)
        row[i] = multiply(row[i], lead[column]) ^ multiply(lead[i], weight);
    }
  }
  return found;
}

}  // namespace tidemesh::reference
