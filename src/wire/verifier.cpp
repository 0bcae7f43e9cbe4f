#include "wire/verifier.h"

#define OPENSSL_SUPPRESS_DEPRECATED  // the newer calls allocate and look things up for every hash
#include <openssl/sha.h>
#include <sodium.h>

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

// A signature (R, S) is good if R is the encoding of [S]B - [k]A, where B is the base point, A the key, and k
// a hash. With tables for both points that takes 63 additions and no doubling. All that is handled here is
// public.
namespace tidemesh {
namespace {

using namespace field25519;
using namespace curve25519;
using Scalar = std::array<uint8_t, 32>;

constexpr Affine kNeutral;

Affine affine_of(const Point& point, const Element& inverse_z) {
  return {encode(point.x * inverse_z), encode(point.y * inverse_z)};
}

// Of a valid encoding.
Point decode_point(const Encoding& bytes) {
  const Element y = decode(bytes);
  Element x = square_root((y * y - kOne) * inverse(curve_d() * y * y + kOne));
  if (is_odd(x) != bytes.back() >> 7) x = (kZero - x) * kOne;
  return {x, y, kOne, x * y};
}

Encoding encode_point(const Point& point) {
  Affine affine = affine_of(point, inverse(point.z));
  affine.y.back() |= static_cast<uint8_t>(affine.x[0] << 7);
  return affine.y;
}

// A point times every digit in every place, for scalars written in signed digits of `kBits` bits.
template <size_t kBits>
class Multiples {
 public:
  // Scalars are below 2^253, and the last digit needs room for its sign.
  static constexpr size_t kPlaces = (254 + kBits - 1) / kBits;
  static constexpr int kLargestDigit = 1 << (kBits - 1);

  explicit Multiples(Point unit) {
    for (auto& row : rows_) {
      std::vector<Point> points{unit};
      while (points.size() < row.size()) points.push_back(points.back() + unit);
      unit = points.back() + points.back();
      // One inversion does for the whole row.
      std::vector<Element> before(points.size());
      Element all = kOne;
      for (size_t at = 0; at < points.size(); ++at) before[at] = std::exchange(all, all * points[at].z);
      all = inverse(all);
      for (size_t at = points.size(); at-- > 0; all = all * points[at].z) {
        row[at] = affine_of(points[at], all * before[at]);
      }
    }
  }

  // Also starts to fetch them, as they will have left the cache since the last frame.
  void name_terms(const Scalar& scalar, bool negated, Terms& terms, size_t first) const {
    std::array<uint8_t, sizeof scalar + 2> padded{};
    std::ranges::copy(scalar, padded.begin());
    int carried = 0;
    for (size_t place = 0, bit = 0; place < kPlaces; ++place, bit += kBits) {
      const int window = padded[bit / 8] | padded[bit / 8 + 1] << 8 | padded[bit / 8 + 2] << 16;
      int digit = (window >> bit % 8 & ((1 << kBits) - 1)) + carried;
      carried = digit > kLargestDigit;
      digit -= carried << kBits;
      terms.points[first + place] = digit == 0 ? &kNeutral : &rows_[place][std::abs(digit) - 1];
      terms.negated |= uint64_t{(digit < 0) != negated} << (first + place);
      __builtin_prefetch(terms.points[first + place]);
    }
  }

 private:
  std::array<std::array<Affine, kLargestDigit>, kPlaces> rows_;
};

// There is only one of these, so it can be wider: 0.85 MB. It is on the heap, for its huge pages.
using BaseMultiples = Multiples<10>;
const BaseMultiples& base_multiples() {
  static const auto multiples =
      std::make_unique<BaseMultiples>(decode_point(encode(Element{{4}} * inverse({{5}}))));
  return *multiples;
}

Scalar reduced(ByteView number) {
  std::array<uint8_t, crypto_core_ed25519_NONREDUCEDSCALARBYTES> wide{};
  std::ranges::copy(number, wide.begin());
  Scalar scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide.data());
  return scalar;
}

Scalar challenge(ByteView commitment, const PeerId& signer, ByteView message) {
  SHA512_CTX state;
  SHA512_Init(&state);
  for (const ByteView part : {commitment, ByteView{signer.key}, message})
    SHA512_Update(&state, part.data(), part.size());
  std::array<uint8_t, SHA512_DIGEST_LENGTH> hash;
  SHA512_Final(hash.data(), &state);
  return reduced(hash);
}

}  // namespace

Bytes statement_of(ByteView heading, ByteView text) {
  Bytes statement(heading.size() + SHA256_DIGEST_LENGTH);
  std::ranges::copy(heading, statement.begin());
  SHA256_CTX state;
  SHA256_Init(&state);
  SHA256_Update(&state, text.data(), text.size());
  SHA256_Final(&statement[heading.size()], &state);
  return statement;
}

struct Verifier::Table : Multiples<7> {
  using Multiples::Multiples;
};

Verifier::Verifier(const PeerId& signer, Sum sum) : signer_(signer), sum_(sum) {
  if (crypto_core_ed25519_is_valid_point(signer.key.data())) {
    table_ = std::make_unique<Table>(decode_point(signer.key));
  }
}

Verifier::~Verifier() = default;

bool Verifier::signed_message(ByteView message, const Signature& signature) const {
  const ByteView commitment = ByteView{signature}.first(32), response = ByteView{signature}.last(32);
  Scalar s;
  std::ranges::copy(response, s.begin());
  // All but one honest response in 2^127 is below 2^252, and so below the group's order.
  if (!table_ || (s.back() >= 0x10 && s != reduced(s))) return false;

  static_assert(BaseMultiples::kPlaces + Table::kPlaces + 1 == Terms::kCount);
  Terms terms;
  terms.points.back() = &kNeutral;
  base_multiples().name_terms(s, false, terms, 0);
  table_->name_terms(challenge(commitment, signer_, message), true, terms, BaseMultiples::kPlaces);
  const Encoding found = encode_point(sum_(terms));
  // libsodium refuses a commitment of small order, and the neutral point is the only one that can come out.
  return std::ranges::equal(found, commitment) && found != Encoding{1};
}

}  // namespace tidemesh
