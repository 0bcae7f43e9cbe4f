#pragma once

#include "base/random.h"
#include "control/speakers.h"

namespace tidemesh {

// The speech that enters the overlay at this node: its own person's, and its guests'. Among many open
// microphones, each is held back unless it is a chair's or one of the loudest, and the meeting is told the
// levels of those that are sent.
class OwnVoices {
 public:
  static constexpr size_t kMostHeard = Speakers::kMostHeard;

  OwnVoices(Mesh& mesh, const Speakers& speakers)
      : mesh_(mesh), speakers_(speakers), random_(static_cast<uint32_t>(mesh.self().run)) {}

  // It also shows that a voice which is held back still has something to say.
  void set_level(Instant now, RunTag speaker, AudioLevel level);
  // A voice that has stated no level ranks last.
  void note_frame(Instant now, RunTag speaker);
  bool is_held(RunTag speaker) const;
  // Call every few tens of milliseconds.
  void handle_timeout(Instant now);

  const Speakers& speakers() const { return speakers_; }

 private:
  enum class State : uint8_t { quiet, held, sent };
  struct Voice {
    State state = State::quiet;
    AudioLevel level = kSilentLevel;
    // The level that the meeting was last told, or while it is held, the one that was last too quiet.
    AudioLevel last_level = kSilentLevel;
    Instant active_at = kLongAgo;
    Instant free_since = kNever;  // there has been a place for it
    Duration wait{};              // from then, for each voice that is louder
  };

  void note_activity(Instant now, RunTag speaker, Voice& voice);
  void review(Instant now, RunTag speaker, Voice& voice);
  bool has_turn(Instant now, RunTag speaker, Voice& voice);
  void report(Instant now);

  Mesh& mesh_;
  const Speakers& speakers_;
  Random random_;
  boost::container::flat_map<RunTag, Voice> voices_;
  Instant reported_at_ = kLongAgo;
  bool has_reported_any_ = false;  // in the last report
};

}  // namespace tidemesh
