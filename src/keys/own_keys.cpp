#include "keys/own_keys.h"

namespace tidemesh {
namespace {

// In a flood of orders. With the lead, each is still obeyed well within a second.
constexpr Duration kLeastGap = 250ms;
// Until a closing's roll has come, for 10 s at most, a node goes on serving those whom it served. Whoever got
// a key in that way loses it now.
constexpr Duration kFirstRenewal = 15s;

}  // namespace

std::optional<Duration> KeySchedule::poll(Instant now, const meeting::BarrierNames& in_force, bool is_sending,
                                          size_t lapsed) {
  const bool begins = !std::exchange(was_sending_, is_sending);
  if (!is_sending) return std::nullopt;
  const bool has_changed = in_force != named_ || lapsed != lapsed_;
  if (has_changed ? !begins && now < drawn_at_ + kLeastGap : now < renew_at_) return std::nullopt;
  named_ = in_force;
  lapsed_ = lapsed;
  drawn_at_ = now;
  renew_at_ = now + (has_changed ? kFirstRenewal : kKeyRenewal);
  // One who begins may have had those orders for long, and its key travels with its first frames.
  return begins && has_changed ? 0ms : kKeyLead;
}

void OwnKeys::add(const MediaKey& key, Instant from) {
  drop_superseded(from - kKeyLead);
  drawn_.emplace(key.number, Drawn{from, Aead{key.secret}});
}

void OwnKeys::drop_superseded(Instant now) {
  for (auto each = drawn_.begin(); each != drawn_.end(); ++each) {
    if (each->second.from <= now) drawn_.erase(drawn_.begin(), each);
  }
}

void OwnKeys::encrypt(Instant now, Track track, FrameNumber number, PlainFrame& frame) {
  drop_superseded(now);
  if (drawn_.empty() || now < drawn_.begin()->second.from) return;
  frame.key_number = drawn_.begin()->first;
  mask_frame(drawn_.begin()->second.cipher, track, number, frame.data);
}

}  // namespace tidemesh
