#include "captions/utterances.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidemesh::captions {
namespace {

// 50 dB below full scale, or 26 dB below the speaker's loudest, is no speech.
constexpr float kQuiet = 0.003F;
constexpr float kQuietOfPeak = 0.05F;
// No caption shows until its utterance has ended, so a long one ends at any gap between words.
constexpr Duration kSentencePause = 400ms;
constexpr Duration kWordPause = 60ms;
constexpr Duration kLong = 4s;
constexpr Duration kLongest = 8s;
// An engine finds words even in a click.
constexpr Duration kShortestWord = 140ms;
// A word's first sound may be soft.
constexpr Duration kLeadIn = 200ms;

float loudness_of(std::span<const float> samples) {
  return std::sqrt(std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.F) /
                   static_cast<float>(samples.size()));
}

}  // namespace

Bytes to_wav(std::span<const float> samples) {
  Bytes wav;
  Writer out{wav};
  const auto tag = [&](std::string_view letters) { wav.insert(wav.end(), letters.begin(), letters.end()); };
  const auto bytes = static_cast<uint32_t>(2 * samples.size());
  tag("RIFF");
  out.u32(36 + bytes);
  tag("WAVEfmt ");
  out.u32(16);
  out.u16(1);  // PCM
  out.u16(1);  // channel
  out.u32(kSampleRate);
  out.u32(2 * kSampleRate);
  out.u16(2);
  out.u16(16);
  tag("data");
  out.u32(bytes);
  for (const float sample : samples)
    out.u16(static_cast<uint16_t>(std::lround(INT16_MAX * std::clamp(sample, -1.F, 1.F))));
  return wav;
}

std::vector<Utterance> UtteranceCutter::add(Instant at, const sound::Mix& mix) {
  for (const auto& [id, part] : mix.parts) open_.try_emplace(id, Open{{id, at}});
  std::vector<Utterance> ended;
  for (auto each = open_.begin(); each != open_.end();) {
    Open& open = each->second;
    std::vector<float>& samples = open.utterance.samples;
    samples.resize(samples.size() + kStepSamples);
    const std::span step = std::span{samples}.last(kStepSamples);
    const auto part = mix.parts.find(each->first);
    if (part != mix.parts.end()) std::ranges::copy(part->second, step.begin());
    const float loudness = loudness_of(step);
    open.peak = std::max(open.peak, loudness);
    const bool is_loud = loudness > std::max(kQuiet, kQuietOfPeak * open.peak);
    open.length += kStep;
    open.loud_for += is_loud ? kStep : Duration{};
    open.pause = is_loud ? Duration{} : open.pause + kStep;
    if (open.loud_for == 0s && open.length > kLeadIn) {
      samples.erase(samples.begin(), samples.begin() + kStepSamples);
      open.length -= kStep;
      open.utterance.began += kStep;
    }
    const bool has_paused = open.pause >= (open.length < kLong ? kSentencePause : kWordPause);
    const bool is_over =
        open.loud_for == 0s ? part == mix.parts.end() : has_paused || open.length >= kLongest;
    if (is_over && open.loud_for >= kShortestWord) ended.push_back(std::move(open.utterance));
    each = is_over ? open_.erase(each) : std::next(each);
  }
  return ended;
}

}  // namespace tidemesh::captions
