#include "coding/unbundler.h"

#include <algorithm>

#include "coding/field.h"

namespace tidemesh {
namespace {

using bundle::Number;

// A bundle that seems to be further behind than this is ahead.
constexpr Number kMostOvertaken = 4096;

}  // namespace

std::vector<Bytes> Unbundler::add(ByteView message) {
  Reader in{message};
  const uint8_t seed = in.u8();
  const Number number = in.u16();
  const bundle::Parts parts = seed == bundle::kPlain ? 0 : in.u16();
  const ByteView rest = in.rest();
  if (rest.empty() || rest.size() > bundle::kMaxBytes) return {};
  if (static_cast<Number>(newest_ - number) > kMostOvertaken) newest_ = number;

  std::vector<Bytes> found;
  if (seed != bundle::kPlain) {
    if (mixes_.size() == bundle::kMixSpan) mixes_.pop_front();
    Mix& mix = mixes_.emplace_back(Mix{seed, {}, {rest.begin(), rest.end()}});
    for (size_t back = 0; back < bundle::kMixSpan; ++back) {
      if (parts >> back & 1) mix.lacking.push_back(static_cast<Number>(number - back));
    }
  } else if (!find(number)) {
    keep(number, rest);
    found.emplace_back(rest.begin(), rest.end());
  }
  take_out_known_parts();
  if (!mixes_.empty()) solve(found);
  return found;
}

const Bytes* Unbundler::find(Number number) const {
  const Held& held = held_[number % held_.size()];
  return held.number == number ? &held.records : nullptr;
}

void Unbundler::keep(Number number, ByteView records) {
  if (!is_recent(number)) return;
  Held& held = held_[number % held_.size()];
  held.number = number;
  held.records.assign(records.begin(), records.end());
}

bool Unbundler::is_recent(Number number) const {
  return static_cast<Number>(newest_ - number) < held_.size();
}

void Unbundler::take_out_known_parts() {
  // Most mixes are not needed, and then there is no sum to work out.
  std::erase_if(mixes_, [&](const Mix& mix) {
    return std::ranges::all_of(mix.lacking, [&](Number part) { return find(part); }) ||
           !is_recent(mix.lacking.front()) || !is_recent(mix.lacking.back());
  });
  for (Mix& mix : mixes_) {
    const Coefficients row = bundle::row_of(mix.seed);
    mix.sum.resize(bundle::kMaxBytes);
    std::erase_if(mix.lacking, [&](Number part) {
      const Bytes* known = find(part);
      if (known)
        field::add_multiple(MutableBytes{mix.sum}.first(known->size()), bundle::weight_of(part, row), *known);
      return known;
    });
  }
}

// The recent bundles are taken as one generation, each in the column of its place in `held_`.
void Unbundler::solve(std::vector<Bytes>& found) {
  Generation system{held_.size(), bundle::kMaxBytes};
  for (const Mix& mix : mixes_) {
    const Coefficients row = bundle::row_of(mix.seed);
    Coefficients weights{};
    for (const Number part : mix.lacking) weights[part % held_.size()] = bundle::weight_of(part, row);
    system.absorb(weights, mix.sum);
  }
  for (size_t back = held_.size(); back-- > 0;) {
    const auto number = static_cast<Number>(newest_ - back);
    const std::optional<Generation::Row> row = system.row(number % held_.size());
    if (!row || !row->is_one_symbol()) continue;
    keep(number, row->payload);
    found.emplace_back(row->payload.begin(), row->payload.end());
  }
}

}  // namespace tidemesh
