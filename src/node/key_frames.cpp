#include "node/key_frames.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Leaves a new viewer a picture within 2 s.
constexpr Duration kKeyFrameGap = 1s;
// A request can be lost, so it may be repeated for this long as part of the same plea.
constexpr Duration kPleaLength = 900ms;
constexpr Duration kPleaCost = 6s;
constexpr Duration kPleaCredit = 2 * kPleaCost;

}  // namespace

void KeyFrameLimiter::key_frame_sent(Instant now) {
  wanted_ = false;
  quiet_until_ = now + kKeyFrameGap;
}

bool KeyFrameLimiter::poll(Instant now) {
  if (!wanted_ || now < quiet_until_) return false;
  key_frame_sent(now);
  return true;
}

bool KeyFrameAllowance::may_ask(Instant now, StreamId stream) {
  std::erase_if(accounts_, [&](const auto& entry) { return entry.second.paid_until < now; });
  Account& account = accounts_[stream];
  if (now < account.plea_ends) return true;
  if (account.paid_until > now + kPleaCredit) return false;
  account = {.plea_ends = now + kPleaLength, .paid_until = std::max(account.paid_until, now) + kPleaCost};
  return true;
}

}  // namespace tidemesh
