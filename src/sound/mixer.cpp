#include "sound/mixer.h"

#include <algorithm>
#include <cmath>
#include <functional>

namespace tidemesh::sound {
namespace {

// Packets are joined end to end while their capture times agree this well, which a lost one upsets.
constexpr Duration kSameBreath = 15ms;
constexpr Duration kUsualPacket = 20ms;
constexpr Duration kForgetAfter = 10s;
constexpr float kAudible = 0.02f;

}  // namespace

std::vector<float> Mix::without(const PeerId& listener) const {
  std::vector<float> rest = all;
  if (const auto own = parts.find(listener); own != parts.end())
    std::ranges::transform(rest, own->second, rest.begin(), std::minus{});
  return rest;
}

bool Mixer::add(const PeerId& source, int64_t place, ByteView packet, Duration sent) {
  Voice& voice = voice_of(source);
  const std::optional<int64_t> start = start_of(voice, place, sent);
  if (!start) return false;
  if (const std::span<const float> samples = voice.decoder.decode(packet); !samples.empty()) {
    lay(voice, *start, samples);
  } else {
    voice.damaged_until = std::max({voice.damaged_until, place, taken_}) + samples_in(kUsualPacket);
  }
  return true;
}

bool Mixer::add_samples(const PeerId& source, int64_t place, std::span<const float> samples, Duration sent) {
  Voice& voice = voice_of(source);
  const std::optional<int64_t> start = start_of(voice, place, sent);
  if (start) lay(voice, *start, samples);
  return start.has_value();
}

Mixer::Voice& Mixer::voice_of(const PeerId& source) {
  if (const auto known = voices_.find(source); known != voices_.end()) return known->second;
  return voices_.emplace(source, Voice{Decoder{sample_rate_}, media::SpeechLag{first_burst_}}).first->second;
}

// A source that sends more sound than there is time for loses the excess, before it is decoded.
std::optional<int64_t> Mixer::start_of(Voice& voice, int64_t place, Duration sent) const {
  const int64_t wanted = std::max(place, taken_);
  const bool follows_on = voice.end >= taken_ && wanted < voice.end + samples_in(kSameBreath);
  const int64_t start = follows_on ? voice.end : wanted;
  const Duration lag = time_of(std::max(start, voice.damaged_until) - wanted);
  return voice.lag.keeps(time_of(wanted), lag, sent) ? std::optional{start} : std::nullopt;
}

void Mixer::lay(Voice& voice, int64_t start, std::span<const float> samples) {
  voice.ahead.resize(static_cast<size_t>(start - taken_));
  voice.ahead.insert(voice.ahead.end(), samples.begin(), samples.end());
  voice.end = start + std::ssize(samples);
  end_ = std::max(end_, voice.end);
  if (std::ranges::any_of(samples, [](float sample) { return std::abs(sample) > kAudible; }))
    voice.loud_until = voice.end;
}

Mix Mixer::take(size_t samples) {
  Mix mix{std::vector<float>(samples), {}};
  for (auto& [id, voice] : voices_) {
    if (voice.ahead.empty()) continue;
    const auto last = voice.ahead.begin() + static_cast<ptrdiff_t>(std::min(samples, voice.ahead.size()));
    std::vector<float>& part = mix.parts.try_emplace(id, voice.ahead.begin(), last).first->second;
    voice.ahead.erase(voice.ahead.begin(), last);
    part.resize(samples);
    std::ranges::transform(mix.all, part, mix.all.begin(), std::plus{});
  }
  taken_ += static_cast<int64_t>(samples);
  end_ = std::max(end_, taken_);
  std::erase_if(voices_, [&](const auto& entry) {
    return std::max(entry.second.end, entry.second.damaged_until) + samples_in(kForgetAfter) < taken_;
  });
  return mix;
}

std::vector<PeerId> Mixer::speakers() const {
  std::vector<PeerId> ids;
  for (const auto& [id, voice] : voices_) {
    if (voice.loud_until && *voice.loud_until + sample_rate_ > taken_) ids.push_back(id);
  }
  return ids;
}

}  // namespace tidemesh::sound
