#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

// Arithmetic modulo 2^255 - 19, in five limbs of 51 bits, as in Bernstein and others, "High-speed
// high-security signatures". It is for public values only: nothing here hides its timing.
namespace tidemesh::field25519 {

using Encoding = std::array<uint8_t, 32>;
__extension__ using Wide = unsigned __int128;
inline constexpr uint64_t kLimbMask = (uint64_t{1} << 51) - 1;
constexpr uint64_t modulus_limb(int limb) { return kLimbMask - (limb == 0 ? 18 : 0); }

// A product has limbs below 2^52. Sums and differences do not carry, and a factor's may be up to 2^54.
struct Element {
  std::array<uint64_t, 5> limbs{};
};
inline constexpr Element kZero{};
inline constexpr Element kOne{{1}};

inline Element operator+(const Element& left, const Element& right) {
  const auto &a = left.limbs, &b = right.limbs;
  return {{a[0] + b[0], a[1] + b[1], a[2] + b[2], a[3] + b[3], a[4] + b[4]}};
}

// `right` is a product, or as small. Twice the modulus is added, so that no limb goes below zero.
inline Element operator-(const Element& left, const Element& right) {
  constexpr uint64_t kTwice = 2 * kLimbMask;
  const auto &a = left.limbs, &b = right.limbs;
  return {{a[0] + (kTwice - 36) - b[0], a[1] + kTwice - b[1], a[2] + kTwice - b[2], a[3] + kTwice - b[3],
           a[4] + kTwice - b[4]}};
}

// Leaves every limb less than 2^13 over its 51 bits.
[[gnu::always_inline]] inline Element carry(Wide r0, Wide r1, Wide r2, Wide r3, Wide r4) {
  const auto low = [](Wide sum) { return static_cast<uint64_t>(sum) & kLimbMask; };
  const auto high = [](Wide sum) { return static_cast<uint64_t>(sum >> 51); };
  r1 += high(r0);
  r2 += high(r1);
  r3 += high(r2);
  r4 += high(r3);
  const uint64_t first = low(r0) + 19 * high(r4);
  return {{first & kLimbMask, low(r1) + (first >> 51), low(r2), low(r3), low(r4)}};
}

[[gnu::always_inline]] inline Element operator*(const Element& left, const Element& right) {
  const auto [a0, a1, a2, a3, a4] = left.limbs;
  const auto [b0, b1, b2, b3, b4] = right.limbs;
  const uint64_t c1 = 19 * b1, c2 = 19 * b2, c3 = 19 * b3, c4 = 19 * b4;
  return carry(Wide{a0} * b0 + Wide{a1} * c4 + Wide{a2} * c3 + Wide{a3} * c2 + Wide{a4} * c1,
               Wide{a0} * b1 + Wide{a1} * b0 + Wide{a2} * c4 + Wide{a3} * c3 + Wide{a4} * c2,
               Wide{a0} * b2 + Wide{a1} * b1 + Wide{a2} * b0 + Wide{a3} * c4 + Wide{a4} * c3,
               Wide{a0} * b3 + Wide{a1} * b2 + Wide{a2} * b1 + Wide{a3} * b0 + Wide{a4} * c4,
               Wide{a0} * b4 + Wide{a1} * b3 + Wide{a2} * b2 + Wide{a3} * b1 + Wide{a4} * b0);
}

// Zero for zero.
Element inverse(const Element& value);
// Of a value that has one.
Element square_root(const Element& value);

inline void read_words(const Encoding& bytes, uint64_t* words) {
  static_assert(std::endian::native == std::endian::little);
  std::memcpy(words, bytes.data(), bytes.size());
}

// Of four words, or four vectors of them.
template <typename Word>
[[gnu::always_inline]] inline std::array<Word, 5> limbs_of(const Word* words) {
  return {words[0] & kLimbMask, (words[0] >> 51 | words[1] << 13) & kLimbMask,
          (words[1] >> 38 | words[2] << 26) & kLimbMask, (words[2] >> 25 | words[3] << 39) & kLimbMask,
          words[3] >> 12 & kLimbMask};
}

// Low byte first. The top bit is ignored, and is written as zero.
Element decode(const Encoding& bytes);
Encoding encode(const Element& value);
inline bool is_odd(const Element& value) { return encode(value)[0] & 1; }

}  // namespace tidemesh::field25519
