// Only this file is compiled for these instructions.
#ifdef __AVX512IFMA__
#include <immintrin.h>

#include "wire/curve_lanes.h"

namespace tidemesh::curve25519 {
namespace {

using field25519::kLimbMask;
using EightWords = uint64_t __attribute__((vector_size(64)));

// Eight elements, in five limbs of 51 bits. A product's limbs are below 2^60, and a factor's below 2^52.
struct Eight {
  std::array<EightWords, 5> limb;
};

[[gnu::always_inline]] inline EightWords add_low(EightWords to, EightWords a, EightWords b) {
  return EightWords(_mm512_madd52lo_epu64(__m512i(to), __m512i(a), __m512i(b)));
}
[[gnu::always_inline]] inline EightWords add_high(EightWords to, EightWords a, EightWords b) {
  return EightWords(_mm512_madd52hi_epu64(__m512i(to), __m512i(a), __m512i(b)));
}
// Places from 8 up are those of `b`.
[[gnu::always_inline]] inline EightWords pick(EightWords a, EightWords b, EightWords places) {
  return EightWords(_mm512_permutex2var_epi64(__m512i(a), __m512i(places), __m512i(b)));
}

[[gnu::always_inline]] inline Eight operator+(Eight a, const Eight& b) {
  TM_EACH(i, 5) a.limb[i] += b.limb[i];
  return a;
}

// 1,024 times the modulus is added, so that no limb goes below zero.
[[gnu::always_inline]] inline Eight operator-(Eight a, const Eight& b) {
  TM_EACH(i, 5) a.limb[i] += (field25519::modulus_limb(i) << 10) - b.limb[i];
  return a;
}

[[gnu::always_inline]] inline Eight operator*(const Eight& a, const Eight& b) {
  EightWords column[10];
  TM_EACH(k, 10) {
    EightWords high{};  // its bits begin at 52, so it counts twice in the next limb
    TM_EACH(i, 5) {
      if (i < k && k - i <= 5) high = add_high(high, a.limb[i], b.limb[k - 1 - i]);
    }
    column[k] = high + high;
    TM_EACH(i, 5) {
      if (i <= k && k - i < 5) column[k] = add_low(column[k], a.limb[i], b.limb[k - i]);
    }
  }
  Eight product;
  TM_EACH(i, 5) {
    const EightWords over = column[i + 5];
    product.limb[i] = column[i] + over + (over + over) + (over << 4);
  }
  return product;
}

struct EightLanes {
  using Words = EightWords;
  static constexpr size_t kCount = 8;

  static Words places() { return Words{0, 1, 2, 3, 4, 5, 6, 7}; }
  [[gnu::always_inline]] static void gather(const Affine* const* points, Words* words) {
    TM_EACH(i, 8) words[i] = Words(_mm512_load_si512(points[i]));
    TM_EACH(level, 3) {
      const uint64_t step = 1 << level;
      const Words lower = (places() & ~step) + ((places() & step) << (3 - level));
      TM_EACH(i, 8) {
        if (i & step) continue;
        const Words a = words[i], b = words[i | step];
        words[i] = pick(a, b, lower);
        words[i | step] = pick(a, b, lower + step);
      }
    }
  }
  [[gnu::always_inline]] static Eight from_limbs(const std::array<Words, 5>& limbs) { return {limbs}; }
  [[gnu::always_inline]] static Eight carried(const Eight& a) {
    Eight result;
    result.limb[0] = add_low(a.limb[0] & kLimbMask, a.limb[4] >> 51, Words{} + 19);
    TM_EACH(i, 4) result.limb[i + 1] = (a.limb[i + 1] & kLimbMask) + (a.limb[i] >> 51);
    return result;
  }
  [[gnu::always_inline]] static Eight settled(const Eight& a) { return carried(a); }
  [[gnu::always_inline]] static Eight across(Eight a, size_t apart) {
    TM_EACH(i, 5) a.limb[i] = pick(a.limb[i], a.limb[i], places() ^ apart);
    return a;
  }
  [[gnu::always_inline]] static Element first(const Eight& a) {
    const Eight small = carried(a);
    Element value;
    TM_EACH(i, 5) value.limbs[i] = small.limb[i][0];
    return value;
  }
};

}  // namespace

Point sum_by_ifma(const Terms& terms) { return sum_in_lanes<EightLanes>(terms); }

}  // namespace tidemesh::curve25519
#endif
