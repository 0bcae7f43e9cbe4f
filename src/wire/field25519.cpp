#include "wire/field25519.h"

#include <cstddef>

namespace tidemesh::field25519 {
namespace {

// Raises it to the power 2^times.
Element squared(Element value, int times) {
  while (times-- > 0) {
    const auto [a0, a1, a2, a3, a4] = value.limbs;
    const uint64_t d0 = 2 * a0, d1 = 2 * a1, d2 = 2 * a2, d3 = 2 * a3, c3 = 19 * a3, c4 = 19 * a4;
    value =
        carry(Wide{a0} * a0 + Wide{d1} * c4 + Wide{d2} * c3, Wide{d0} * a1 + Wide{d2} * c4 + Wide{a3} * c3,
              Wide{d0} * a2 + Wide{a1} * a1 + Wide{d3} * c4, Wide{d0} * a3 + Wide{d1} * a2 + Wide{a4} * c4,
              Wide{d0} * a4 + Wide{d1} * a3 + Wide{a2} * a2);
  }
  return value;
}

[[gnu::noinline]] Element product(const Element& a, const Element& b) { return a * b; }

// Raises it to the power 2^250 - 1. Each `onesN` has N ones in its exponent.
Element power_of_250_ones(const Element& value) {
  const auto join = [](const Element& high, int bits, const Element& low) {
    return product(squared(high, bits), low);
  };
  const Element ones2 = join(value, 1, value);
  const Element ones5 = join(join(ones2, 2, ones2), 1, value);
  const Element ones10 = join(ones5, 5, ones5);
  const Element ones20 = join(ones10, 10, ones10);
  const Element ones50 = join(join(ones20, 20, ones20), 10, ones10);
  const Element ones100 = join(ones50, 50, ones50);
  return join(join(ones100, 100, ones100), 50, ones50);
}

}  // namespace

// To the power p - 2, which is 250 ones and then 01011.
Element inverse(const Element& value) {
  const Element eleventh = product(squared(product(squared(value, 2), value), 1), value);
  return product(squared(power_of_250_ones(value), 5), eleventh);
}

// RFC 8032, section 5.1.1: the power (p + 3) / 8 is a root either of the value or of its negative.
Element square_root(const Element& value) {
  const Element root = squared(product(squared(power_of_250_ones(value), 1), value), 1);
  if (encode(squared(root, 1)) == encode(value)) return root;
  // Two to the power (p - 1) / 4, which is 250 ones and then 011, is a root of -1.
  return product(root, product(squared(power_of_250_ones({{2}}), 3), {{8}}));
}

Element decode(const Encoding& bytes) {
  Element value;
  for (size_t bit = 0; bit < 255; ++bit) {
    value.limbs[bit / 51] |= static_cast<uint64_t>(bytes[bit / 8] >> bit % 8 & 1) << bit % 51;
  }
  return value;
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
