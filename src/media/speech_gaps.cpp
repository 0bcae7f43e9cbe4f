#include "media/speech_gaps.h"

namespace tidemesh {

void SpeechGaps::note_status(Instant now, const Status& status) {
  breaks_.note_status(now, status);
  missed_.note_status(status);
  // The call is where the keepers are. Who drops out of it with no microphone on takes no speech along.
  const bool has_lost_speaker =
      std::exchange(speakers_lost_, status.speakers_lost).value_or(UINT64_MAX) < status.speakers_lost;
  lacks_voices_ = breaks_.is_on(Break::Kind::out_of_touch) &&
                  (lacks_voices_ || has_lost_speaker || !status.has_all_voices);
  were_voices_capped_ |=
      std::exchange(voices_capped_, status.voices_capped).value_or(UINT64_MAX) < status.voices_capped;
}

std::vector<SpeechGaps::Gap> SpeechGaps::take(Instant now) {
  using enum Gap::Kind;
  std::vector<Gap> gaps;
  for (const auto& [source, length] : missed_.take()) gaps.push_back({missed, source, now - length});
  if (std::exchange(were_voices_capped_, false)) gaps.push_back({many_voices, {}, now - 1s});
  // The node keeps the speech while this program is held up, so that kind of break is no gap.
  for (const auto& [cause, kind] :
       {std::pair{Break::Kind::node_silent, node_silent},
        {Break::Kind::cut_off, breaks_.awaits_others() ? awaits_others : cut_off},
        {Break::Kind::out_of_touch, lacks_voices_ ? out_of_touch : lacks_listeners}}) {
    if (const std::optional<Instant> since = breaks_.since(cause)) gaps.push_back({kind, {}, *since});
  }
  while (breaks_.poll()) {
  }
  return gaps;
}

}  // namespace tidemesh
