#include "coding/generation.h"

#include <algorithm>

#include "base/algorithms.h"
#include "base/check.h"
#include "coding/field.h"

namespace tidemesh {
namespace {

static_assert(kMaxGenerationSymbols <= field::Sum::kMaxTerms);

uint8_t nonzero_weight(Random& random) { return static_cast<uint8_t>(1 + random.below(255)); }

}  // namespace

Layout::Layout(size_t frame_bytes, Cut cut) {
  TM_CHECK(frame_bytes > 0);
  symbols = divide_up(frame_bytes, cut == Cut::wide ? kWideSymbolBytes : kMaxSymbolBytes);
  symbol_bytes = divide_up(frame_bytes, symbols);
  generations = divide_up(symbols, kMaxGenerationSymbols);
}

size_t Layout::symbols_in(size_t generation) const {
  return first_symbol_of(generation + 1) - first_symbol_of(generation);
}

size_t Layout::first_symbol_of(size_t generation) const { return generation * symbols / generations; }

Coefficients coefficients_from_seed(uint16_t seed, size_t size) {
  TM_CHECK(size <= kMaxGenerationSymbols);
  Coefficients coefficients{};
  if (seed < size) {
    coefficients[seed] = 1;
  } else if (seed <= UINT8_MAX) {
    // A row of a Cauchy matrix, every square part of which has full rank.
    for (size_t i = 0; i < size; ++i) coefficients[i] = field::inverse(static_cast<uint8_t>(seed ^ i));
  } else {
    Random random{seed};
    for (size_t i = 0; i < size; ++i) coefficients[i] = nonzero_weight(random);
  }
  return coefficients;
}

Generation::Generation(size_t size, size_t symbol_bytes) : size_(size), symbol_bytes_(symbol_bytes) {
  TM_CHECK(size > 0 && size <= kMaxGenerationSymbols && symbol_bytes > 0);
  rows_.resize(size * (symbol_bytes + size));
}

Generation::Generation(size_t size, size_t symbol_bytes, ByteView data) : Generation(size, symbol_bytes) {
  TM_CHECK(data.size() <= size * symbol_bytes);
  std::ranges::copy(data, rows_.begin());
  for (size_t row = 0; row < size; ++row) {
    weights_of(row)[row] = 1;
    pivots_ |= 1u << row;
  }
}

bool Generation::absorb(const Coefficients& coefficients, ByteView payload) {
  TM_CHECK(payload.size() == symbol_bytes_);
  if (complete()) return false;

  // The weights alone tell whether it is new, so a useless symbol's payload is never touched.
  Coefficients left_over = coefficients;
  const MutableBytes fresh{left_over.data(), size_};
  for (size_t row = 0; row < size_; ++row) {
    if (holds(row)) field::add_multiple(fresh, coefficients[row], weights_of(row));
  }
  const size_t pivot =
      std::ranges::find_if(fresh, [](uint8_t weight) { return weight != 0; }) - fresh.begin();
  if (pivot == size_) return false;

  const uint8_t scale = field::inverse(fresh[pivot]);
  field::Sum sum;
  sum.add(scale, payload);
  for (size_t row = 0; row < size_; ++row) {
    weights_of(pivot)[row] = field::multiply(scale, fresh[row]);
    if (holds(row)) sum.add(field::multiply(scale, coefficients[row]), payload_of(row));
  }
  sum.write(payload_of(pivot));
  clear_column(pivot);
  pivots_ |= 1u << pivot;
  return true;
}

void Generation::clear_column(size_t pivot) {
  for (size_t row = 0; row < size_; ++row) {
    if (!holds(row)) continue;
    const uint8_t weight = weights_of(row)[pivot];
    field::add_multiple(weights_of(row), weight, weights_of(pivot));
    field::add_multiple(payload_of(row), weight, payload_of(pivot));
  }
}

ByteView Generation::data() const {
  TM_CHECK(complete());
  return ByteView{rows_}.first(size_ * symbol_bytes_);
}

void Generation::encode(const Coefficients& coefficients, MutableBytes out) const {
  TM_CHECK(complete() && out.size() == symbol_bytes_);
  field::Sum sum;
  for (size_t row = 0; row < size_; ++row) sum.add(coefficients[row], payload_of(row));
  sum.write(out);
}

Coefficients Generation::recode(Random& random, MutableBytes out) const {
  TM_CHECK(rank() > 0 && out.size() == symbol_bytes_);
  field::Sum weights;
  field::Sum payload;
  for (size_t row = 0; row < size_; ++row) {
    if (!holds(row)) continue;
    const uint8_t weight = nonzero_weight(random);
    weights.add(weight, weights_of(row));
    payload.add(weight, payload_of(row));
  }
  Coefficients coefficients{};
  weights.write({coefficients.data(), size_});
  payload.write(out);
  return coefficients;
}

MutableBytes Generation::payload_of(size_t row) { return {&rows_[row * symbol_bytes_], symbol_bytes_}; }

ByteView Generation::payload_of(size_t row) const { return {&rows_[row * symbol_bytes_], symbol_bytes_}; }

MutableBytes Generation::weights_of(size_t row) { return {&rows_[size_ * (symbol_bytes_ + row)], size_}; }

ByteView Generation::weights_of(size_t row) const { return {&rows_[size_ * (symbol_bytes_ + row)], size_}; }

}  // namespace tidemesh
