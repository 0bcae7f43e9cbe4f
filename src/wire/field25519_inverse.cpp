#include <cstddef>

#include "wire/field25519.h"

// Division steps, after Bernstein and Yang, "Fast constant-time gcd computation and modular inversion", but
// stopping as soon as it is done. Each round takes 51 steps, which is one limb.
namespace tidemesh::field25519 {
namespace {

__extension__ using SignedWide = __int128;
using Signed = std::array<int64_t, 5>;  // only the last limb has a sign
constexpr int64_t kMask = kLimbMask;

constexpr uint64_t inverse_of_19() {
  uint64_t inverse = 19;
  for (int doubling = 0; doubling < 5; ++doubling) inverse *= 2 - 19 * inverse;
  return inverse;
}

// (a x + b y) / 2^51, either exactly or modulo 2^255 - 19.
template <bool kModular>
[[gnu::always_inline]] inline Signed combined(int64_t a, const Signed& x, int64_t b, const Signed& y) {
  SignedWide sum = SignedWide{a} * x[0] + SignedWide{b} * y[0];
  const auto moduli =
      kModular ? static_cast<int64_t>(static_cast<uint64_t>(sum) * inverse_of_19() & kLimbMask) : 0;
  sum -= 19 * moduli;
  Signed result;
#pragma GCC unroll 4
  for (size_t at = 1; at < 5; ++at) {
    sum = (sum >> 51) + SignedWide{a} * x[at] + SignedWide{b} * y[at];
    result[at - 1] = static_cast<int64_t>(sum) & kMask;
  }
  result[4] = static_cast<int64_t>(sum >> 51) + moduli;
  return result;
}

}  // namespace

Element inverse(const Element& value) {
  // Throughout, f = d value and g = e value, and f is odd.
  Signed f{kMask - 18, kMask, kMask, kMask, kMask}, g, d{}, e{1};
  const Element reduced = decode(encode(value));
  for (size_t at = 0; at < 5; ++at) g[at] = static_cast<int64_t>(reduced.limbs[at]);

  for (int64_t delta = 1; (g[0] | g[1] | g[2] | g[3] | g[4]) != 0;) {
    int64_t low_f = f[0], low_g = g[0], ff = 1, fg = 0, gf = 0, gg = 1;
    for (uint64_t end = uint64_t{1} << 51;;) {
      const int zeros = __builtin_ctzll(static_cast<uint64_t>(low_g) | end);
      low_g >>= zeros, end >>= zeros, ff <<= zeros, fg <<= zeros, delta += zeros;
      if (end == 1) break;
      // With masks, since a branch here would be guessed wrongly half of the time.
      const int64_t swap = -delta >> 63;
      const auto step = [swap](int64_t& of_f, int64_t& of_g) {
        const int64_t next = of_g + ((of_f ^ swap) - swap);
        of_f ^= (of_f ^ of_g) & swap;
        of_g = next;
      };
      step(low_f, low_g), step(ff, gf), step(fg, gg);
      delta = (delta ^ swap) - swap;
    }
    const Signed next_f = combined<false>(ff, f, fg, g), next_d = combined<true>(ff, d, fg, e);
    g = combined<false>(gf, f, gg, g), e = combined<true>(gf, d, gg, e);
    f = next_f, d = next_d;
  }
  // Now f is 1 or -1, and d has grown by at most one modulus in each of at most 15 rounds.
  const auto limb = [&](size_t at) {
    return Wide{static_cast<uint64_t>(32 * (kMask - (at == 0 ? 18 : 0)) + (f[4] < 0 ? -d[at] : d[at]))};
  };
  return carry(limb(0), limb(1), limb(2), limb(3), limb(4));
}

}  // namespace tidemesh::field25519
