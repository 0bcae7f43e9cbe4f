#include "coding/field.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/check.h"

// Only the ec_* functions are used on vectors: gf_vect_mad and its kin are silently wrong under 64 bytes.
namespace tidemesh::field {
namespace {

constexpr size_t kTableBytes = 32;  // ISA-L's expansion of one weight

// ISA-L never writes to its inputs, but does not declare them const.
uint8_t* as_input(ByteView bytes) { return const_cast<uint8_t*>(bytes.data()); }

}  // namespace

uint8_t multiply(uint8_t a, uint8_t b) { return gf_mul(a, b); }

uint8_t inverse(uint8_t a) { return gf_inv(a); }

void add_multiple(MutableBytes sum, uint8_t weight, ByteView term) {
  if (weight == 0) return;
  std::array<uint8_t, kTableBytes> table;
  ec_init_tables(1, 1, &weight, table.data());
  uint8_t* out = sum.data();
  ec_encode_data_update(static_cast<int>(sum.size()), 1, 1, 0, table.data(), as_input(term), &out);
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
    ec_init_tables(count, 1, weights_.data(), tables.data());
    uint8_t* sum = out.data();
    ec_encode_data(static_cast<int>(out.size()), count, 1, tables.data(), terms_.data(), &sum);
  }
}

}  // namespace tidemesh::field
