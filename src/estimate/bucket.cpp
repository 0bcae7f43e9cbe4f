#include "estimate/bucket.h"

#include <cmath>
#include <utility>

#include "base/datagram.h"

namespace tidemesh {
namespace {

// A knee is found to within a datagram or two, and the line's rate to within a few per cent.
constexpr double kMargin = 1.25;
constexpr double kMarginBytes = 2.0 * kMaxDatagramBytes;

constexpr Duration kLookBackStep = 20ms;
// Over longer, the node's other traffic may have been dropped too, and would count as passed.
constexpr Duration kLongestRefill = 1s;

}  // namespace

// What the line could have carried since the bucket was empty, and did not.
double Bucket::saved(Mark now, Rate line) const {
  return line.bytes_in(now.at - empty_->at) - (now.sent - empty_->sent);
}

double Bucket::tokens(Mark now, Rate line) const {
  return empty_ ? std::clamp(saved(now, line), 0.0, depth_) : depth_;
}

void Bucket::on_knee(Mark mark, double passed, Rate line) {
  const double surely_saved = empty_ ? saved(mark, line * (1 / kMargin)) : HUGE_VAL;
  if (surely_saved > passed + kMarginBytes) sounded_ = true;
  // Only a gross shortfall is a shallower bucket, and not a key frame that has just gone.
  const bool shallower = surely_saved > depth_ + kMarginBytes && passed < depth_ / 2;
  // One probe may have met a queue elsewhere, or have been misread.
  depth_ = std::exchange(seemed_shallower_, shallower) && shallower ? passed : std::max(depth_, passed);
}

double Bucket::most_depth() const { return depth_ * kMargin + std::min(depth_, kMarginBytes); }

std::optional<Rate> Bucket::refill_rate(Mark mark, double passed) const {
  if (!empty_ || mark.at <= empty_->at || mark.at > empty_->at + kLongestRefill) return std::nullopt;
  // If nothing was saved up, some of the node's other traffic was dropped too.
  if (passed < kMarginBytes || passed * kMargin + kMarginBytes > depth_) return std::nullopt;
  return Rate::of(passed + mark.sent - empty_->sent, mark.at - empty_->at);
}

double used_up(Instant from, Instant to, const ByteLog& sent, Rate line) {
  double most = 0;
  for (Instant start = to - kLookBackStep; start > from - kLookBackStep; start -= kLookBackStep)
    most = std::max(most, sent.between(start, to - 1ms) - line.bytes_in(to - start));
  return most;
}

}  // namespace tidemesh
