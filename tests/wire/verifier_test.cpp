#include "wire/verifier.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <boost/multiprecision/cpp_int.hpp>

#include "wire/field25519.h"

namespace tidemesh {
namespace {

using boost::multiprecision::cpp_int;
using field25519::Element;

template <typename Array>
Array noise(Random& random, Array bytes = {}) {
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
  return bytes;
}

template <typename Array>
Array from_hex(std::string_view hex) {
  Array bytes{};
  sodium_hex2bin(bytes.data(), bytes.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr);
  return bytes;
}

const cpp_int kModulus = (cpp_int{1} << 255) - 19;

cpp_int value_of(const Element& element) {
  cpp_int value;
  for (size_t at = 5; at-- > 0;) value = (value << 51) + element.limbs[at];
  return value % kModulus;
}

cpp_int written_value_of(const Element& element) {
  const auto bytes = encode(element);
  cpp_int value;
  import_bits(value, bytes.rbegin(), bytes.rend());
  return value;
}

// Mistakes in carrying show only at the edges, which random signatures never reach.
Element at_the_edges(Random& random, int bits) {
  Element element;
  for (uint64_t& limb : element.limbs) {
    const uint64_t top = uint64_t{1} << bits, near = random.below(2) * random.below(21);
    const std::array<uint64_t, 5> choices{near, top - 1 - near, field25519::kLimbMask - near,
                                          field25519::kLimbMask, random() % top};
    limb = choices[random.below(choices.size())];
  }
  return element;
}

TEST(Field25519, AgreesWithBigIntegersAtTheEdgesOfItsLimbs) {
  Random random{1};
  for (int round = 0; round < 20'000; ++round) {
    const Element a = at_the_edges(random, 54), b = at_the_edges(random, 54), c = at_the_edges(random, 51);
    ASSERT_EQ(written_value_of(a), value_of(a));
    ASSERT_EQ(written_value_of(c), value_of(c));
    ASSERT_EQ(written_value_of(a * b), value_of(a) * value_of(b) % kModulus);
    ASSERT_EQ(written_value_of(c - a * b), (value_of(c) + kModulus - value_of(a * b)) % kModulus);
    ASSERT_EQ(value_of(field25519::decode(encode(a))), value_of(a));
    if (round % 20 != 0 || value_of(a) == 0) continue;
    ASSERT_EQ(value_of(a * inverse(a)), 1);
    const Element root = square_root(a * a);
    ASSERT_EQ(value_of(root * root), value_of(a * a));
  }
}

TEST(Verifier, AcceptsTheSecondExampleOfRfc8032) {
  const PeerId key = *PeerId::parse("3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c");
  const auto signature = from_hex<Signature>(
      "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
      "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00");
  EXPECT_TRUE(Verifier{key}.signed_message(Bytes{0x72}, signature));
  EXPECT_FALSE(Verifier{key}.signed_message(Bytes{0x73}, signature));
}

TEST(Verifier, GivesLibsodiumsVerdictOnGoodSignaturesAndOnEachFlippedBit) {
  Random random{2};
  const std::vector<curve25519::Sum> sums = curve25519::sums();
  for (size_t key = 0; key < 16 * sums.size(); ++key) {
    const Identity identity{noise<Seed>(random)};
    const Verifier verifier{identity.id(), sums[key % sums.size()]};
    for (size_t bit = 0; bit < 8 * sizeof(Signature); bit += 1 + random.below(4)) {
      const Bytes message = noise(random, Bytes(1 + random.below(200)));
      Signature signature = identity.sign(message);
      ASSERT_TRUE(verifier.signed_message(message, signature));
      signature[bit / 8] ^= 1 << bit % 8;
      ASSERT_EQ(verifier.signed_message(message, signature), is_signed_by(identity.id(), message, signature));
    }
  }
}

TEST(Verifier, RefusesAResponseWithTheGroupsOrderAddedToIt) {
  const Identity identity{Seed{1}};
  const Bytes message{1};
  Signature signature = identity.sign(message);
  const auto order = from_hex<Key>("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
  sodium_add(&signature[32], order.data(), order.size());
  EXPECT_FALSE(Verifier{identity.id()}.signed_message(message, signature));
}

TEST(Verifier, AKeyOfSmallOrderOrOffTheCurveSignsNothing) {
  // With the neutral point for a key, the base point and a response of 1 would pass for any message.
  Signature signature{};
  signature[32] = 1;
  ASSERT_EQ(crypto_scalarmult_ed25519_base_noclamp(signature.data(), &signature[32]), 0);
  for (const PeerId& key : {PeerId{{0}}, PeerId{{1}}, PeerId{{2}}}) {
    EXPECT_FALSE(Verifier{key}.signed_message(Bytes{1}, signature));
  }
}

}  // namespace
}  // namespace tidemesh
