#include "daemon/api/attendance_answers.h"

#include "client/codec.h"
#include "session/meeting_json.h"

namespace tidemesh {

std::optional<api::Notice> AttendanceAnswers::poll(const meeting::Meeting& meeting) {
  if (asked_.empty()) return std::nullopt;
  const bool is_whole = asked_.front() == Asked::whole;
  std::optional<meeting::AttendanceSheet>& sheet = is_whole ? as_whole_ : in_parts_;
  if (!sheet) sheet.emplace(meeting);
  std::optional<std::string> csv = next_csv(*sheet);
  if (!csv) return std::nullopt;
  if (is_whole) {
    whole_csv_ += *csv;
    if (!sheet->has_given_all() && whole_csv_.size() < api::kMaxNoticeBytes) return std::nullopt;
    csv = std::exchange(whole_csv_, {});
  }
  asked_.pop_front();
  if (is_whole || csv->empty()) sheet.reset();
  if (csv->size() < api::kMaxNoticeBytes) return api::Attendance{std::move(*csv)};
  return api::Refused{
      api::type_of(api::GetAttendance{}),
      "the attendance is too long for one answer; use get_attendance_part, or `tidemesh attendance`"};
}

}  // namespace tidemesh
