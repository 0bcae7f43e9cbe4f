// The part of Meeting that gives each record the names and orders of its time.

#include "meeting/meeting.h"
#include "meeting/unadmitted.h"

namespace tidemesh::meeting {
namespace {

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

bool Meeting::is_present(const PeerId& id, RunTag run) const {
  const Member* node = mesh_.participant(run);
  return node != nullptr && node->id == id;
}

std::vector<Attendee> Meeting::claimed_attendance() const {
  const auto may_have_been_out = [&](const PeerId& id, Date since) {
    const Entry* order = log_.find({kTopic<Certificate>, id});
    return order != nullptr && (order->as<Removal>() != nullptr || order->stamp > since);
  };
  std::vector<Attendee> rows =
      history_.attendance().rows(std::bind_front(&Meeting::is_present, this), may_have_been_out);
  mark_unadmitted(rows, log_.orders(), history_.attendance());
  for (Attendee& row : rows) {
    if (!row.admitted && row.end == Attendee::End::left)
      end_at_old_removal(row, log_.orders(), history_.transcript());
  }
  return rows;
}

std::vector<Attendee> Meeting::attendance() const {
  std::vector<Attendee> rows = claimed_attendance();
  std::map<PeerId, Date> next_arrivals;
  for (Attendee& row : rows | std::views::reverse) {
    if (log_.find({kTopic<Certificate>, row.id}) == nullptr) continue;
    const Date next =
        std::exchange(next_arrivals.try_emplace(row.id, kLatestDate).first->second, row.arrived);
    // The order that ended it is for the next row.
    if (row.end == Attendee::End::admitted) continue;
    When until = row.latest_end();
    until.date = std::max(until.written, std::min(until.date, next - std::min(next, kDatesDifferBy)));
    const Entry* order = certificate_during(log_.orders(), row.id, row.arrived, until, [&](Date since) {
      return has_stayed(rows, row.id, since, row.arrived);
    });
    row.vouched = order != nullptr;
    if (row.vouched) row.name = order->as<Certificate>()->name;
  }
  return rows;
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
