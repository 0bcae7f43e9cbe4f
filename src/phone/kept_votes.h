#pragma once

#include <deque>
#include <functional>
#include <map>

#include "client/messages.h"
#include "phone/pin_check.h"

namespace tidemesh::phone {

// Each caller's last choice on each question. A node that stops may have had the only copy, so all are handed
// to the next, also if their callers have hung up.
class KeptVotes {
 public:
  struct Lost {
    CallId call;
    std::string name;
  };

  void keep(Instant now, const api::SetGuest& caller, const api::GuestVote& vote);
  void forget(CallId call, uint64_t question) { votes_.erase({call, question}); }
  void note_disconnected();
  // The node is in another meeting.
  void clear() { votes_.clear(); }

  // `is_left_to_caller` while that call's own dialogue would cast it again.
  std::optional<api::Act> poll(Instant now, const std::function<bool(CallId, uint64_t)>& is_left_to_caller);
  // The node answers those in order. This gives the vote that it has found closed without its ballot.
  std::optional<Lost> take_answer(const api::Done& done);
  void take_refusal(Instant now);

 private:
  using Place = std::pair<CallId, uint64_t>;  // and the question
  struct Vote {
    api::SetGuest caller;
    uint8_t choice = 0;
    Instant cast_at;
    Instant due_at = kNever;
  };

  std::map<Place, Vote>::iterator take_asked();

  std::map<Place, Vote> votes_;
  std::deque<Place> asked_;
};

}  // namespace tidemesh::phone
