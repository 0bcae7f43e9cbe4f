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
// An exchange that sends nothing in pauses first sends some of the quiet.
constexpr int kPacketsOfLeastHangover = 5;
// Quieter sound is a word only if it is near this caller's voice, and well above the noise of their room.
constexpr double kSurelyAWord = 32;
constexpr double kWordsBelowVoice = 12;
constexpr double kWordsAboveNoise = 10;
constexpr double kVoiceFadesInAPacket = 0.1;
constexpr double kNoiseRisesInAPacket = 0.06;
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
      packets_since_word_(kPacketsOfLeastHangover),
      voice_(kSurelyAWord - kWordsBelowVoice),
      noise_(kSurelyAWord + kWordsAboveNoise) {}

void Mouthpiece::add(ByteView packet) {
  const std::vector<float> samples = decoder_.decode(packet);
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
  if (is_filling_ && !is_paused_ && packets_since_word_ < kPacketsOfLeastHangover &&
      ++overdue_packets_ == kPacketsOfADeadLine) {
    note_lost(std::exchange(overdue_packets_, 0));
    dead_time_ += static_cast<int64_t>(kPacketsOfADeadLine) * kPacketTime;
  }
  if (is_filling_) return std::nullopt;
  std::vector<float> samples = take_packets_worth();
  if (waiting_.size() > kLeastPackets * packet_samples_ && level_of(samples) > kTalksAbove)
    samples = take_packets_worth();
  const double level = level_of(samples);
  packets_since_word_ = is_word(level) ? 0 : std::min(packets_since_word_ + 1, kPacketsOfLeastHangover);
  level_ = std::min(level, level_ + kFadeInAPacket);
  quiet_packets_ = level <= kTalksAbove ? 0 : std::min(quiet_packets_ + 1, kPacketsToFallSilent);
  if (quiet_packets_ == kPacketsToFallSilent) return std::nullopt;
  return Speech{static_cast<AudioLevel>(level_), level_only ? Bytes{} : encoder_.encode(samples)};
}

bool Mouthpiece::is_word(double level) {
  noise_ = std::min(std::max(level, noise_ - kNoiseRisesInAPacket), kTalksAbove + kWordsAboveNoise);
  if (level > std::max(noise_ - kWordsAboveNoise, kSurelyAWord)) return false;
  voice_ = std::max(std::min(level, voice_ + kVoiceFadesInAPacket), kSurelyAWord - kWordsBelowVoice);
  return level <= voice_ + kWordsBelowVoice;
}

std::vector<float> Mouthpiece::take_packets_worth() {
  const auto end = waiting_.begin() + static_cast<ptrdiff_t>(packet_samples_);
  std::vector<float> samples{waiting_.begin(), end};
  waiting_.erase(waiting_.begin(), end);
  return samples;
}

}  // namespace tidemesh::phone
