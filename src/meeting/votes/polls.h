#pragma once

#include "meeting/orders.h"

// The questions that chairs have put, and the orders that ask and close one.
namespace tidemesh::meeting {

// A question, with what its closings say. It points into the log.
struct Poll {
  // Two chairs who are cut off from each other can each open so many.
  static constexpr size_t kMostOpen = 4;

  // Closes that name no ballots, as state folders hold them. They go by dates.
  struct Dated {
    Stamp stamp = kLatestDate;
    Date until = 0;
    uint64_t voters = 0;
  };

  const Entry* order = nullptr;
  Date asked = 0;
  std::optional<Date> closed{};
  const Outcome* outcome = nullptr;
  std::optional<Dated> dated{};
  std::vector<const Outcome*> rivals{};  // of other closes, with other counts
  bool is_void = false;                  // a dismissal has undone the question, or all of its closes

  EntryId id() const { return order->id; }
  const Question& question() const { return *order->as<Question>(); }
};

// The first that was asked comes first. Those that a dismissal has undone are closed.
std::vector<Poll> polls_in(const Log& log);
// Nothing unless that question stands.
std::optional<Poll> poll_on(const Log& log, EntryId question);
// The id of the one with those words, or zero.
EntryId open_question(const Log& log, const std::string& text);
// By its id, or the start of that. With none it is the only open one, or else the latest.
Result<Poll> find_poll(const Log& log, const std::string& id);
// Not if any begins with a digit: among "2 days" and "3 days", a 2 could mean either.
bool are_numbered(const std::vector<std::string>& choices);
// By its words, or else by its number, from 1.
Result<uint8_t> find_choice(const Question& question, const Action& action);

Result<std::vector<Draft>> draft_question(const Situation& at, const Action& action);
// It is open, or a dismissal has undone its close.
Result<Poll> find_poll_to_close(const Log& log, const std::string& id);
Result<std::vector<Draft>> draft_close(const Situation& at, const Action& action);

}  // namespace tidemesh::meeting
