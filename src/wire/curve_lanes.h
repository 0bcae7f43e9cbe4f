#pragma once

#include "wire/curve_sum.h"

// A loop whose indices must be constants, so that limbs stay in registers.
#define TM_EACH(i, count) _Pragma("GCC unroll 16") for (int i = 0; i < (count); ++i)

// Each lane of a vector adds up its own share of the terms, and then the lanes are added to each other.
// `Lanes` gives the arithmetic. A sum or difference must pass through its `carried` before it is a factor,
// and a product through its `settled`. What is subtracted must be a product, or as small.
namespace tidemesh::curve25519 {

// The formulas are those of RFC 8032, section 5.1.4, which hold for any two points. `zz` is the product of
// their z.
template <typename Lanes, typename Field>
[[gnu::always_inline]] inline Extended<Field> add(const Extended<Field>& p, const Extended<Field>& q,
                                                  const Field& zz, const Field& twice_d) {
  const Field a = Lanes::carried(p.y - p.x) * Lanes::carried(q.y - q.x);
  const Field b = Lanes::carried(p.y + p.x) * Lanes::carried(q.y + q.x);
  const Field c = Lanes::settled(p.t) * Lanes::settled(Lanes::settled(q.t) * twice_d), d = zz + zz;
  const Field e = Lanes::carried(b - a), f = Lanes::carried(d - c);
  const Field g = Lanes::carried(d + c), h = Lanes::carried(b + a);
  return {e * f, g * h, f * g, e * h};
}

// One term in each lane.
template <typename Lanes, typename Field>
[[gnu::always_inline]] inline Extended<Field> load(const Terms& terms, size_t first, const Field& one) {
  using Words = typename Lanes::Words;
  Words words[8];
  Lanes::gather(&terms.points[first], words);
  std::array<Words, 5> x = field25519::limbs_of(words);
  const Words negated = -((Words{} + (terms.negated >> first)) >> Lanes::places() & 1);
  TM_EACH(i, 5) x[i] ^= (x[i] ^ (2 * field25519::modulus_limb(i) - x[i])) & negated;
  Extended<Field> point{Lanes::from_limbs(x), Lanes::from_limbs(field25519::limbs_of(words + 4)), one, {}};
  point.t = point.x * point.y;
  return point;
}

template <typename Lanes>
[[gnu::always_inline]] inline Point sum_in_lanes(const Terms& terms) {
  const auto in_each_lane = [](const Element& value) {
    std::array<typename Lanes::Words, 5> limbs{};
    TM_EACH(i, 5) limbs[i] += value.limbs[i];
    return Lanes::from_limbs(limbs);
  };
  const auto one = in_each_lane(field25519::kOne), d = in_each_lane(curve_d());
  const auto twice_d = Lanes::carried(d + d);

  auto sum = load<Lanes>(terms, 0, one);
  for (size_t first = Lanes::kCount; first < Terms::kCount; first += Lanes::kCount)
    sum = add<Lanes>(sum, load<Lanes>(terms, first, one), sum.z, twice_d);
  if constexpr (Lanes::kCount > 1) {
    for (size_t apart = Lanes::kCount / 2; apart > 0; apart /= 2) {
      const decltype(sum) other{Lanes::across(sum.x, apart), Lanes::across(sum.y, apart),
                                Lanes::across(sum.z, apart), Lanes::across(sum.t, apart)};
      sum = add<Lanes>(sum, other, Lanes::settled(sum.z) * Lanes::settled(other.z), twice_d);
    }
  }
  return {Lanes::first(sum.x), Lanes::first(sum.y), Lanes::first(sum.z), Lanes::first(sum.t)};
}

}  // namespace tidemesh::curve25519
