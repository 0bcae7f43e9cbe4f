#include "control/policer.h"

#include <algorithm>

namespace tidemesh {
namespace {

// The real encoders' traces run ahead of their rate by less than this.
constexpr Duration kBurst = 1s;

}  // namespace

double Policer::excess_at(Instant now, Rate allowed) const {
  return std::max(0.0, excess_bytes_ - (allowed * kTolerance).bytes_in(now - counted_at_));
}

bool Policer::admit(Instant now, size_t bytes, Rate allowed) {
  excess_bytes_ = excess_at(now, allowed);
  counted_at_ = now;
  const double with_frame = excess_bytes_ + static_cast<double>(bytes);
  if (with_frame > kMaxFrameBytes + allowed.bytes_in(kBurst)) return false;
  excess_bytes_ = with_frame;
  return true;
}

}  // namespace tidemesh
