#include "estimate/relapses.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr int kSecond = 10;
// Anything shorter is a stall, and does not cut rates.
constexpr int kLeastSpell = 2 * kSecond;
constexpr int kCuredAfter = 4 * kSecond;
// Twice the period with which meetings of 600 swung.
constexpr int kWaryFor = 50 * kSecond;
// Each try costs a fifth or more of the frames for 4 s. With 60 s here, 62 peers on five cores played 98.4%.
constexpr int kFirstPatience = 300 * kSecond;
constexpr int kMostPatience = 2400 * kSecond;
constexpr int kPatienceGrows = 2;
constexpr double kSafeShare = 0.8;

}  // namespace

void Relapses::update(bool late, Rate load) {
  limited_for_ = std::max(limited_for_ - 1, 0);
  wary_for_ = std::max(wary_for_ - 1, 0);
  well_for_ = late ? 0 : std::min(well_for_ + 1, kCuredAfter);
  if (well_for_ == kCuredAfter) {
    if (late_for_ >= kLeastSpell) wary_for_ = limited_for_ + kWaryFor;
    late_for_ = 0;
  }
  if (!late || late_for_ == kLeastSpell) return;
  if (late_for_ == 0) onset_ = load;
  if (++late_for_ < kLeastSpell) return;
  patience_ = wary_for_ > 0 ? std::clamp(patience_ * kPatienceGrows, kFirstPatience, kMostPatience) : 0;
  limited_for_ = patience_;
  limit_ = onset_ * kSafeShare;
}

std::optional<Rate> Relapses::limit() const {
  return limited_for_ > 0 ? std::optional{limit_} : std::nullopt;
}

}  // namespace tidemesh
