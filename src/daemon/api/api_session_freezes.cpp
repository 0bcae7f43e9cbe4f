#include "daemon/api/api_session.h"
#include "daemon/api/hub.h"
#include "media/opus.h"
#include "overview/overseer.h"

// What a page, or a feed, has missed or failed to send because it did not run.
namespace tidemesh {
namespace {

// A page that is well speaks every 2 s.
constexpr Duration kPlayerSpeaksWithin = 5s;
constexpr Duration kFrozenPlayerIsNotedEvery = 500ms;
// It asks for the clock twice a second, or at least once while it is hidden and its microphone is on.
constexpr Duration kSpeakerFreezesAfter = 2s;
constexpr Duration kSpeechFrame = 20ms;
constexpr uint32_t kMostFramesSkipped = 1h / kSpeechFrame;
constexpr uint16_t kAllFramesOfAReading = 1000;

}  // namespace

Result<> ApiSession::handle(const Playback& request) {
  hub_.node().overseer().note_playback(request);
  playback_due_ = hub_.host().now() + kPlayerSpeaksWithin;
  return {};
}

// The node gets every frame in time for a page that is frozen, but its user has none of them.
void ApiSession::notice_frozen_player() {
  const Instant now = hub_.host().now();
  if (now < playback_due_) return;
  playback_due_ = now + kFrozenPlayerIsNotedEvery;
  if (hub_.holds_flag(*this, meeting::Signal::Kind::present))
    hub_.node().overseer().note_playback({.dropped = kAllFramesOfAReading, .lag_ms = 1000});
}

// Silence sends nothing, so nobody else could tell a page that is frozen from a user who says nothing.
void ApiSession::notice_frozen_speaker() {
  const Instant now = hub_.host().now();
  // If it is this node that has not run, what the page has sent is yet to be read.
  if (now > std::exchange(flushed_at_, now) + kSpeakerFreezesAfter) heard_until_ = now;
  if (playback_due_ == kNever || !hub_.publishes(*this, Track::speech) ||
      now < heard_until_ + kSpeakerFreezesAfter)
    return;
  skip_own_speech(static_cast<uint32_t>((now - std::exchange(heard_until_, now)) / kSpeechFrame));
}

void ApiSession::skip_own_speech(uint32_t frames) {
  const Instant now = hub_.host().now();
  broken_speech_.end_sentence();
  if (!hub_.check_caught_up()) return;
  const api::Publish silence{
      .track = Track::speech, .info = {.key = true, .codec = Codec::opus}, .data = media::kOpusSilence};
  // A latecomer sees a gap only between two frames.
  for (const uint32_t skipped : {0U, std::min(frames, kMostFramesSkipped)}) {
    if (!hub_.node().skip_speech(skipped)) break;
    if (const auto number = hub_.node().publish(now, now, silence.track, silence.info, silence.data))
      hub_.echo(*this, silence, now, *number);
  }
  hub_.host().on_request();
}

// That shows a shorter freeze too, and one of the program behind a feed.
void ApiSession::notice_broken_speech(const api::Publish& frame, Instant handed_at) {
  if (playback_due_ == kNever || frame.track != Track::speech || frame.info.codec != Codec::opus) return;
  if (const uint32_t lost = broken_speech_.count_lost(handed_at - frame.info.capture_lead, frame.data))
    hub_.node().skip_speech(lost);
}

}  // namespace tidemesh
