#include "control/key_frames.h"

#include <algorithm>
#include <utility>

namespace tidemesh {
namespace {

// Leaves a new viewer a picture within 2 s.
constexpr Duration kKeyFrameGap = 1s;
constexpr Duration kQuietSpell = 2 * kKeyFrameGap;
// A request can be lost, so it may be repeated for this long as part of the same plea.
constexpr Duration kPleaLength = 900ms;
constexpr Duration kPleaCost = 6s;
// A repeat that comes after the answer makes a second key frame.
constexpr Duration kRepeatCost = 2s;
constexpr Duration kPleaCredit = 2 * (kPleaCost + kRepeatCost);

}  // namespace

void KeyFrameLimiter::key_frame_sent() {
  wanted_ = false;
  wanted_since_ = kNever;
}

// When many turn to a camera at once, the nearest ask before the furthest have subscribed, and the furthest
// ask while the key frame is on its way to them. So it waits for the one, and then ignores the other.
bool KeyFrameLimiter::poll(Instant now) {
  if (now < asked_at_ + 2 * crossing_) wanted_ = false;
  if (!wanted_) return false;
  wanted_since_ = std::min(wanted_since_, now);
  if (now < wanted_since_ + crossing_ || (now < asked_at_ + kKeyFrameGap && !may_follow_up_)) return false;
  key_frame_sent();
  may_follow_up_ = follows_up_ && now >= asked_at_ + kQuietSpell;
  asked_at_ = now;
  return true;
}

bool KeyFrameAllowance::may_ask(Instant now, StreamId stream) {
  std::erase_if(accounts_, [&](const auto& entry) { return entry.second.paid_until < now; });
  Account& account = accounts_[stream];
  if (now < account.plea_ends) {
    if (!std::exchange(account.repeated, true)) account.paid_until += kRepeatCost;
    return true;
  }
  if (account.paid_until > now + kPleaCredit) return false;
  account = {.plea_ends = now + kPleaLength, .paid_until = std::max(account.paid_until, now) + kPleaCost};
  return true;
}

}  // namespace tidemesh
