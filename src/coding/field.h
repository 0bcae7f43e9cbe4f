#pragma once

#include <array>

#include "base/bytes.h"

// Arithmetic in GF(256) modulo x^8 + x^4 + x^3 + x^2 + 1, at any length. All use of ISA-L is behind this
// file.
namespace tidemesh::field {

uint8_t multiply(uint8_t a, uint8_t b);
uint8_t inverse(uint8_t a);  // `a` is not zero

// sum += weight * term. They are equally long and do not overlap.
void add_multiple(MutableBytes sum, uint8_t weight, ByteView term);

// A weighted sum of equally long vectors, worked out in one pass. One term of weight 1 is a plain copy.
class Sum {
 public:
  static constexpr size_t kMaxTerms = 32;

  // `term` must stay in place until write().
  void add(uint8_t weight, ByteView term);
  // `out` is as long as the terms and overlaps none of them.
  void write(MutableBytes out);

 private:
  size_t count_ = 0;
  std::array<uint8_t, kMaxTerms> weights_;
  std::array<uint8_t*, kMaxTerms> terms_;
};

}  // namespace tidemesh::field
