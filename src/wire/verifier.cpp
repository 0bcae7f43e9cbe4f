#include "wire/verifier.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "wire/field25519.h"

// A signature (R, S) is good if R is the encoding of [S]B - [k]A, where B is the base point, A the key, and k
// a hash. With tables for both points that takes 69 additions and no doubling. The formulas are those of RFC
// 8032, section 5.1.4, which hold for any two points. All that is handled here is public.
namespace tidemesh {
namespace {

using namespace field25519;
using Scalar = std::array<uint8_t, 32>;

// In extended coordinates: the point is (x/z, y/z), and t is xy/z.
struct Point {
  Element x = kZero, y = kOne, z = kOne, t = kZero;
};

// A point that is ready to be added: y + x, y - x and 2dxy. Two cache lines.
struct alignas(64) Addend {
  Element sum, difference, product;
};

const Element& curve_d() {
  static const Element d = (kZero - Element{{121'665}}) * inverse({{121'666}});
  return d;
}

Addend addend_of(const Point& point, const Element& inverse_z) {
  const Element x = point.x * inverse_z, y = point.y * inverse_z;
  return {y + x, y - x, x * y * (curve_d() + curve_d())};
}

void add(Point& to, const Addend& addend, bool negated) {
  const Element a = (to.y - to.x) * (negated ? addend.sum : addend.difference);
  const Element b = (to.y + to.x) * (negated ? addend.difference : addend.sum);
  const Element c = to.t * addend.product, d = to.z + to.z;
  const Element e = b - a, h = b + a;
  Element f = d - c, g = d + c;
  if (negated) std::swap(f, g);
  to = {e * f, g * h, f * g, e * h};
}

// Of a valid encoding.
Point decode_point(const Encoding& bytes) {
  const Element y = decode(bytes);
  Element x = square_root((y * y - kOne) * inverse(curve_d() * y * y + kOne));
  if (is_odd(x) != bytes.back() >> 7) x = (kZero - x) * kOne;
  return {x, y, kOne, x * y};
}

Encoding encode_point(const Point& point) {
  const Element inverse_z = inverse(point.z);
  Encoding bytes = encode(point.y * inverse_z);
  bytes.back() |= static_cast<uint8_t>(is_odd(point.x * inverse_z) << 7);
  return bytes;
}

// A point times every digit in every place, for scalars written in signed digits of `kBits` bits.
template <size_t kBits>
class Multiples {
 public:
  // Scalars are below 2^253, and the last digit needs room for its sign.
  static constexpr size_t kPlaces = (254 + kBits - 1) / kBits;
  static constexpr int kLargestDigit = 1 << (kBits - 1);
  using Digits = std::array<int, kPlaces>;

  explicit Multiples(Point unit) {
    Addend step = addend_of(unit, inverse(unit.z));
    for (auto& row : rows_) {
      // The last of these is the unit of the next place.
      std::vector<Point> points(kLargestDigit + 1);
      Point multiple;
      for (size_t at = 0; at < row.size(); ++at) {
        add(multiple, step, false);
        points[at] = multiple;
      }
      add(multiple, addend_of(multiple, inverse(multiple.z)), false);
      points.back() = multiple;
      // One inversion does for the whole row.
      std::vector<Element> before(points.size());
      Element all = kOne;
      for (size_t at = 0; at < points.size(); ++at) before[at] = std::exchange(all, all * points[at].z);
      all = inverse(all);
      for (size_t at = points.size(); at-- > 0; all = all * points[at].z) {
        (at < row.size() ? row[at] : step) = addend_of(points[at], all * before[at]);
      }
    }
  }

  // Also starts to fetch their multiples, which will have left the cache since the last frame.
  Digits digits_of(const Scalar& scalar) const {
    const auto byte = [&](size_t at) { return at < scalar.size() ? scalar[at] : 0; };
    Digits digits;
    int carried = 0;
    for (size_t place = 0, bit = 0; place < kPlaces; ++place, bit += kBits) {
      const int window = byte(bit / 8) | byte(bit / 8 + 1) << 8 | byte(bit / 8 + 2) << 16;
      const int digit = (window >> bit % 8) % (1 << kBits) + carried;
      carried = digit > kLargestDigit;
      digits[place] = digit - (carried << kBits);
      if (digits[place] != 0) prefetch(rows_[place][std::abs(digits[place]) - 1]);
    }
    return digits;
  }

  void add_to(Point& point, const Digits& digits, bool negated) const {
    for (size_t place = 0; place < kPlaces; ++place) {
      const int digit = digits[place];
      if (digit != 0) add(point, rows_[place][std::abs(digit) - 1], (digit < 0) != negated);
    }
  }

 private:
  std::array<std::array<Addend, kLargestDigit>, kPlaces> rows_;
};

// There is only one of these, so it can be wider: 1.7 MB.
const Multiples<10>& base_multiples() {
  static const Multiples<10> multiples{decode_point(encode(Element{{4}} * inverse({{5}})))};
  return multiples;
}

Scalar reduced(ByteView number) {
  std::array<uint8_t, crypto_core_ed25519_NONREDUCEDSCALARBYTES> wide{};
  std::ranges::copy(number, wide.begin());
  Scalar scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide.data());
  return scalar;
}

Scalar challenge(ByteView commitment, const PeerId& signer, ByteView message) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : {commitment, ByteView{signer.key}, message}) {
    crypto_hash_sha512_update(&state, part.data(), part.size());
  }
  std::array<uint8_t, crypto_hash_sha512_BYTES> hash;
  crypto_hash_sha512_final(&state, hash.data());
  return reduced(hash);
}

}  // namespace

Bytes statement_of(ByteView heading, ByteView text) {
  // OpenSSL's uses the processor's SHA instructions. Finding it by name each time would take as long again.
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Bytes statement(heading.size() + crypto_hash_sha256_BYTES);
  std::ranges::copy(heading, statement.begin());
  TM_CHECK(EVP_Digest(text.data(), text.size(), &statement[heading.size()], nullptr, sha256, nullptr) == 1);
  return statement;
}

// A bit more in each digit would save 0.7 us, and take 130 kB more.
struct Verifier::Table : Multiples<6> {
  using Multiples::Multiples;
};

Verifier::Verifier(const PeerId& signer) : signer_(signer) {
  if (crypto_core_ed25519_is_valid_point(signer.key.data())) {
    table_ = std::make_unique<Table>(decode_point(signer.key));
  }
}

Verifier::~Verifier() = default;

bool Verifier::signed_message(ByteView message, const Signature& signature) const {
  const ByteView commitment = ByteView{signature}.first(32), response = ByteView{signature}.last(32);
  const Scalar s = reduced(response);
  if (!table_ || !std::ranges::equal(s, response)) return false;

  const auto of_base = base_multiples().digits_of(s);
  const auto of_key = table_->digits_of(challenge(commitment, signer_, message));
  Point point;
  base_multiples().add_to(point, of_base, false);
  table_->add_to(point, of_key, true);
  const Encoding found = encode_point(point);
  // libsodium refuses a commitment of small order, and the neutral point is the only one that can come out.
  return std::ranges::equal(found, commitment) && found != Encoding{1};
}

}  // namespace tidemesh
