#include "wire/field25519.h"

#include <string_view>

namespace tidemesh::field25519 {
namespace {

// To the power whose binary digits are 250 ones and then those of `tail`.
Element power(const Element& value, std::string_view tail) {
  Element ten_ones = value;
  for (int digits = 1; digits < 10; ++digits) ten_ones = ten_ones * ten_ones * value;
  Element result = ten_ones;
  for (int digits = 11; digits <= 250; ++digits)
    result = digits % 10 ? result * result : result * result * ten_ones;
  for (const char digit : tail) result = digit == '0' ? result * result : result * result * value;
  return result;
}

}  // namespace

// RFC 8032, section 5.1.1: the powers are (p + 3) / 8 and (p - 1) / 4.
Element square_root(const Element& value) {
  const Element root = power(value, "10");
  return encode(root * root) == encode(value) ? root : root * power({{2}}, "011");
}

Element decode(const Encoding& bytes) {
  uint64_t words[4];
  read_words(bytes, words);
  return {limbs_of(words)};
}

Encoding encode(const Element& value) {
  const auto [a0, a1, a2, a3, a4] = value.limbs;
  std::array<uint64_t, 5> limbs = carry(a0, a1, a2, a3, a4).limbs;
  // It is now below twice the modulus, and reaches the modulus just if adding 19 would carry out of the top.
  uint64_t over = 19;
  for (const uint64_t limb : limbs) over = (limb + over) >> 51;
  uint64_t carried = 19 * over;
  for (uint64_t& limb : limbs) {
    limb += carried;
    carried = limb >> 51;
    limb &= kLimbMask;
  }

  const std::array<uint64_t, 4> words{limbs[0] | limbs[1] << 51, limbs[1] >> 13 | limbs[2] << 38,
                                      limbs[2] >> 26 | limbs[3] << 25, limbs[3] >> 39 | limbs[4] << 12};
  Encoding bytes;
  for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<uint8_t>(words[at / 8] >> at % 8 * 8);
  return bytes;
}

}  // namespace tidemesh::field25519
