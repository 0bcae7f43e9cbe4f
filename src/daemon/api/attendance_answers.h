#pragma once

#include <deque>

#include "client/messages.h"
#include "meeting/attendance_sheet.h"

namespace tidemesh {

// One client's requests for the attendance. They are answered in order, a millisecond's work at a time.
class AttendanceAnswers {
 public:
  enum class Asked : bool { part, whole };

  void ask(Asked asked) { asked_.push_back(asked); }
  size_t waiting() const { return asked_.size(); }
  std::optional<api::Notice> poll(const meeting::Meeting& meeting);

 private:
  std::deque<Asked> asked_;
  std::optional<meeting::AttendanceSheet> in_parts_;
  std::optional<meeting::AttendanceSheet> as_whole_;
  std::string whole_csv_;
};

}  // namespace tidemesh
