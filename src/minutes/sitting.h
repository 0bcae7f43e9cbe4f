#pragma once

#include "minutes/calendar.h"

namespace tidemesh::minutes {

// All of one person's visits on a day.
struct Total {
  std::vector<std::string> names;  // the latest first
  std::string id;
  bool vouched = false;  // under the latest name
  Date first = 0;
  Date last = 0;
  size_t visits = 0;
  Date length = 0;  // time in two visits at once counts once
  bool is_still_in = false;
  bool is_rough = false;       // a visit has no exact end, or a disputed date
  bool may_be_longer = false;  // nobody saw one end
  bool was_kept_out = false;
};

// One day's part of the record. A call that goes on over midnight belongs to the day on which it began, and
// each message, vote and caption belongs to exactly one day.
struct Sitting {
  Day day;
  Date from = 0;
  Date to = 0;
  Rows rows;                    // but for the visits
  std::vector<Total> totals{};  // by name

  bool is_empty() const {
    return totals.empty() && rows.messages.empty() && rows.votes.empty() && rows.captions.empty();
  }
};

// With no day, the latest on which something was said or two people came.
Sitting choose_sitting(Rows rows, std::optional<Day> day);

// As the local API gives one: the worst of the parts' verdicts, and of what the day's rows show. A whole one
// has `proved_until`.
Json verdict_on(const Sitting& sitting);

}  // namespace tidemesh::minutes
