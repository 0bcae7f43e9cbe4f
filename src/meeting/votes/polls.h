#pragma once

#include "meeting/orders.h"

// The questions that chairs have put, and the orders that ask and close one.
namespace tidemesh::meeting {

// A question, with what its closings say. It points into the log.
struct Poll {
  // Two chairs who are cut off from each other can each open so many.
  static constexpr size_t kMostOpen = 4;

  const Entry* order = nullptr;
  std::optional<Date> closed{};
  Date until = kLatestDate;
  uint64_t voters_at_close = 0;

  EntryId id() const { return order->id; }
  const Question& question() const { return *order->as<Question>(); }
};

// The first that was asked comes first.
std::vector<Poll> polls_in(const Log& log);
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
Result<std::vector<Draft>> draft_close(const Situation& at, const Action& action);

}  // namespace tidemesh::meeting
