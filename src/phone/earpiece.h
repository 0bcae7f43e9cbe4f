#pragma once

#include "phone/dialogue.h"
#include "phone/line_codec.h"
#include "phone/tone_filter.h"
#include "sound/mix_minus.h"

namespace tidemesh::phone {

// The meeting's sound, for all the callers who have one codec.
class MeetingSound {
 public:
  explicit MeetingSound(LineCodec codec);

  // `next_packet_at` is when advance() is next due.
  void add(const PlayFrame& speech, Instant next_packet_at);
  void advance(const std::vector<PeerId>& listeners);
  const Bytes& packet_for(const PeerId& listener) const { return encoders_.packet_for(listener); }
  std::vector<float> samples_for(const PeerId& listener) const { return mix_.without(listener); }

 private:
  LineCodec codec_;
  sound::Mixer mixer_;
  ToneFilter tones_{sample_rate_of(codec_)};
  sound::MixMinus<LineEncoder> encoders_;
  sound::Mix mix_;
};

// What one caller hears: the prompts, over the meeting.
class Earpiece {
 public:
  Earpiece(LineCodec codec, const Prompts& prompts) : codec_(codec), prompts_(&prompts), encoder_(codec) {}

  // `meeting` is null for one who is not in it.
  Bytes next_packet(Dialogue& dialogue, const MeetingSound* meeting);
  // What is being said will be said again, from its beginning.
  void break_off(Dialogue& dialogue);
  bool is_prompting() const { return prompt_.has_value(); }

 private:
  LineCodec codec_;
  const Prompts* prompts_;
  LineEncoder encoder_;
  std::optional<Prompt> prompt_;
  std::span<const float> unplayed_;
};

}  // namespace tidemesh::phone
