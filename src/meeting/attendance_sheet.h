#pragma once

#include <deque>
#include <queue>

#include "meeting/history/attendance.h"
#include "meeting/votes/polls.h"

namespace tidemesh::meeting {

class Meeting;

// The attendance as the orders leave it. It is worked out person by person, since all of a long history at
// once would hold frames up: see journal/interfaces.md. It may be kept between turns.
class AttendanceSheet {
 public:
  explicit AttendanceSheet(const Meeting& meeting);

  // By arrival, with the names that the person gave, and none vouched for.
  std::vector<Attendee> claimed_by(const PeerId& id, Attendance::Part part = Attendance::Part::all) const;
  std::vector<Attendee> claimed_by_voters(const Poll& poll) const;
  // The last row of each who has ever come.
  std::vector<Attendee> last_visits() const;

  // The next rows in the order of arrival, and none at the end. The first calls give nothing, until every
  // person's rows have been made. Each call takes about a millisecond.
  std::optional<std::vector<Attendee>> next_part();
  bool has_begun_to_give() const { return is_whole_; }
  bool has_given_all() const { return is_whole_ && waiting_.empty(); }

 private:
  std::vector<Attendee> vouched(std::vector<Attendee> rows) const;

  const Meeting& meeting_;
  std::vector<Attendee> old_rows_;  // by key
  std::optional<PeerId> done_through_;
  bool is_whole_ = false;
  std::deque<Attendee> rows_;
  using Place = std::pair<Date, size_t>;  // its arrival, and where it is in rows_
  std::priority_queue<Place, std::vector<Place>, std::greater<>> waiting_;
};

}  // namespace tidemesh::meeting
