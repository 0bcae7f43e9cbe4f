#pragma once

#include <map>

#include "base/speech_tally.h"
#include "meeting/guest_list.h"
#include "mesh/mesh.h"
#include "playout/playout.h"
#include "route/spoken_count.h"

namespace tidemesh {

// Reports as missed the speech that comes before the first frame that this node hears of somebody, or after
// the last. A gap in the numbers shows all the rest. See journal/bug-recorder-in-a-short-cut.md.
class UnheardSpeech {
 public:
  // What somebody says to another audience is not missed.
  using IsMeant = std::function<bool(const Member&)>;
  UnheardSpeech(const Mesh& mesh, Playout& playout, IsMeant is_meant)
      : mesh_(mesh), playout_(playout), is_meant_(std::move(is_meant)) {}

  void handle(Instant now, const MeshEvent& event);
  // Call when the guests who send may have changed.
  void review_guests(Instant now, const meeting::GuestList& guests);
  // Call when anybody's audience may have changed.
  void review_audiences(Instant now);
  // Call before a speech frame is offered to the playout.
  void note_frame(const Member& source, FrameNumber number, Instant sent_at, Duration since_previous);
  // How many of the frames that are `due` have been neither played nor reported as missed.
  uint64_t overdue(RunTag run, FrameSpan due) const;

  bool knows(RunTag run) const { return speakers_.contains(run); }
  bool is_meant(RunTag run) const { return !knows(run) || !speakers_.at(run).is_elsewhere; }
  // Whether any frame below `count` has been neither played nor reported as missed.
  bool lacks(RunTag run, FrameNumber count) const;
  // That source had sent so many at some time after `asked_at`, and they can no longer be played.
  void note_tally(Instant now, RunTag run, FrameNumber count, Instant asked_at);
  // Of every voice that this node has heard since then.
  void add_hearsay(Instant now, Instant since, std::vector<SpeechTally>& tallies) const;

 private:
  struct Speaker {
    PeerId id;
    Instant listed_at;
    FrameNumber next = 0;  // the first number that is not accounted for
    // It was speaking when this node came, and nothing says how far it had got.
    bool came_midway = false;
    bool is_elsewhere = false;
    Instant heard_at = kLongAgo;
  };

  Instant list_whole_at();  // for the first time
  void forget_if_many();
  bool follow_audience(Instant now, const Member& member, Speaker& speaker);
  void note_count(Instant now, const Member& member, bool came_later, bool has_stopped);

  const Mesh& mesh_;
  Playout& playout_;
  IsMeant is_meant_;
  Instant list_whole_at_ = kNever;
  std::map<RunTag, Speaker> speakers_;
  std::vector<Member> speaking_guests_;  // by the last review
};

}  // namespace tidemesh
