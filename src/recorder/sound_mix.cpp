#include "recorder/sound_mix.h"

#include <algorithm>
#include <cmath>

namespace tidemesh::recorder {
namespace {

// Packets are joined end to end while their capture times agree this well, which a lost one upsets.
constexpr int64_t kSameBreath = kSampleRate * 15 / 1000;
constexpr int64_t kUsualPacket = kSampleRate / 50;
constexpr int64_t kForgetAfter = 10 * kSampleRate;
constexpr float kAudible = 0.02f;
// 3 dB below full scale, since AAC overshoots a sudden sound by nearly a third.
constexpr float kCeiling = 0.7f;
constexpr float kReleasePerSample = 1 / (0.2f * kSampleRate);

Duration time_of(int64_t samples) { return Duration{samples * 1'000'000 / kSampleRate}; }

}  // namespace

bool SoundMix::add(const PeerId& source, int64_t place, ByteView packet, Duration sent) {
  Voice& voice = voices_[source];
  const int64_t wanted = std::max(place, taken_);
  const int64_t start = voice.end >= taken_ && wanted < voice.end + kSameBreath ? voice.end : wanted;
  // A source that sends more sound than there is time for loses the excess, before it is decoded.
  const Duration lag = time_of(std::max(start, voice.damaged_until) - wanted);
  if (!voice.lag.keeps(time_of(wanted), lag, sent)) return false;
  const Av<AVFrame> sound = voice.decoder.decode(packet);
  if (!sound || sound->format != AV_SAMPLE_FMT_FLTP) {
    voice.damaged_until = std::max(voice.damaged_until, wanted) + kUsualPacket;
    return true;
  }
  voice.end = start + sound->nb_samples;
  ahead_.resize(std::max(ahead_.size(), static_cast<size_t>(voice.end - taken_)));
  auto to = ahead_.begin() + (start - taken_);
  for (const float sample :
       std::span{reinterpret_cast<const float*>(sound->data[0]), static_cast<size_t>(sound->nb_samples)}) {
    if (std::abs(sample) > kAudible) voice.loud_until = voice.end;
    *to++ += std::isfinite(sample) ? sample : 0;
  }
  return true;
}

void SoundMix::take(std::span<float> out) {
  ahead_.resize(std::max(ahead_.size(), out.size()));
  for (float& sample : out) {
    gain_ = std::min(gain_ + (1 - gain_) * kReleasePerSample,
                     kCeiling / std::max(std::abs(ahead_.front()), kCeiling));
    sample = ahead_.front() * gain_;
    ahead_.pop_front();
  }
  taken_ += std::ssize(out);
  std::erase_if(voices_, [&](const auto& entry) {
    return std::max(entry.second.end, entry.second.damaged_until) + kForgetAfter < taken_;
  });
}

std::vector<PeerId> SoundMix::speakers() const {
  std::vector<PeerId> ids;
  for (const auto& [id, voice] : voices_) {
    if (voice.loud_until && *voice.loud_until + kSampleRate > taken_) ids.push_back(id);
  }
  return ids;
}

}  // namespace tidemesh::recorder
