#include "base/check.h"
#include "node/parts.h"

namespace tidemesh {
namespace {

// A client tallies four times a second.
constexpr Duration kLongestTallyGap = 1s;
// A tally is overdue after so many rounds, so that one or two may be lost.
constexpr int kRoundsOfPatience = 3;

}  // namespace

void Node::tally_speech(Instant now, bool is_whole) {
  if (!is_whole && parts_->track(Track::speech).sent) parts_->doubted_at = now;
  parts_->tallied_at = now;
}

// No later tally covers what the microphone's client has left open.
void Node::Parts::end_tallies(Instant now) {
  if (now - kLongestTallyGap > tallied_at) doubted_at = now;
}

std::vector<SpeechTally> Node::Parts::own_tallies(Instant now, Instant hearsay_since) {
  const OwnTrack& speech = track(Track::speech);
  std::vector<SpeechTally> all{{.run = mesh.self().run,
                                .frames = speech.sent ? speech.next_number() : speech_frames,
                                .open_ms = speech.sent ? SpeechTally::ms_between(tallied_at, now) : 0,
                                .doubted_ms = SpeechTally::ms_between(doubted_at, now),
                                .microphone = speech.sent}};
  const bool has_guests = guests->add_tallies(now, all);
  all.front().has_guests = has_guests;
  if (hearsay_since != kNever) unheard_speech.add_hearsay(now, hearsay_since, all);
  return all;
}

void Node::keep_speech(Instant now, bool keeps) {
  Parts& p = *parts_;
  p.speech_keepers += keeps ? 1 : -1;
  TM_CHECK(p.speech_keepers >= 0);
  p.tally_rounds.set_asking(now, p.speech_keepers > 0);
  if (p.speech_keepers == 0) return p.coverage.reset();
  if (p.coverage) return;
  p.coverage.emplace(now, p.mesh, p.meeting.guests(), p.unheard_speech, p.deadline());
  p.tally_rounds.hurry(now);
}

std::vector<UnknownSpan> Node::unknown_speech(Instant now, std::optional<Instant> end) {
  Parts& p = *parts_;
  TM_CHECK(p.coverage.has_value());
  const Duration gap = p.tally_rounds.gap();
  if (end) p.tally_rounds.hurry(now);
  return p.coverage->unknown(now, end.value_or(now - kRoundsOfPatience * gap - p.deadline()), gap);
}

}  // namespace tidemesh
