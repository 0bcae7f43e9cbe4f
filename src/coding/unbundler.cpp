#include "coding/unbundler.h"

#include <algorithm>
#include <utility>

#include "coding/field.h"

namespace tidemesh {
namespace {

using bundle::Number;

// A bundle that seems to be further behind than this is ahead.
constexpr Number kMostOvertaken = 4096;
constexpr size_t kMostPieces = 128;

}  // namespace

std::vector<Bytes> Unbundler::add(ByteView message) {
  Reader in{message};
  const uint8_t seed = in.u8();
  const Number number = in.u16();
  const bundle::Parts parts = seed == bundle::kPlain ? 0 : in.u16();
  const ByteView rest = in.rest();
  if (rest.empty() || rest.size() > bundle::kFullBytes) return {};
  if (static_cast<Number>(newest_ - number) > kMostOvertaken) newest_ = number;

  if (seed != bundle::kPlain) {
    if (mixes_.size() == bundle::kMixSpan) mixes_.pop_front();
    Mix& mix = mixes_.emplace_back(Mix{seed, {}, {rest.begin(), rest.end()}});
    for (size_t back = 0; back < bundle::kMixSpan; ++back) {
      if (parts >> back & 1) mix.lacking.push_back(static_cast<Number>(number - back));
    }
  } else if (!find(number)) {
    open(number, rest);
  }
  take_out_known_parts();
  if (!mixes_.empty()) solve();
  return std::exchange(found_, {});
}

const Bytes* Unbundler::find(Number number) const {
  const Held& held = held_[number % held_.size()];
  return held.number == number ? &held.body : nullptr;
}

void Unbundler::open(Number number, ByteView body) {
  if (is_recent(number)) {
    Held& held = held_[number % held_.size()];
    held.number = number;
    held.body.assign(body.begin(), body.end());
  }
  Reader in{body};
  const size_t end_bytes = in.u16(), whole_bytes = in.u16();
  join(number, true, in.bytes(end_bytes));
  if (const ByteView whole = in.bytes(whole_bytes); !whole.empty())
    found_.emplace_back(whole.begin(), whole.end());
  // If this is a mix's padding, the next bundle has no end for it.
  join(static_cast<Number>(number + 1), false, in.rest());
}

void Unbundler::join(Number ends_in, bool is_end, ByteView bytes) {
  // Before their numbers come round again.
  while (!pieces_.empty() && static_cast<Number>(newest_ + 1 - pieces_.back().ends_in) > kMostOvertaken)
    pieces_.pop_back();
  if (bytes.empty()) return;
  const auto other = std::ranges::find(pieces_, ends_in, &Piece::ends_in);
  if (other == pieces_.end()) {
    if (pieces_.size() == kMostPieces) pieces_.pop_back();
    pieces_.push_front({ends_in, is_end, {bytes.begin(), bytes.end()}});
  } else if (other->is_end != is_end) {
    Bytes& record = found_.emplace_back(std::move(other->bytes));
    record.insert(is_end ? record.end() : record.begin(), bytes.begin(), bytes.end());
    pieces_.erase(other);
  }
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
    mix.sum.resize(bundle::kFullBytes);
    std::erase_if(mix.lacking, [&](Number part) {
      const Bytes* known = find(part);
      if (known)
        field::add_multiple(MutableBytes{mix.sum}.first(known->size()), bundle::weight_of(part, row), *known);
      return known;
    });
  }
}

// The recent bundles are taken as one generation, each in the column of its place in `held_`.
void Unbundler::solve() {
  Generation system{held_.size(), bundle::kFullBytes};
  for (const Mix& mix : mixes_) {
    const Coefficients row = bundle::row_of(mix.seed);
    Coefficients weights{};
    for (const Number part : mix.lacking) weights[part % held_.size()] = bundle::weight_of(part, row);
    system.absorb(weights, mix.sum);
  }
  for (size_t back = held_.size(); back-- > 0;) {
    const auto number = static_cast<Number>(newest_ - back);
    const std::optional<Generation::Row> row = system.row(number % held_.size());
    if (row && row->is_one_symbol()) open(number, row->payload);
  }
}

}  // namespace tidemesh
