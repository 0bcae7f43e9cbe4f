#include "rate/target.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "rate/smoothing.h"

namespace tidemesh {
namespace {

// Prices count up to this far outside the range, so that noise around the ceiling does not pull the target
// off it.
constexpr double kOverhang = 1.15;
constexpr Duration kRecentMemory = 200ms;

// A price has fallen once its shortfall beyond the least, summed over time, is proof enough. So a fall by a
// quarter or more is believed in 0.3 s, one by a tenth in 2 s, and a single wild price never.
constexpr double kLeastFall = 0.08;
constexpr double kMostShortfall = 0.2;
constexpr double kProofOfFallS = 0.05;
constexpr Duration kUntried = 500ms;  // a ceiling that has not held this long needs no disproving
// A small rise is not worth a move of its own: gauges find a little more for 10 s after an untold shrink.
constexpr double kLeastRise = 0.12;
constexpr Duration kConfirmation = 400ms;  // a price leaps for a moment whenever a gateway changes hands
// A new camera goes by a low guess at first, and must then catch up with the others in full.
constexpr Duration kYoung = 4s;
constexpr double kLeastRiseWhileYoung = 0.03;

// The first price in an overload is about right. Then gateways hand over, which is load too, and it dips by
// up to a quarter. With ten times the usual round trips, following that took 6 to 7 s to settle. So it
// still did on two seeds of eight, when the dip was taken to be over after 3.5 s.
constexpr Duration kDipFrom = 1s;
constexpr Duration kDipUntil = 5s;
constexpr double kDeepestDip = 0.3;
constexpr double kDipHeeded = 0.05;

// Between jumps the target is an average whose memory grows with the time since the last.
constexpr double kMemoryGrowth = 0.7;
constexpr Duration kWeightOfRest = 1500ms;  // what a rest counts as, however long
constexpr Duration kShortestMemory = 300ms;
constexpr Duration kLongestMemory = 4s;

// News ends a rest only if the price moves with it. It is no occasion to make up for what was overlooked.
constexpr Duration kNewsShowsWithin = 2s;
constexpr Duration kUsualMemory = 3s;
constexpr Duration kFollowsAfterNews = 4s;
constexpr Duration kFollowsAfterJump = 5s;

// Promise 4 allows 10 s from a change, whatever the price does meanwhile. News takes up to 2 s to get here.
constexpr Duration kStillAfterStart = 9500ms;
constexpr Duration kStillAfterChange = 8s;
constexpr Duration kStillAfterNews = 6500ms;  // which itself lasts for the rest

// Until it is still, it also follows a price that moves by itself. These end within promise 3's grace, and
// promise 4's.
constexpr double kFallThatWakes = 0.17;
constexpr Duration kFallWakesAfter = 2500ms;
constexpr double kRiseThatWakes = 0.25;
constexpr Duration kRiseWakesAfter = 5s;
// With no sign of a change, a price has just wandered: following it in seconds broke promise 4 in 23 harsh
// meetings, and saved promise 3 in none. This is only so that no rate stays far wrong for good.
constexpr double kFallThatEndsStillness = 0.3;
constexpr Duration kStillnessEndsAfter = 30s;

}  // namespace

Target::Target(RateRange range, Instant now)
    : range_(range),
      started_at_(now),
      updated_at_(now),
      recent_(std::log(range.max.kbps() * kOverhang)),
      settled_(recent_),
      usual_(recent_),
      distrust_(recent_),
      mean_since_(now),
      rests_at_(now + kFollowsAfterJump),
      still_at_(now + kStillAfterStart) {}

void Target::set_range(RateRange range, Instant now) {
  range_ = range;
  rests_at_ = now + kFollowsAfterJump;
  still_at_ = now + kStillAfterStart;
}

void Target::on_change(Instant now) { still_at_ = std::max(still_at_, now + kStillAfterChange); }

void Target::update(Instant now, std::optional<Rate> price, bool news) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const Rate highest = range_.max * kOverhang;
  const double latest = without_dip(
      now, std::log(std::clamp(price.value_or(highest), range_.min * (1 / kOverhang), highest).kbps()));
  recent_ += (latest - recent_) * weight_of(elapsed, kRecentMemory);

  if (news) news_at_ = now;
  still_at_ = std::max(still_at_, news_at_ + kStillAfterNews);
  if (now >= rests_at_ && now - news_at_ < kNewsShowsWithin && has_moved(latest)) {
    mean_since_ = now - kWeightOfRest;
    rests_at_ = now + kFollowsAfterNews;
  }
  usual_ += (recent_ - usual_) * weight_of(elapsed, kUsualMemory);
  if (now < rests_at_) {
    follow(now, elapsed, latest);
  } else {
    rest(now);
  }
  distrust_.observe(now, elapsed, settled_);
}

double Target::without_dip(Instant now, double latest) const {
  const bool dip = now - fell_at_ > kDipFrom && now - fell_at_ < kDipUntil && settled_ - latest < kDeepestDip;
  return dip ? std::max(latest, settled_ - kDipHeeded) : latest;
}

void Target::follow(Instant now, Duration elapsed, double latest) {
  if (has_fallen(now, elapsed, latest)) jump(now, latest);
  const bool above = is_above(now - started_at_ < kYoung ? kLeastRiseWhileYoung : kLeastRise);
  above_since_ = above ? std::min(above_since_, now) : kNever;
  if (now - above_since_ >= kConfirmation + distrust_.wait()) jump(now, recent_);
  below_since_ = kNever;

  const Duration memory =
      std::clamp(from_ms(to_ms(now - mean_since_) * kMemoryGrowth), kShortestMemory, kLongestMemory);
  const double step = (recent_ - settled_) * weight_of(elapsed, memory);
  const bool may_creep_up = now - jumped_at_ < kFollowsAfterJump && distrust_.wait() == Duration{};
  if (step < 0 || may_creep_up) settled_ += step;
}

void Target::rest(Instant now) {
  shortfall_s_ = 0;
  const bool still = now >= still_at_;
  const bool below = level() - recent_ > (still ? kFallThatEndsStillness : kFallThatWakes);
  below_since_ = below ? std::min(below_since_, now) : kNever;
  above_since_ = is_above(kRiseThatWakes) ? std::min(above_since_, now) : kNever;
  const bool fell = now - below_since_ >= (still ? kStillnessEndsAfter : kFallWakesAfter);
  const bool rose = now - above_since_ >= (still ? kStillnessEndsAfter : kRiseWakesAfter) + distrust_.wait();
  if (!fell && !rose) return;
  if (still) on_change(now);
  jump(now, recent_);
}

bool Target::has_moved(double latest) const {
  const bool fell = latest < usual_ - kLeastFall;
  const bool rose = recent_ > usual_ + kLeastRise;
  return (fell && latest < level() - kLeastFall) || is_above(rose ? kLeastRise : kRiseThatWakes);
}

bool Target::has_fallen(Instant now, Duration elapsed, double latest) {
  if (rate() == range_.min) return false;
  const double shortfall = level() - latest - kLeastFall;
  shortfall_s_ = std::max(shortfall_s_ + std::min(shortfall, kMostShortfall) * to_seconds(elapsed), 0.0);
  return shortfall_s_ > (now - started_at_ < kUntried ? 0 : kProofOfFallS);
}

// Any rise counts that would restore the full rate.
bool Target::is_above(double by) const {
  const double ceiling = std::log(range_.max.kbps());
  return settled_ < ceiling && (recent_ - settled_ > by || recent_ > ceiling);
}

void Target::jump(Instant now, double to) {
  if (to < settled_ && now - started_at_ > kYoung) fell_at_ = now;
  settled_ = recent_ = usual_ = to;
  shortfall_s_ = 0;
  above_since_ = below_since_ = kNever;
  mean_since_ = jumped_at_ = now;
  rests_at_ = std::min(now + kFollowsAfterJump, still_at_);
}

double Target::level() const { return std::log(rate().kbps()); }

Rate Target::rate() const { return std::clamp(Rate::from_kbps(std::exp(settled_)), range_.min, range_.max); }

}  // namespace tidemesh
