// The part of Meeting that says what an answer covers, at a node that is not given every call.

#include "meeting/meeting.h"

namespace tidemesh::meeting {

Meeting::Finding Meeting::cover(Finding finding, Matter matter, EntryId vote) const {
  using Kind = Verdict::Kind;
  if (finding.verdict.kind == Kind::partial) return finding;
  const Holdings& holdings = history_.holdings();
  const bool reads_all = history_.readers().reads_all(self().id);
  const Section section = matter == Matter::chat    ? Section::chat
                          : matter == Matter::votes ? Section::visits
                                                    : Section::captions;
  // A stub may lie about its section.
  const auto is_busy = [&](Section each) {
    const bool matters = reads_all || (each == section && matter != Matter::attendance);
    return matters && history_.backfill(each).is_busy();
  };
  if (std::ranges::any_of(kHistorySections, is_busy))
    return {{Kind::partial, "this node is still fetching earlier calls; try again in a moment"}};
  const auto lacks_ballots = [&](EntryId question) {
    return history_.archive().stubs().count_in_thread(question) > 0 &&
           holdings.withholds_ballots_on(question);
  };
  if (matter == Matter::attendance || !(vote != 0 ? lacks_ballots(vote) : holdings.withholds(section)))
    return finding;

  // A close has its chair's counts, which need no ballot.
  const auto lacks_counts = [&](const Poll& poll) {
    return (vote == 0 || poll.id() == vote) && poll.outcome == nullptr && lacks_ballots(poll.id());
  };
  if (matter == Matter::votes && std::ranges::any_of(polls_in(log_), lacks_counts)) {
    return {{Kind::partial, reads_all
                                ? "nobody who is here has the ballots of an earlier call; try again once one "
                                  "has come who was there"
                                : "a vote has ballots from a call that this node was not in; ask a chair to "
                                  "close that vote, or to admit it"},
            {}};
  }
  finding.verdict.covers_own_calls = !reads_all;
  if ((history_.backfill(section).lacks() || reads_all) && finding.verdict.is_whole()) {
    finding.verdict.kind = Kind::but_for_silent;
    finding.verdict.as_of.reset();
    finding.verdict.why = "some of an earlier call is held only by members who are not here";
  }
  return finding;
}

}  // namespace tidemesh::meeting
