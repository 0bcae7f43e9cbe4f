#include "demo/speaker.h"

#include <algorithm>
#include <utility>

#include "scenario/cast.h"

namespace tidemesh::lab {
namespace {

constexpr RateRange kRates{Rate::from_kbps(100), Rate::from_kbps(400)};
constexpr Duration kPictureInterval = Duration{1s} / kFramesPerSecond;
constexpr Duration kKeyFrameInterval = 10s;
constexpr int kThumbnailHeightPx = 180;
constexpr Duration kMaxBehind = 200ms;

// Gives the tick that is due and moves on. A host that cannot keep up skips ticks, as a camera would.
Instant take_tick(Instant& next, Duration interval) {
  const Duration behind = api_now() - next;
  if (behind > kMaxBehind) next += behind / interval * interval;
  return std::exchange(next, next + interval);
}

bool take_key(Instant& next, Instant at) {
  if (at < next) return false;
  next = at + kKeyFrameInterval;
  return true;
}

}  // namespace

Speaker::Speaker(Client client, size_t index, int height_px, const Conversation& conversation, Instant start)
    : client_(std::move(client)),
      index_(index),
      conversation_(conversation),
      start_(start),
      portrait_(persona_of(index).hair, index, height_px),
      video_(height_px * 16 / 9, height_px, kFramesPerSecond),
      small_picture_(kThumbnailHeightPx),
      thumbnail_(small_picture_.width_px(), kThumbnailHeightPx, kFramesPerSecond / 2),
      // Real cameras do not tick together.
      next_picture_(start + from_ms(Random{index}.between(0, to_ms(kPictureInterval)))),
      next_speech_(conversation.has_part(index) ? start + kSpeechInterval : kNever) {}

Result<> Speaker::run(std::stop_token stop) {
  Result<> fine =
      client_.send(api::SetThumbnail{kUsualThumbnailRate})
          .and_then([&] { return client_.send(api::SetCamera{kRates}); })
          .and_then([&] { return client_.send(api::SetMicrophone{conversation_.has_part(index_)}); });
  while (fine && !stop.stop_requested()) {
    fine = listen_until(std::min(next_picture_, next_speech_)).and_then([&] {
      return next_speech_ <= next_picture_ ? send_speech() : send_picture();
    });
  }
  return fine;
}

Result<> Speaker::listen_until(Instant until) {
  for (;;) {
    const auto notice = client_.wait(std::max(until - api_now(), Duration{}));
    if (!notice) return tl::unexpected{notice.error()};
    if (!*notice) return {};
    if (const auto* target = std::get_if<TargetRate>(&**notice)) target_ = target->rate;
    if (const auto* limit = std::get_if<FrameRateLimit>(&**notice))
      most_per_second_ = limit->per_second > 0 ? limit->per_second : kFramesPerSecond;
    if (std::holds_alternative<KeyFrameWanted>(**notice)) next_key_frame_ = kLongAgo;
    if (std::holds_alternative<ThumbnailKeyWanted>(**notice)) next_thumbnail_key_ = kLongAgo;
  }
}

Result<> Speaker::send_picture() {
  const Instant at = take_tick(next_picture_, kPictureInterval);
  pictures_due_ = pictures_due_ % kFramesPerSecond + most_per_second_;
  if (target_ == Rate{} || pictures_due_ < kFramesPerSecond) return {};
  // The encoders divide their rates as if they were given every picture.
  const double larger = static_cast<double>(kFramesPerSecond) / most_per_second_;
  const Canvas& picture = portrait_.draw(at - start_, conversation_.loudness(index_, at - start_));
  const Result<> sent =
      publish(Track::video, video_.encode(picture, target_ * larger, take_key(next_key_frame_, at)), at);
  if (!sent || pictures_++ % 2 == 1) return sent;
  small_picture_.copy(picture);
  const bool key = take_key(next_thumbnail_key_, at);
  return publish(Track::thumbnail, thumbnail_.encode(small_picture_, kUsualThumbnailRate * larger, key), at);
}

Result<> Speaker::send_speech() {
  // A packet is complete one interval after it began.
  const Instant at = take_tick(next_speech_, kSpeechInterval) - kSpeechInterval;
  const auto sound = conversation_.sound(index_, at - start_);
  if (sound.empty()) return {};
  return publish(Track::speech, speech_.encode(sound.first<kSamplesPerPacket>()), at);
}

Result<> Speaker::publish(Track track, EncodedFrame frame, Instant captured_at) {
  if (frame.data.empty()) return {};
  frame.info.capture_lead = std::clamp<Duration>(api_now() - captured_at, {}, 1s);
  return client_.publish(track, frame.info, frame.data).map([](Instant) {});
}

}  // namespace tidemesh::lab
