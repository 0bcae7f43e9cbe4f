#include "phone/mouthpiece.h"

#include <algorithm>
#include <utility>

#include "sound/speech_meter.h"

namespace tidemesh::phone {
namespace {

using sound::level_of;

// The buffer starts at the first, grows with each late packet up to the second, and shrinks in pauses.
constexpr size_t kLeastPackets = 2;
constexpr size_t kMostPackets = 15;
// In dB below full scale. Speech on a telephone is near 26, and an idle line below 60.
constexpr double kTalksAbove = 52;
constexpr int kPacketsToFallSilent = 25;
constexpr Cadence::Sender kExchange{
    .least_hangover = 100ms, .surely_a_word = 32, .words_above_noise = 10, .voice_at_first = 20};
constexpr size_t kPacketsOfABreak = 25;
constexpr size_t kPacketsOfADeadLine = 100;
constexpr double kFadeInAPacket = 0.5;  // in dB, so that a level outlasts the gaps between words
constexpr int kSpeechComplexity = 3;

}  // namespace

Mouthpiece::Mouthpiece(LineCodec codec)
    : packet_samples_(packet_samples(codec)),
      decoder_(codec),
      encoder_(
          {sample_rate_of(codec), Rate::from_kbps(codec == LineCodec::opus ? 24 : 16), kSpeechComplexity}),
      quiet_packets_(kPacketsToFallSilent),
      cadence_(kExchange) {}

void Mouthpiece::add(ByteView packet) {
  const std::vector<float> samples = decoder_.decode(packet);
  // The packets' numbers show nothing if they are of another source now.
  if (!is_paused_ && cadence_.is_in_mid_word() && dead_time_ == 0s && overdue_packets_ >= kPacketsOfABreak) {
    dropped_samples_ += overdue_packets_ * packet_samples_;
    idle_for_ = {};
  }
  if (!is_paused_) cadence_.note_pause(idle_for_);
  idle_for_ = {};
  overdue_packets_ = 0;
  is_paused_ = false;
  dead_time_ = {};
  if (waiting_.size() < kMostPackets * packet_samples_) {
    waiting_.insert(waiting_.end(), samples.begin(), samples.end());
  } else if (level_of(samples) <= kTalksAbove) {
    dropped_samples_ += samples.size();
  }
}

void Mouthpiece::note_lost(size_t packets) {
  if (quiet_packets_ < kPacketsToFallSilent) dropped_samples_ += packets * packet_samples_;
}

Duration Mouthpiece::take_dead_time() {
  idle_for_ = {};
  overdue_packets_ = 0;
  return std::exchange(dead_time_, {});
}

void Mouthpiece::end_sentence() {
  quiet_packets_ = kPacketsToFallSilent;
  note_pause();
}

uint32_t Mouthpiece::take_lost() {
  return static_cast<uint32_t>(std::exchange(dropped_samples_, dropped_samples_ % packet_samples_) /
                               packet_samples_);
}

std::optional<Mouthpiece::Speech> Mouthpiece::take(bool level_only) {
  is_filling_ = waiting_.size() < (is_filling_ ? kLeastPackets : 1) * packet_samples_;
  if (is_filling_) idle_for_ += kPacketTime;
  if (is_filling_ && !is_paused_ && (cadence_.is_in_mid_word() || cadence_.sends_its_pauses()) &&
      ++overdue_packets_ == kPacketsOfADeadLine) {
    dropped_samples_ += std::exchange(overdue_packets_, 0) * packet_samples_;
    dead_time_ += static_cast<int64_t>(kPacketsOfADeadLine) * kPacketTime;
  }
  if (is_filling_) return std::nullopt;
  std::vector<float> samples = take_packets_worth();
  if (waiting_.size() > kLeastPackets * packet_samples_ && level_of(samples) > kTalksAbove)
    samples = take_packets_worth();
  const double level = level_of(samples);
  cadence_.hear(level, kPacketTime);
  level_ = std::min(level, level_ + kFadeInAPacket);
  quiet_packets_ = level <= kTalksAbove ? 0 : std::min(quiet_packets_ + 1, kPacketsToFallSilent);
  if (quiet_packets_ == kPacketsToFallSilent) return std::nullopt;
  return Speech{static_cast<AudioLevel>(level_), level_only ? Bytes{} : encoder_.encode(samples)};
}

std::vector<float> Mouthpiece::take_packets_worth() {
  const auto end = waiting_.begin() + static_cast<ptrdiff_t>(packet_samples_);
  std::vector<float> samples{waiting_.begin(), end};
  waiting_.erase(waiting_.begin(), end);
  return samples;
}

}  // namespace tidemesh::phone
