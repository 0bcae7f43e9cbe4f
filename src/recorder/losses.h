#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace tidemesh::recorder {

enum class Loss : uint8_t {
  too_slow,
  undecodable,
  frozen,
  no_pictures,
  stalled_disk,
  burst,
  no_tile,
  missed_speech,
  missed_video,
  unknown_speech,
  // From here on they are nobody's in particular.
  out_of_touch,
  out_of_meeting,
  node_silent,
  many_voices,
  time_left_out,
  pictures_left_out,
};

// What was lost, and by default just now.
struct Lack {
  PeerId source;
  Loss loss;
  mutable Instant from = kNever;
  mutable Instant to = kLongAgo;

  bool operator==(const Lack& other) const { return source == other.source && loss == other.loss; }
  bool operator<(const Lack& other) const {
    return std::tie(source, loss) < std::tie(other.source, other.loss);
  }
};
using Losses = std::set<Lack>;
// One of the same source and kind grows to cover it.
void add_to(Losses& losses, const Lack& lack);

// As "12:02", or "1:05:00".
std::string clock_time(Duration at);

// All that a recording lacks, and where in the file.
class LossReport {
 public:
  // Gives a line for the user when it is the first of its source and kind. One that was over before
  // the file began gives only that.
  std::optional<std::string> note(const PeerId& source, const std::string& name, Loss loss, Duration from,
                                  Duration to);

  // That source has fallen silent, so pictures that stopped only then were no loss of this node's.
  void excuse_camera(const PeerId& source, Duration from, Duration to);

  // One for each source and kind.
  std::vector<std::string> lines() const;
  // Of them all, as "0:06-0:46, 12:00-12:02". Empty if nothing is lacking.
  std::string times() const;
  // The same for what is unknown, which is a loss only if somebody spoke.
  std::string doubts() const;

 private:
  // Too many are joined across their shortest pauses, so they always cover all that was added.
  class Spans {
   public:
    void add(Duration from, Duration to);
    void add(const Spans& others);
    bool is_within(Duration from, Duration to) const;
    std::string to_string() const;

   private:
    std::vector<std::pair<Duration, Duration>> spans_;
  };
  struct Entry {
    std::string words;
    Spans spans;
  };

  std::map<std::pair<PeerId, Loss>, Entry> entries_;
  Spans unlisted_;  // for which `entries_` had no room
};

}  // namespace tidemesh::recorder
