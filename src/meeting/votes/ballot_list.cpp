#include "meeting/votes/ballot_list.h"

#include "meeting/past.h"

namespace tidemesh::meeting {
namespace {

using VisitsByKey = std::multimap<PeerId, const Attendee*>;

// The nearest to that date, or null.
const Attendee* visit_at(const VisitsByKey& visits, const PeerId& id, Date date) {
  const auto [first, end] = visits.equal_range(id);
  const auto nearest = std::ranges::min_element(first, end, {}, [&](const auto& each) {
    return std::max(each.second->arrived, date) - std::min(each.second->until(), date);
  });
  return nearest == end ? nullptr : nearest->second;
}

// It may have become void since.
const Entry* certificate_marked(const Ledger& orders, const Voter& voter) {
  for (const Entry* order : orders.all_on({kTopic<Certificate>, voter.id})) {
    if (order->as<Certificate>() != nullptr && TallyPage::vouched_by(order->name()) == voter.mark)
      return order;
  }
  return nullptr;
}

// To be vouched for later in the visit counts, up to the close.
ListedBallot with_name(const Ledger& orders, const Poll& poll, const VisitsByKey& visits,
                       const Voter& voter) {
  const Date taken = voter.paper.taken;
  const Attendee* visit = visit_at(visits, voter.id, taken);
  When until = visit != nullptr && visit->latest_end().date > taken ? visit->latest_end() : taken;
  const When cast{taken, std::min(taken, poll.closed.value_or(kLatestDate))};
  if (poll.closed) until = poll.dated ? When{taken, std::min(*poll.closed, until.date)} : cast;
  const auto stayed_since = [&](Date since) {
    std::vector<Attendee> own;
    for (auto [each, end] = visits.equal_range(voter.id); each != end; ++each) own.push_back(*each->second);
    return has_stayed(own, voter.id, since, cast.date);
  };
  ListedBallot row{voter, visit != nullptr ? visit->name : "",
                   voter.mark > TallyPage::kStruck
                       ? certificate_marked(orders, voter)
                       : certificate_during(orders, voter.id, cast, until, stayed_since)};
  if (voter.paper.name != nullptr && !voter.paper.name->empty()) row.name = *voter.paper.name;
  if (row.certificate != nullptr) row.name = row.certificate->as<Certificate>()->name;
  return row;
}

}  // namespace

std::vector<ListedBallot> list_ballots(const Log& log, const BallotBox& box, const Poll& poll,
                                       std::span<const Attendee> visits) {
  VisitsByKey by_key;
  for (const Attendee& visit : visits) by_key.emplace(visit.id, &visit);
  const Count count{log, box, poll};
  std::vector<ListedBallot> rows;
  for (const PeerId& id : box.voters_on(poll.id()) | std::views::keys) {
    const std::optional<Voter> voter = count.voter(id);
    if (!voter) continue;
    rows.push_back(with_name(log.orders(), poll, by_key, *voter));
    if (voter->later)
      rows.push_back(with_name(log.orders(), poll, by_key, {id, *voter->later, Voter::Fate::late}));
  }
  return rows;
}

Outcome draw_outcome(const Log& log, const BallotBox& box, const Poll& poll, std::span<const Attendee> visits,
                     const WritePage& write) {
  Outcome outcome;
  outcome.counts.resize(poll.question().choices.size());
  std::map<EntryId, std::vector<TallyPage::Mark>> by_batch;
  for (const auto& [voter, name, certificate] : list_ballots(log, box, Poll{poll.order}, visits)) {
    std::vector<TallyPage::Mark>& marks = by_batch[voter.paper.batch];
    marks.resize(std::max(marks.size(), size_t{voter.paper.place} + 1));
    uint64_t& mark = marks[voter.paper.place].value;
    if (voter.fate == Voter::Fate::struck) {
      mark = TallyPage::kStruck;
      ++outcome.struck;
    } else {
      mark = certificate != nullptr ? TallyPage::vouched_by(certificate->name()) : TallyPage::kCounted;
      ++outcome.counts[voter.paper.choice].value;
    }
  }
  outcome.first = make_tally(by_batch, write);
  return outcome;
}

}  // namespace tidemesh::meeting
