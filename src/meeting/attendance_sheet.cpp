#include "meeting/attendance_sheet.h"

#include "meeting/meeting.h"
#include "meeting/unadmitted.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kRowsAtOnce = 1000;

// A node of 0.1.0 that was removed wrote no end to its visit until it stopped. Only a message can show that
// somebody went on serving it.
void end_at_old_removal(Attendee& row, const Ledger& orders, const Transcript& chat) {
  for (const Entry* order : orders.counting({kTopic<Certificate>, row.id})) {
    if (order->basis || order->as<Removal>() == nullptr) continue;
    const Date removed = orders.date_of(*order);
    const auto is_later = [&](EntryId message) {
      const Date written = chat.date_of(message).date;
      return removed + kRemovalTakes < written && written <= row.left;
    };
    if (removed < row.arrived || removed >= row.left ||
        std::ranges::any_of(chat.messages_by(row.id), is_later))
      continue;
    std::tie(row.left, row.end, row.admitted) = std::tuple{removed, Attendee::End::last_heard, true};
  }
}

}  // namespace

AttendanceSheet::AttendanceSheet(const Meeting& meeting)
    : meeting_(meeting), old_rows_(meeting.history().attendance().old_rows([&](const PeerId& id, Date since) {
        const Entry* order = meeting.log().find({kTopic<Certificate>, id});
        return order != nullptr && (order->as<Removal>() != nullptr || order->stamp > since);
      })) {}

std::vector<Attendee> AttendanceSheet::claimed_by(const PeerId& id, Attendance::Part part) const {
  const History& history = meeting_.history();
  std::vector<Attendee> rows =
      history.attendance().rows_of(id, old_rows_, std::bind_front(&Meeting::is_present, &meeting_), part);
  mark_unadmitted(rows, meeting_.log().orders(), history.attendance());
  for (Attendee& row : rows) {
    if (!row.admitted && row.end == Attendee::End::left)
      end_at_old_removal(row, meeting_.log().orders(), history.transcript());
  }
  return rows;
}

std::vector<Attendee> AttendanceSheet::claimed_by_voters(const Poll& poll) const {
  std::vector<Attendee> rows;
  for (const PeerId& id : meeting_.history().ballots().voters_on(poll.id()) | std::views::keys)
    std::ranges::move(claimed_by(id), std::back_inserter(rows));
  return rows;
}

// They are one person's.
std::vector<Attendee> AttendanceSheet::vouched(std::vector<Attendee> rows) const {
  const Log& log = meeting_.log();
  if (rows.empty() || log.find({kTopic<Certificate>, rows.front().id}) == nullptr) return rows;
  Date next_arrival = kLatestDate;
  for (Attendee& row : rows | std::views::reverse) {
    const Date next = std::exchange(next_arrival, row.arrived);
    // The order that ended it is for the next row.
    if (row.end == Attendee::End::admitted) continue;
    When until = row.latest_end();
    until.date = std::max(until.written, std::min(until.date, next - std::min(next, kDatesDifferBy)));
    const Entry* order = certificate_during(log.orders(), row.id, row.arrived, until, [&](Date since) {
      return has_stayed(rows, row.id, since, row.arrived);
    });
    row.vouched = order != nullptr;
    if (row.vouched) row.name = order->as<Certificate>()->name;
  }
  return rows;
}

std::vector<Attendee> AttendanceSheet::last_visits() const {
  std::vector<Attendee> visits;
  for (const PeerId& id : meeting_.history().attendance().people() | std::views::keys) {
    std::vector<Attendee> rows = vouched(claimed_by(id, Attendance::Part::last_day));
    if (!rows.empty()) visits.push_back(std::move(rows.back()));
  }
  return visits;
}

std::optional<std::vector<Attendee>> AttendanceSheet::next_part() {
  const auto& people = meeting_.history().attendance().people();
  auto next = done_through_ ? people.upper_bound(*done_through_) : people.begin();
  for (size_t work = 0; !is_whole_ && next != people.end(); ++next, ++work) {
    if (work >= kRowsAtOnce) return std::nullopt;
    done_through_ = next->first;
    for (Attendee& row : vouched(claimed_by(next->first))) {
      waiting_.emplace(row.arrived, rows_.size());
      rows_.push_back(std::move(row));
      ++work;
    }
  }
  is_whole_ = true;
  std::vector<Attendee> part;
  for (; !waiting_.empty() && part.size() < kRowsAtOnce; waiting_.pop())
    part.push_back(std::move(rows_[waiting_.top().second]));
  return part;
}

}  // namespace tidemesh::meeting
