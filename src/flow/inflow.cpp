#include "flow/inflow.h"

#include <algorithm>
#include <bit>

namespace tidemesh::flow {
namespace {

constexpr size_t kMostUnsolved = 8;
// A combination is solved among so many of the newest bundles, each in the column of its number.
constexpr int kColumns = kMaxGenerationSymbols;

struct Parts {
  ByteView end, whole, start;
};

// All are empty if the lengths do not fit. A body that was solved may have zeros for a start.
Parts parts_of(const Held& held) {
  Reader in{held.body};
  const size_t end_bytes = in.u16(), whole_bytes = in.u16();
  const Parts parts{in.bytes(end_bytes), in.bytes(whole_bytes), in.rest()};
  return in.ok() ? parts : Parts{};
}

}  // namespace

// Notes that the parent has got as far as `number`. False if that is too long ago to be kept.
bool Inflow::reach(Instant arrived, Number number) {
  if (!newest_) newest_ = static_cast<Number>(number - 1);
  const int lead = ahead(number, *newest_);
  if (lead <= 0) return -lead < Window::kSize - 1;
  for (int back = 0; back < std::min(lead, Window::kSize); ++back)
    window_.vacate(static_cast<Number>(number - back));
  gaps_.open(arrived, static_cast<Number>(*newest_ + 1), number);
  newest_ = number;
  return true;
}

std::span<const Held* const> Inflow::add(Instant arrived, Instant left, const Bundle& bundle) {
  fresh_.clear();
  opened_ = 0;
  const bool was_lacking = newest_ && ahead(bundle.number, *newest_) <= 0;
  if (!reach(arrived, bundle.number) || window_.find(bundle.number)) return {};
  Held& held = window_.take(bundle.number);
  held.late = bundle.late;
  held.first_due = first_due_ = left + bundle.dues.first;
  held.last_due = last_due_ = left + bundle.dues.last;
  held.body.assign(bundle.body.begin(), bundle.body.end());
  fresh_.push_back(&held);
  gaps_.fill(arrived, bundle.number, was_lacking && !bundle.late);
  gaps_.hear(arrived, bundle.number, bundle.awaited);
  if (!unsolved_.empty()) solve(arrived);
  return fresh_;
}

std::span<const Held* const> Inflow::add(Instant arrived, const Combination& combination) {
  fresh_.clear();
  opened_ = 0;
  if (!newest_ || !reach(arrived, combination.newest)) return {};
  bool lacks_any = false;
  for (int back = 0; back < Combination::kSpan; ++back)
    lacks_any |=
        combination.parts >> back & 1 && !window_.find(static_cast<Number>(combination.newest - back));
  if (!lacks_any) return {};
  if (unsolved_.size() == kMostUnsolved) unsolved_.erase(unsolved_.begin());
  unsolved_.push_back({combination, {combination.sum.begin(), combination.sum.end()}});
  unsolved_.back().combination.sum = {};
  solve(arrived);
  return fresh_;
}

void Inflow::solve(Instant arrived) {
  std::erase_if(unsolved_, [&](Unsolved& each) {
    Combination& left = each.combination;
    left.parts = window_.add_parts(left, each.sum);
    return left.parts == 0 || ahead(*newest_, left.newest) + std::bit_width(left.parts) > kColumns;
  });
  if (unsolved_.empty()) return;

  Generation system{kColumns, kFullBodyBytes};
  for (Unsolved& each : unsolved_) {
    const Combination& left = each.combination;
    Coefficients weights{};
    for (int back = 0; back < Combination::kSpan; ++back) {
      const auto number = static_cast<Number>(left.newest - back);
      if (left.parts >> back & 1) weights[number % kColumns] = weight_in(left.seed, number);
    }
    each.sum.resize(kFullBodyBytes);
    system.absorb(weights, each.sum);
  }
  for (int back = kColumns; back-- > 0;) {
    const auto number = static_cast<Number>(*newest_ - back);
    const std::optional<Generation::Row> row = system.row(number % kColumns);
    if (!row || !row->is_one_symbol()) continue;
    Held& held = window_.take(number);
    held = {number, true, first_due_, last_due_, {row->payload.begin(), row->payload.end()}};
    fresh_.push_back(&held);
    gaps_.fill(arrived, number, false);
  }
}

Inflow::Runs Inflow::open(const Held& held) {
  ++opened_;
  Runs runs;
  if (const auto run = join(held.number, joined_[0])) runs.push_back(*run);
  if (const ByteView whole = parts_of(held).whole; !whole.empty()) runs.push_back({whole, held.late});
  if (const auto run = join(static_cast<Number>(held.number + 1), joined_[1])) runs.push_back(*run);
  return runs;
}

// The record that was cut between that bundle and the one before, once both have been opened.
std::optional<Inflow::Run> Inflow::join(Number second, Bytes& record) const {
  const Held* before = window_.find(static_cast<Number>(second - 1));
  const Held* after = window_.find(second);
  const auto is_open = [&](const Held* held) {
    return held &&
           std::find(fresh_.begin() + static_cast<ptrdiff_t>(opened_), fresh_.end(), held) == fresh_.end();
  };
  if (!is_open(before) || !is_open(after)) return std::nullopt;
  const ByteView start = parts_of(*before).start, end = parts_of(*after).end;
  if (start.empty() || end.empty()) return std::nullopt;
  record.assign(start.begin(), start.end());
  Writer{record}.bytes(end);
  return Run{record, before->late || after->late};
}

}  // namespace tidemesh::flow
