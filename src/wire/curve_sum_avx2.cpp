// Only this file is compiled for these instructions.
#ifdef __AVX2__
#ifndef __clang__
#pragma GCC optimize("no-tree-reassoc", "no-tree-ter")  // or it spills a product's terms
#endif
#include <immintrin.h>

#include "wire/curve_lanes.h"

namespace tidemesh::curve25519 {
namespace {

using FourWords = uint64_t __attribute__((vector_size(32)));

// Four elements, in ten limbs of 26 and 25 bits in turn. A product's limbs are at most just over that.
struct Four {
  FourWords limb[10];
};
constexpr int bits_of(int limb) { return 26 - limb % 2; }
constexpr uint64_t mask_of(int limb) { return (uint64_t{1} << bits_of(limb)) - 1; }

[[gnu::always_inline]] inline FourWords times(FourWords a, FourWords b) {
  return FourWords(_mm256_mul_epu32(__m256i(a), __m256i(b)));
}

[[gnu::always_inline]] inline Four operator+(Four a, const Four& b) {
  TM_EACH(i, 10) a.limb[i] += b.limb[i];
  return a;
}

// Twice the modulus is added, so that no limb goes below zero.
[[gnu::always_inline]] inline Four operator-(Four a, const Four& b) {
  TM_EACH(i, 10) a.limb[i] += 2 * (mask_of(i) - (i == 0 ? 18 : 0)) - b.limb[i];
  return a;
}

[[gnu::always_inline]] inline void carry_from(FourWords* limb, int from) {
  const FourWords over = limb[from] >> bits_of(from);
  limb[from] &= mask_of(from);
  limb[(from + 1) % 10] += from < 9 ? over : over + (over << 1) + (over << 4);
}

// 19 times a limb of `b` must fit in 32 bits.
[[gnu::noinline]] Four operator*(const Four& a, const Four& b) {
  FourWords wrapped[10], column[10] = {};
  TM_EACH(j, 10) wrapped[j] = times(b.limb[j], FourWords{} + 19);
  TM_EACH(i, 10) {
    const FourWords once = a.limb[i], twice = once + once;
    TM_EACH(j, 10) {
      column[(i + j) % 10] += times(i & j & 1 ? twice : once, i + j < 10 ? b.limb[j] : wrapped[j]);
      asm("" : "+x"(column[(i + j) % 10]));  // or all hundred products are made first, and spilt
    }
  }
  TM_EACH(i, 6) {
    carry_from(column, i);
    carry_from(column, i + 4);
  }
  carry_from(column, 0);
  Four product;
  TM_EACH(i, 10) product.limb[i] = column[i];
  return product;
}

struct FourLanes {
  using Words = FourWords;
  static constexpr size_t kCount = 4;

  static Words places() { return Words{0, 1, 2, 3}; }
  [[gnu::always_inline]] static void gather(const Affine* const* points, Words* words) {
    TM_EACH(half, 2) {
      __m256i rows[4];
      TM_EACH(i, 4) rows[i] = _mm256_load_si256(reinterpret_cast<const __m256i*>(points[i]) + half);
      TM_EACH(odd, 2) {
        const auto pair = [odd](__m256i a, __m256i b) {
          return odd ? _mm256_unpackhi_epi64(a, b) : _mm256_unpacklo_epi64(a, b);
        };
        const __m256i upper = pair(rows[0], rows[1]), lower = pair(rows[2], rows[3]);
        words[4 * half + odd] = Words(_mm256_permute2x128_si256(upper, lower, 0x20));
        words[4 * half + odd + 2] = Words(_mm256_permute2x128_si256(upper, lower, 0x31));
      }
    }
  }
  [[gnu::always_inline]] static Four from_limbs(const std::array<Words, 5>& limbs) {
    Four split;
    TM_EACH(i, 10) split.limb[i] = i % 2 ? limbs[i / 2] >> bits_of(0) : limbs[i / 2] & mask_of(0);
    return carried(split);
  }
  [[gnu::always_inline]] static Four carried(const Four& a) {
    Four result;
    result.limb[0] = (a.limb[0] & mask_of(0)) + times(a.limb[9] >> bits_of(9), Words{} + 19);
    TM_EACH(i, 9) result.limb[i + 1] = (a.limb[i + 1] & mask_of(i + 1)) + (a.limb[i] >> bits_of(i));
    return result;
  }
  [[gnu::always_inline]] static Four settled(const Four& a) { return a; }
  [[gnu::always_inline]] static Four across(Four a, size_t apart) {
    for (Words& limb : a.limb) {
      limb = apart == 2 ? __builtin_shufflevector(limb, limb, 2, 3, 0, 1)
                        : __builtin_shufflevector(limb, limb, 1, 0, 3, 2);
    }
    return a;
  }
  [[gnu::always_inline]] static Element first(const Four& a) {
    Element value;
    TM_EACH(i, 5) value.limbs[i] = a.limb[2 * i][0] + (a.limb[2 * i + 1][0] << bits_of(0));
    return value;
  }
};

}  // namespace

Point sum_by_avx2(const Terms& terms) { return sum_in_lanes<FourLanes>(terms); }

}  // namespace tidemesh::curve25519
#endif
