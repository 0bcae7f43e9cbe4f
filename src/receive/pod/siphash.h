#pragma once

#include <array>

#include "base/bytes.h"

namespace tidemesh::pod {

// SipHash-2-4 of the eight bytes of `first` and then `rest`. It is libsodium's crypto_shorthash, which a page
// does not have. A browser's own MACs answer only later, and a guest checks 500 copies a second.
inline uint64_t siphash(const std::array<uint8_t, 16>& key, uint64_t first, ByteView rest) {
  Reader halves{key};
  const uint64_t k0 = halves.u64(), k1 = halves.u64();
  uint64_t a = k0 ^ 0x736f6d6570736575, b = k1 ^ 0x646f72616e646f6d;
  uint64_t c = k0 ^ 0x6c7967656e657261, d = k1 ^ 0x7465646279746573;
  const auto stir = [&](int rounds) {
    for (; rounds > 0; --rounds) {
      a += b, c += d;
      b = std::rotl(b, 13) ^ a, d = std::rotl(d, 16) ^ c;
      a = std::rotl(a, 32) + d, c += b;
      b = std::rotl(b, 17) ^ c, d = std::rotl(d, 21) ^ a;
      c = std::rotl(c, 32);
    }
  };
  const auto absorb = [&](uint64_t word) {
    d ^= word;
    stir(2);
    a ^= word;
  };
  absorb(first);
  Reader in{rest};
  while (in.rest().size() >= sizeof(uint64_t)) absorb(in.u64());
  uint64_t last = uint64_t{sizeof first + rest.size()} << 56;
  for (int shift = 0; !in.empty(); shift += 8) last |= uint64_t{in.u8()} << shift;
  absorb(last);
  c ^= 0xff;
  stir(4);
  return a ^ b ^ c ^ d;
}

}  // namespace tidemesh::pod
