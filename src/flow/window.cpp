#include "flow/window.h"

#include "coding/field.h"

namespace tidemesh::flow {

uint8_t weight_in(uint8_t seed, Number number) {
  return coefficients_from_seed(seed, kMaxGenerationSymbols)[number % kMaxGenerationSymbols];
}

uint16_t Window::add_parts(const Combination& combination, Bytes& sum) const {
  const Coefficients row = coefficients_from_seed(combination.seed, kMaxGenerationSymbols);
  uint16_t absent = combination.parts;
  for (int back = 0; back < Combination::kSpan; ++back) {
    const auto number = static_cast<Number>(combination.newest - back);
    const Held* held = combination.parts >> back & 1 ? find(number) : nullptr;
    if (!held) continue;
    absent &= static_cast<uint16_t>(~(1 << back));
    sum.resize(std::max(sum.size(), held->body.size()));
    field::add_multiple(MutableBytes{sum}.first(held->body.size()), row[number % row.size()], held->body);
  }
  return absent;
}

}  // namespace tidemesh::flow
