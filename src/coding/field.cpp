#include "coding/field.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"

// Only the ec_* functions are used on vectors: gf_vect_mad and its kin are silently wrong under 64 bytes.
namespace tidemesh::field {
namespace {

constexpr size_t kTableBytes = 32;  // ISA-L's expansion of one weight

// Shorter vectors are not worth ISA-L's while: it would go through them a byte at a time too.
constexpr size_t kShortVector = 32;

using Table = std::array<uint8_t, kTableBytes>;

const Table& table_of(uint8_t weight) {
  static const auto tables = [] {
    std::array<uint8_t, 256> weights;
    std::iota(weights.begin(), weights.end(), 0);
    std::array<Table, 256> made;
    for (uint8_t& each : weights) ec_init_tables(1, 1, &each, made[each].data());
    return made;
  }();
  return tables[weight];
}

// ISA-L 2.30 leaves the upper halves of the vector registers in use. Until they are cleared, the processor
// pays for every change between older and newer vector instructions: a seventh of a simulation's time.
#ifdef __x86_64__
[[gnu::target("avx")]] void clear_upper_halves() { __builtin_ia32_vzeroupper(); }
void clean_up_after_isal() {
  if (__builtin_cpu_supports("avx")) clear_upper_halves();
}
#else
void clean_up_after_isal() {}
#endif

// ISA-L never writes to its inputs, but does not declare them const.
uint8_t* as_input(ByteView bytes) { return const_cast<uint8_t*>(bytes.data()); }

}  // namespace

// Most symbols are a frame's own, whose weights are 0 and 1, and need no table that has left the cache.
uint8_t multiply(uint8_t a, uint8_t b) {
  return a <= 1 || b <= 1 ? static_cast<uint8_t>(a * b) : gf_mul(a, b);
}

uint8_t inverse(uint8_t a) { return a == 1 ? a : gf_inv(a); }

void add_multiple(MutableBytes sum, uint8_t weight, ByteView term) {
  if (weight == 0) return;
  if (sum.size() <= kShortVector) {
    for (size_t at = 0; at < sum.size(); ++at) sum[at] ^= multiply(weight, term[at]);
    return;
  }
  uint8_t* out = sum.data();
  ec_encode_data_update(static_cast<int>(sum.size()), 1, 1, 0, as_input(table_of(weight)), as_input(term),
                        &out);
  clean_up_after_isal();
}

void Sum::add(uint8_t weight, ByteView term) {
  if (weight == 0) return;
  TM_CHECK(count_ < kMaxTerms);
  weights_[count_] = weight;
  terms_[count_++] = as_input(term);
}

void Sum::write(MutableBytes out) {
  if (count_ == 0) {
    std::ranges::fill(out, 0);
  } else if (count_ == 1 && weights_[0] == 1) {
    std::copy_n(terms_[0], out.size(), out.begin());
  } else {
    const int count = static_cast<int>(count_);
    std::array<uint8_t, kMaxTerms * kTableBytes> tables;
    for (size_t at = 0; at < count_; ++at)
      std::ranges::copy(table_of(weights_[at]), &tables[at * kTableBytes]);
    uint8_t* sum = out.data();
    ec_encode_data(static_cast<int>(out.size()), count, 1, tables.data(), terms_.data(), &sum);
    clean_up_after_isal();
  }
}

}  // namespace tidemesh::field
