#include "wire/field25519.h"

#include <string_view>

// GMP does the two rare and long jobs. It inverts in half the time that raising to a power takes. A build
// that is one static file goes without it, since its licence would oblige us to supply the means to link that
// file anew.
#if __has_include(<gmpxx.h>)
#include <gmpxx.h>

namespace tidemesh::field25519 {
namespace {

const mpz_class& modulus() {
  static const mpz_class p = (mpz_class{1} << 255) - 19;
  return p;
}

// Words and their bytes are both taken lowest first.
mpz_class number_of(const Element& value) {
  mpz_class number;
  mpz_import(number.get_mpz_t(), 4, -1, 8, -1, 0, encode(value).data());
  return number;
}

// Of a number below the modulus.
Element element_of(const mpz_class& number) {
  alignas(8) Encoding bytes{};
  mpz_export(bytes.data(), nullptr, -1, 8, -1, 0, number.get_mpz_t());
  return decode(bytes);
}

Element power(const Element& value, const mpz_class& exponent) {
  mpz_class number = number_of(value);
  mpz_powm(number.get_mpz_t(), number.get_mpz_t(), exponent.get_mpz_t(), modulus().get_mpz_t());
  return element_of(number);
}

}  // namespace

Element inverse(const Element& value) {
  mpz_class number = number_of(value);
  return mpz_invert(number.get_mpz_t(), number.get_mpz_t(), modulus().get_mpz_t()) ? element_of(number)
                                                                                   : kZero;
}

// RFC 8032, section 5.1.1.
Element square_root(const Element& value) {
  const Element root = power(value, (modulus() + 3) / 8);
  return encode(root * root) == encode(value) ? root : root * power({{2}}, (modulus() - 1) / 4);
}

}  // namespace tidemesh::field25519

#else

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

Element inverse(const Element& value) { return power(value, "01011"); }  // p - 2

// RFC 8032, section 5.1.1: the powers are (p + 3) / 8 and (p - 1) / 4.
Element square_root(const Element& value) {
  const Element root = power(value, "10");
  return encode(root * root) == encode(value) ? root : root * power({{2}}, "011");
}

}  // namespace tidemesh::field25519

#endif

namespace tidemesh::field25519 {

Element decode(const Encoding& bytes) {
  std::array<uint64_t, 4> words{};
  for (size_t at = 0; at < bytes.size(); ++at) words[at / 8] |= uint64_t{bytes[at]} << at % 8 * 8;
  Element value{{words[0], words[0] >> 51 | words[1] << 13, words[1] >> 38 | words[2] << 26,
                 words[2] >> 25 | words[3] << 39, words[3] >> 12}};
  for (uint64_t& limb : value.limbs) limb &= kLimbMask;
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
