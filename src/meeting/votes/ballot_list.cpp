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

}  // namespace

std::vector<ListedBallot> list_ballots(const Log& log, const BallotBox& box, const Poll& poll,
                                       std::span<const Attendee> visits) {
  VisitsByKey by_key;
  for (const Attendee& visit : visits) by_key.emplace(visit.id, &visit);
  std::vector<ListedBallot> rows;
  for (const auto& [id, papers] : box.voters_on(poll.id())) {
    const std::optional<Voter> voter = voter_of(log, poll, id, papers);
    if (!voter) continue;
    const Date taken = voter->paper.taken;
    const Attendee* visit = visit_at(by_key, id, taken);
    const Date until = std::min(visit != nullptr ? visit->until() : taken, poll.closed.value_or(kLatestDate));
    const Entry* order = certificate_during(log.orders(), id, taken, std::max(taken, until));
    ListedBallot row{*voter, visit != nullptr ? visit->name : "", order != nullptr};
    if (order != nullptr) row.name = order->as<Certificate>()->name;
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace tidemesh::meeting
