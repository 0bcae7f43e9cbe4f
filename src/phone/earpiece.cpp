#include "phone/earpiece.h"

namespace tidemesh::phone {
namespace {

// From capture. In a meeting with a longer deadline, a voice that comes later is played as it comes.
constexpr Duration kMixDelay = 150ms;
constexpr float kGainUnderPrompts = 0.25f;

}  // namespace

MeetingSound::MeetingSound(LineCodec codec)
    : codec_(codec), mixer_(sample_rate_of(codec)), encoders_(LineEncoder{codec}, sample_rate_of(codec)) {}

void MeetingSound::add(const PlayFrame& speech, Instant next_packet_at) {
  const Duration wait = speech.sent_at - speech.info.capture_lead + kMixDelay - next_packet_at;
  mixer_.add(speech.source, mixer_.taken() + mixer_.samples_in(std::min(wait, 2 * kMixDelay)), speech.data,
             speech.sent_at.time_since_epoch());
}

void MeetingSound::advance(const std::vector<PeerId>& listeners) {
  mix_ = tones_.filter(mixer_.take(packet_samples(codec_)));
  encoders_.encode(mix_, [&](const PeerId& id) { return std::ranges::count(listeners, id) > 0; });
}

void Earpiece::break_off(Dialogue& dialogue) {
  if (prompt_) dialogue.put_back(*prompt_);
  prompt_.reset();
  unplayed_ = {};
}

Bytes Earpiece::next_packet(Dialogue& dialogue, const MeetingSound* meeting) {
  if (prompt_ && unplayed_.empty()) dialogue.note_said(*std::exchange(prompt_, std::nullopt));
  if (dialogue.is_on_hold()) {
    break_off(dialogue);
  } else if ((dialogue.take_interruption() && !(prompt_ && must_be_heard(*prompt_))) || !prompt_) {
    prompt_ = dialogue.take_prompt();
    unplayed_ = prompt_ ? prompts_->at({*prompt_, sample_rate_of(codec_)}) : std::span<const float>{};
  }
  const PeerId& listener = dialogue.state().id;
  if (meeting != nullptr && !prompt_) return meeting->packet_for(listener);

  std::vector<float> samples =
      meeting != nullptr ? meeting->samples_for(listener) : std::vector<float>(packet_samples(codec_));
  const size_t count = std::min(samples.size(), unplayed_.size());
  for (size_t at = 0; at < samples.size(); ++at)
    samples[at] = kGainUnderPrompts * std::clamp(samples[at], -1.f, 1.f) + (at < count ? unplayed_[at] : 0);
  unplayed_ = unplayed_.subspan(count);
  return encoder_.encode(samples);
}

}  // namespace tidemesh::phone
