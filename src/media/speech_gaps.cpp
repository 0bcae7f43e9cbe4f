#include "media/speech_gaps.h"

namespace tidemesh {

void SpeechGaps::note_status(Instant now, const Status& status) {
  breaks_.note_status(now, status);
  missed_.note_status(status);
  were_voices_capped_ |=
      std::exchange(voices_capped_, status.voices_capped).value_or(UINT64_MAX) < status.voices_capped;
}

void SpeechGaps::note_unknown(std::span<const UnknownSpan> spans) {
  constexpr Duration kClocksDifferBy = 100ms;  // from one answer to the next
  for (const UnknownSpan& span : spans) {
    if (span.is_alone) continue;
    Instant& told = told_until_.try_emplace(span.source, began_at_).first->second;
    if (span.to < told + kClocksDifferBy) continue;
    unknown_.push_back({Gap::Kind::unknown, span.source, std::max(span.from, std::exchange(told, span.to))});
  }
}

std::vector<SpeechGaps::Gap> SpeechGaps::take(Instant now) {
  using enum Gap::Kind;
  std::vector<Gap> gaps = std::exchange(unknown_, {});
  for (const auto& [source, length] : missed_.take()) gaps.push_back({missed, source, now - length});
  if (std::exchange(were_voices_capped_, false)) gaps.push_back({many_voices, {}, now - 1s});
  // The node keeps the speech while this program is held up, so that kind of break is no gap.
  for (const auto& [cause, kind] : {std::pair{Break::Kind::node_silent, node_silent},
                                    {Break::Kind::cut_off, breaks_.awaits_others() ? awaits_others : cut_off},
                                    {Break::Kind::out_of_touch, out_of_touch}}) {
    if (const std::optional<Instant> since = breaks_.since(cause)) gaps.push_back({kind, {}, *since});
  }
  while (breaks_.poll()) {
  }
  return gaps;
}

}  // namespace tidemesh
