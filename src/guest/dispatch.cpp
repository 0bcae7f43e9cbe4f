#include "guest/dispatch.h"

namespace tidemesh::guest {
namespace {

// With 10 ms, key frames shared the line and took 20, of which no mix or resend knew.
constexpr Duration kMostBacklog = 1ms;
// The transport drops what has expired, and says nothing of that.
constexpr Duration kIdleAfter = 15ms;
// Of a packet with acknowledgements or a pong.
constexpr size_t kMostBytesWithoutMedia = 160;
// Under a lasting overload thumbnails are then late, and large pictures still have time to be sent again.
constexpr Duration kLeadOfLargePictures = 15ms;
// Longer than the key frames of a new speaker take.
constexpr Duration kStandsAfter = 250ms;
// A loss breaks a picture until its next key frame, so the same few tiles bear them all.
constexpr Duration kLongestStandingWait = 40ms;
constexpr Duration kWaitForEachLesserTile = 6ms;
// A frame that has waited less came too late, or its guest is too far.
constexpr Duration kWaitThatIsToBlame = 10ms;
constexpr size_t kFewestThatTell = 50;
constexpr Duration kLeadOfSpeech = 1h;

}  // namespace

void Dispatch::add(Instant now, Instant leave_by, std::shared_ptr<Frame> frame,
                   std::span<const uint32_t> guests, size_t lesser_tiles) {
  const Track track = track_of(frame->stream);
  const Duration lead = track == Track::speech  ? kLeadOfSpeech
                        : track == Track::video ? kLeadOfLargePictures
                                                : 0ms;
  if (jobs_.empty()) waiting_since_ = now;
  const Instant stale_at =
      track == Track::thumbnail
          ? now + kLongestStandingWait + kWaitForEachLesserTile * static_cast<int>(lesser_tiles)
          : kNever;
  added_ += guests.size();
  jobs_.push({leave_by - lead, now, stale_at, std::move(frame), {guests.begin(), guests.end()}});
}

std::optional<Dispatch::Job> Dispatch::poll(Instant now, Rate pace) {
  if (now >= moved_at_ + kIdleAfter) handed_bytes_ = 0;
  while (next_wake(pace) <= now) {
    Job job = jobs_.top();
    jobs_.pop();
    if (now < waiting_since_ + kStandsAfter || now < job.stale_at) return job;
    dropped_ += job.guests.size();
  }
  return std::nullopt;
}

bool Dispatch::stands(Instant now) const { return !jobs_.empty() && now >= waiting_since_ + kStandsAfter; }

void Dispatch::note_too_late(Instant now, const Job& job) {
  dropped_ += now >= job.added_at + kWaitThatIsToBlame;
}

double Dispatch::take_dropped_share() {
  const size_t dropped = std::exchange(dropped_, 0);
  return static_cast<double>(dropped) /
         static_cast<double>(std::max({std::exchange(added_, 0), dropped, kFewestThatTell}));
}

Instant Dispatch::next_wake(Rate pace) const {
  if (jobs_.empty()) return kNever;
  const bool may_go =
      handed_bytes_ == 0 || backlog(pace) < kMostBacklog || !is_picture(jobs_.top().frame->stream);
  return may_go ? kLongAgo : moved_at_ + kIdleAfter;
}

void Dispatch::note_handed(Instant now, size_t bytes) {
  if (std::exchange(handed_bytes_, handed_bytes_ + bytes) == 0) moved_at_ = now;
}

void Dispatch::note_sent(Instant now, size_t bytes, bool more_waits) {
  if (bytes > kMostBytesWithoutMedia) handed_bytes_ -= std::min(bytes, handed_bytes_);
  if (!more_waits) handed_bytes_ = 0;
  moved_at_ = now;
}

}  // namespace tidemesh::guest
