#include "guest/dispatch.h"

namespace tidemesh::guest {
namespace {

// As long as the pacer's longest burst, so that a host that wakes late still fills its line.
constexpr Duration kMostBacklog = 10ms;
// The transport drops what has expired, and says nothing of that.
constexpr Duration kIdleAfter = 15ms;
// Of a packet with acknowledgements or a pong.
constexpr size_t kMostBytesWithoutMedia = 160;
// Under a lasting overload thumbnails are then late, and large pictures still have time to be sent again.
constexpr Duration kLeadOfLargePictures = 15ms;
// Longer than the key frames of a new speaker take.
constexpr Duration kStandsAfter = 250ms;
constexpr Duration kLongestStandingWait = 25ms;
constexpr Duration kLeadOfSpeech = 1h;

}  // namespace

void Dispatch::add(Instant now, Instant leave_by, std::shared_ptr<Frame> frame,
                   std::span<const uint32_t> guests) {
  const Track track = track_of(frame->stream);
  const Duration lead = track == Track::speech  ? kLeadOfSpeech
                        : track == Track::video ? kLeadOfLargePictures
                                                : 0ms;
  if (jobs_.empty()) waiting_since_ = now;
  jobs_.push({leave_by - lead, now, std::move(frame), {guests.begin(), guests.end()}});
}

std::optional<Dispatch::Job> Dispatch::poll(Instant now, Rate pace) {
  if (now >= moved_at_ + kIdleAfter) handed_bytes_ = 0;
  while (next_wake(pace) <= now) {
    Job job = jobs_.top();
    jobs_.pop();
    if (track_of(job.frame->stream) != Track::thumbnail || now < waiting_since_ + kStandsAfter ||
        now < job.added_at + kLongestStandingWait)
      return job;
  }
  return std::nullopt;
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
