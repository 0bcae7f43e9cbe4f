// The part of Meeting that gives each record the names and orders of its time.

#include "meeting/attendance_sheet.h"
#include "meeting/meeting.h"

namespace tidemesh::meeting {

bool Meeting::is_present(const PeerId& id, RunTag run) const {
  const Member* node = mesh_.participant(run);
  return node != nullptr && node->id == id;
}

std::vector<Attendee> Meeting::attendance() const {
  std::vector<Attendee> rows;
  for (AttendanceSheet sheet{*this};;) {
    std::optional<std::vector<Attendee>> part = sheet.next_part();
    if (part && part->empty()) return rows;
    if (part) std::ranges::move(*part, std::back_inserter(rows));
  }
}

std::multimap<PeerId, Date> Meeting::records_since(Date date) const {
  std::multimap<PeerId, Date> records =
      history_.attendance().ends_since(date, std::bind_front(&Meeting::is_present, this));
  for (const Archive::Item& item : history_.archive().between(Section::chat, {date, 0}, kBeyondAll)) {
    const auto [stamp, id] = item.position;
    if (history_.transcript().contains(id)) records.emplace(history_.transcript().author_of(id), stamp);
  }
  const Transcript& chat = history_.transcript();
  for (const EntryId id : chat.true_dates().moved_past(date)) {
    if (chat.contains(id)) records.emplace(chat.author_of(id), chat.date_of(id).written);
  }
  for (const Poll& poll : polls_in(log_)) {
    if (history_.ballots().last_taken(poll.id()) < date) continue;
    for (const auto& [voter, papers] : history_.ballots().voters_on(poll.id())) {
      for (const BallotBox::Paper& paper : papers) {
        if (paper.taken >= date) records.emplace(voter, paper.taken);
      }
    }
  }
  // These go by dates.
  for (const Entry& close : log_.all<VoteClosed>()) {
    if (!close.as<VoteClosed>()->outcome && close.stamp >= date) records.emplace(kEverybody, close.stamp);
  }
  // Anybody can sign a caption, and so could widen the spans.
  for (const CaptionBook::Row* row : history_.captions().arrivals()) {
    const When when = history_.captions().written(*row);
    const Entry* order = std::max(when.written, when.date) >= date ? log_.orders().find(row->order) : nullptr;
    const auto* named = order != nullptr ? order->as<Captioner>() : nullptr;
    if (named != nullptr && named->who == row->author) records.emplace(kEverybody, when.written);
  }
  return records;
}

}  // namespace tidemesh::meeting
