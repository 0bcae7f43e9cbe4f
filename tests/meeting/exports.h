#pragma once

#include <fmt/format.h>

#include "meeting/attendance_sheet.h"
#include "meeting/meeting.h"

namespace tidemesh::meeting {

// The rows of all that a user can export, by what they are of.
using Exports = std::map<std::string, std::vector<std::string>>;

inline Exports exports_of(const Meeting& at) {
  const History& history = at.history();
  Exports all;
  for (const Attendee& row : at.attendance()) {
    all["attendance"].push_back(fmt::format("{:.8} {}: {} vouched {} admitted {}", row.id.to_string(),
                                            row.arrived, row.name, row.vouched, row.admitted));
  }
  for (const Transcript::Place& place : history.transcript().order()) {
    const Entry message = history.archive().find(place.id).value();
    const std::string* vouched = name_vouched_in(at.log().orders(), history.attendance(), message.author,
                                                 history.transcript().date_of(place.id));
    all["chat"].push_back(
        fmt::format("{}: by {}", said_in(message).value().text, vouched != nullptr ? *vouched : "anybody"));
  }
  const CaptionTerms terms = caption_terms(at.log());
  for (const CaptionBook::Row* row : history.captions().latest(terms, CaptionBook::Part::all)) {
    const bool is_sure = terms.at(row->order).covers(history.captions().written(*row));
    all["transcript"].push_back(
        fmt::format("{}: sure {}", history.archive().find(row->id).value().as<Caption>()->text, is_sure));
  }
  for (const Vote& vote : at.teller().all_for({}))
    all["votes"].push_back(
        fmt::format("{}: {} struck {}", vote.question, fmt::join(vote.counts, " "), vote.struck));
  for (const Poll& poll : polls_in(at.log())) {
    for (const auto& [voter, name, certificate] :
         list_ballots(at.log(), history.ballots(), poll, AttendanceSheet{at}.claimed_by_voters(poll))) {
      all["ballots"].push_back(fmt::format("{} {:.8} {}: {} vouched {} for {} fate {}", poll.question().text,
                                           voter.id.to_string(), voter.paper.revision, name,
                                           certificate != nullptr, voter.paper.choice,
                                           static_cast<int>(voter.fate)));
    }
  }
  return all;
}

}  // namespace tidemesh::meeting
