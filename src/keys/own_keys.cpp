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
                                          size_t lapsed, Listeners listeners) {
  const bool begins = !std::exchange(was_sending_, is_sending);
  if (!is_sending) return std::nullopt;
  const bool has_changed = in_force != named_ || lapsed != lapsed_;
  const bool has_moved = listeners.audience != listeners_.audience;
  const bool has_other_company = listeners.edition != listeners_.edition;
  const Instant due_at = has_changed         ? drawn_at_ + kLeastGap
                         : has_other_company ? drawn_at_ + kKeyLead
                                             : renew_at_;
  // One who begins may have had those orders for long, and its key travels with its first frames.
  const bool is_at_once = has_moved || (begins && (has_changed || has_other_company));
  if (!is_at_once && now < due_at) return std::nullopt;
  listeners_ = listeners;
  named_ = in_force;
  lapsed_ = lapsed;
  drawn_at_ = now;
  renew_at_ = now + (has_changed ? kFirstRenewal : kKeyRenewal);
  return is_at_once ? 0ms : kKeyLead;
}

void OwnKeys::add(const MediaKey& key, Instant from) {
  drop_superseded(from - kKeyLead);
  drawn_.emplace(key.number, Drawn{from, Aead{key.secret}, key.audience});
}

void OwnKeys::drop_superseded(Instant now) {
  for (auto each = drawn_.begin(); each != drawn_.end(); ++each) {
    if (each->second.from <= now) drawn_.erase(drawn_.begin(), each);
  }
}

AudienceId OwnKeys::audience(Instant now) {
  drop_superseded(now);
  const bool has_key = !drawn_.empty() && drawn_.begin()->second.from <= now;
  return has_key ? drawn_.begin()->second.audience : AudienceId::main_room;
}

void OwnKeys::encrypt(Instant now, Track track, FrameNumber number, PlainFrame& frame) {
  drop_superseded(now);
  if (drawn_.empty() || now < drawn_.begin()->second.from) return;
  frame.key_number = drawn_.begin()->first;
  mask_frame(drawn_.begin()->second.cipher, track, number, frame.data);
}

}  // namespace tidemesh
