#pragma once

#include <deque>

#include "base/speech_tally.h"
#include "node/unheard_speech.h"

namespace tidemesh {

// For a node whose clients keep speech: up to when each member's and each speaking guest's is covered. It is
// covered once its source's tally has come, and every frame that this counts has been played or reported as
// missed. Nothing else covers it, but a goodbye. See journal/speech-at-its-source.md.
class SpeechCoverage {
 public:
  SpeechCoverage(Instant now, const Mesh& mesh, const meeting::GuestList& guests, UnheardSpeech& unheard,
                 Duration deadline);

  void handle(Instant now, const MeshEvent& event);
  // Call when the guests who send may have changed.
  void review_guests(Instant now, const meeting::GuestList& guests);
  void take(Instant now, Instant asked_at, const SpeechTally& tally);
  void handle_timeout(Instant now);
  Instant next_wake() const { return counts_.empty() ? kNever : counts_.front().due_at; }

  // All that is not covered before `until`. `round_gap` is how far apart rounds are.
  std::vector<UnknownSpan> unknown(Instant now, Instant until, Duration round_gap) const;

 private:
  struct Source {
    PeerId id;
    Instant covered_until;
    bool is_guest = false;
    bool microphone = false;
    bool has_guests = false;
    bool is_stalled = false;       // by its last tally, the microphone had long given no account of itself
    Instant replaced_at = kNever;  // by another run
  };
  // A tally whose frames may still be on their way.
  struct Count {
    Instant due_at;
    RunTag run;
    FrameNumber frames;
    Instant asked_at;
    Instant covers_until;
  };

  void add(Instant now, const Member& member, bool is_guest);
  bool is_settled(Instant now, RunTag run, const Source& guest, const meeting::GuestList& guests) const;
  void settle(Instant now, const Count& count);
  void give_up(const PeerId& source, Instant from, Instant to);

  const Mesh& mesh_;
  UnheardSpeech& unheard_;
  Duration deadline_;
  Instant began_at_;
  std::map<RunTag, Source> sources_;
  std::deque<Count> counts_;
  std::vector<UnknownSpan> given_up_;  // which no tally will cover
};

}  // namespace tidemesh
