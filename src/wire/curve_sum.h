#pragma once

#include <cstddef>
#include <vector>

#include "wire/field25519.h"

// Sums of many points of the curve Edwards25519, which is most of checking a signature. See
// journal/node-cost.md.
namespace tidemesh::curve25519 {

using field25519::Element;

// In extended coordinates: the point is (x/z, y/z), and t is xy/z.
template <typename Field>
struct Extended {
  Field x, y, z, t;
};
using Point = Extended<Element>;

// As tables hold a point. It fills one cache line, and fetching a second would cost more than it saved.
struct alignas(64) Affine {
  field25519::Encoding x{}, y{1};
};

struct Terms {
  static constexpr size_t kCount = 64;
  std::array<const Affine*, kCount> points;
  uint64_t negated = 0;  // a bit for each
};

const Element& curve_d();
Point operator+(const Point& a, const Point& b);

using Sum = Point (*)(const Terms&);
// Those that this processor can work out, the quickest first.
std::vector<Sum> sums();
Point sum_by_avx2(const Terms& terms);
Point sum_by_ifma(const Terms& terms);

}  // namespace tidemesh::curve25519
