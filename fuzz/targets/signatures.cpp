// Our own curve arithmetic against libsodium's, in each way that this processor can do it.

#include <algorithm>

#include "target.h"
#include "wire/verifier.h"

namespace tidemesh::fuzz {
namespace {

// The formulas hold for any numbers, so these need not be points. That reaches the edges of the limbs.
void compare_sums(ByteView input) {
  std::array<curve25519::Affine, curve25519::Terms::kCount> points;
  curve25519::Terms terms;
  size_t read = 0;
  const auto next = [&] { return input[read++ % input.size()]; };
  for (size_t at = 0; at < points.size(); ++at) {
    std::ranges::generate(points[at].x, next);
    std::ranges::generate(points[at].y, next);
    terms.points[at] = &points[at];
    terms.negated = terms.negated << 1 | (next() & 1);
  }
  // Only points add up alike in any order, so all but one lane hold the neutral point.
  for (size_t at = 0; at < points.size(); ++at) {
    if (at % 8 != 0) points[at] = {};
  }
  const curve25519::Point plain = curve25519::sums().back()(terms);
  for (const curve25519::Sum sum : curve25519::sums()) {
    const curve25519::Point point = sum(terms);
    TM_CHECK(encode(point.x * plain.z) == encode(plain.x * point.z));
    TM_CHECK(encode(point.y * plain.z) == encode(plain.y * point.z));
  }
  const field25519::Element value = field25519::decode(points[0].x);
  TM_CHECK(encode(value * inverse(value) * value) == encode(value));
}

}  // namespace

void run(ByteView input) {
  if (input.empty()) return;
  compare_sums(input);

  Reader in{input};
  Seed seed{};
  in.fill(seed);
  const Identity identity{seed};
  const ByteView message = read_piece(in);
  const Signature good = identity.sign(message);
  Signature changed = good;
  for (size_t at = in.u8(); const uint8_t byte : read_piece(in)) changed[at++ % changed.size()] ^= byte;
  for (const curve25519::Sum sum : curve25519::sums()) {
    const Verifier verifier{identity.id(), sum};
    TM_CHECK(verifier.signed_message(message, good));
    TM_CHECK(verifier.signed_message(message, changed) == is_signed_by(identity.id(), message, changed));
  }
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs = noise(4, 200);
  inputs.push_back({0xff});
  inputs.push_back({0xff, 0, 0xff, 0xff, 1});
  inputs.emplace_back(64).push_back(1);
  return inputs;
}

}  // namespace tidemesh::fuzz
