#include "daemon/api/api_session.h"
#include "daemon/api/hub.h"
#include "media/opus.h"
#include "overview/overseer.h"
#include "session/local_guests.h"

// What a page, or a feed, has missed or failed to send because it did not run.
namespace tidemesh {
namespace {

// A page that is well speaks every 2 s.
constexpr Duration kPlayerSpeaksWithin = 5s;
constexpr Duration kFrozenPlayerIsNotedEvery = 500ms;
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

void ApiSession::skip_own_speech(uint32_t frames) {
  const Instant now = hub_.host().now();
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

Result<> ApiSession::handle(const api::Tally& request) {
  const Instant now = hub_.host().now();
  if (guests_->is_a_bridge()) return guests_->tally_speech(now, request);
  tallies_ = true;
  // Frames that are held have no numbers yet, and so are not counted.
  if (hub_.publishes(*this, Track::speech) && (held_.empty() || !request.is_whole))
    hub_.node().tally_speech(now, request.is_whole);
  return {};
}

Result<> ApiSession::handle(const api::GetUnknownSpeech& request) {
  const Instant now = hub_.host().now();
  if (!std::exchange(keeps_speech_, true)) hub_.node().keep_speech(now, true);
  const std::optional<Instant> end =
      request.end ? std::optional{std::min(hub_.api_clock().to_host(*request.end), now)} : std::nullopt;
  owed_unknown_ = {request.end, hub_.node().unknown_speech(now, end)};
  for (UnknownSpan& span : owed_unknown_->spans) {
    span.from = hub_.api_clock().to_api(span.from);
    span.to = hub_.api_clock().to_api(span.to);
  }
  // Somebody who is kept out learns nothing of who is in.
  if (!hub_.check_may_read()) owed_unknown_->spans.clear();
  return {};
}

}  // namespace tidemesh
