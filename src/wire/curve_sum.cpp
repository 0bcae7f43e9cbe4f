#include "wire/curve_sum.h"

#include "wire/curve_lanes.h"

namespace tidemesh::curve25519 {
namespace {

struct OneLane {
  using Words = uint64_t;
  static constexpr size_t kCount = 1;

  static Words places() { return 0; }
  static void gather(const Affine* const* points, Words* words) {
    field25519::read_words(points[0]->x, words);
    field25519::read_words(points[0]->y, words + 4);
  }
  static Element from_limbs(const std::array<Words, 5>& limbs) { return {limbs}; }
  static Element carried(const Element& value) { return value; }
  static Element settled(const Element& value) { return value; }
  static Element first(const Element& value) { return value; }
};

Point sum_one_by_one(const Terms& terms) { return sum_in_lanes<OneLane>(terms); }

}  // namespace

const Element& curve_d() {
  static const Element d = (field25519::kZero - Element{{121'665}}) * field25519::inverse({{121'666}});
  return d;
}

Point operator+(const Point& a, const Point& b) {
  return add<OneLane>(a, b, a.z * b.z, curve_d() + curve_d());
}

std::vector<Sum> sums() {
  std::vector<Sum> found;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512ifma")) found.push_back(sum_by_ifma);
  if (__builtin_cpu_supports("avx2")) found.push_back(sum_by_avx2);
#endif
  found.push_back(sum_one_by_one);
  return found;
}

}  // namespace tidemesh::curve25519
