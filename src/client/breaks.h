#pragma once

#include <deque>
#include <map>

#include "base/status.h"

namespace tidemesh {

// A time in which an application did not have all of the meeting.
struct Break {
  enum class Kind : uint8_t {
    held_up,       // the application itself did not run
    node_silent,   // its node is paused, hangs or has stopped
    cut_off,       // its node has no link, and the others have not all said goodbye
    out_of_touch,  // its node has links, but some members have fallen silent
  };

  Kind kind;
  Instant from;
  Instant to = kNever;

  bool is_over() const { return to != kNever; }
};
// A clause, such as "the node does not answer".
const char* cause_of(Break::Kind kind);

// An open socket is no sign of a live meeting. This finds the breaks, for every connector alike, from the
// statuses that it has them ask for. A value with no clock or socket.
class Breaks {
 public:
  explicit Breaks(Instant now) : ran_at_(now), answered_at_(now) {}

  // Call it at least five times a second. True if the node is to be sent api::GetStatus.
  bool take_turn(Instant now);
  void note_status(Instant now, const Status& status);

  bool is_on(Break::Kind kind) const { return open_.contains(kind); }
  std::optional<Instant> since(Break::Kind kind) const {
    return is_on(kind) ? std::optional{open_.at(kind)} : std::nullopt;
  }
  // It is cut off only in that it has met nobody yet. It may be the first to come.
  bool awaits_others() const { return !has_been_linked_; }
  // The application was held up, and the node may hold more for it than its socket has shown.
  bool has_backlog() const { return read_until_ < woke_at_ && !is_on(Break::Kind::node_silent); }
  // Gives each break when it is found, and again when it is over.
  std::optional<Break> poll();

 private:
  void set(Break::Kind kind, bool on, Instant from, Instant now);

  Instant ran_at_;
  Instant answered_at_;
  Instant asked_at_ = kLongAgo;
  Instant read_until_ = kLongAgo;  // when the last question that has its answer was asked
  Instant woke_at_ = kLongAgo;
  Instant answer_by_ = kNever;
  bool is_asking_ = false;
  std::optional<uint64_t> links_lost_;  // by the last status
  bool has_been_linked_ = false;
  bool was_in_doubt_ = false;
  std::map<Break::Kind, Instant> open_;
  std::deque<Break> news_;
};

}  // namespace tidemesh
