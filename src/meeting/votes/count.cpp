#include "meeting/votes/count.h"

#include <algorithm>

namespace tidemesh::meeting {
namespace {

// A removal after the close changes no result.
bool was_removed_at_close(const Log& log, const Poll& poll, const PeerId& id) {
  if (!poll.closed) return log.is_removed(id);
  const std::vector<const Entry*> orders = log.orders().counting({kTopic<Certificate>, id});
  const Entry* last = nullptr;
  bool has_later = false;
  for (const Entry* order : orders) {
    has_later |= order->stamp > *poll.closed;
    if (order->stamp <= *poll.closed && (last == nullptr || order->order() > last->order())) last = order;
  }
  return has_later ? last != nullptr && last->as<Removal>() != nullptr : log.is_removed(id);
}

// Or else a node that is hidden may have made that key up.
bool is_hidden_voter(const Log& log, const Voter& voter) {
  return log.is_hidden(voter.id) || (log.is_hidden(*voter.paper.node) && !log.has_been_seen(voter.id));
}

}  // namespace

std::optional<Voter> voter_of(const Log& log, const Poll& poll, const PeerId& id,
                              std::span<const BallotBox::Paper> papers) {
  std::optional<Voter> late;
  for (const BallotBox::Paper& paper : papers) {
    if (paper.choice >= poll.question().choices.size()) continue;
    if (paper.taken > poll.until) {
      late = late.value_or(Voter{id, paper, Voter::Fate::late});
      continue;
    }
    Voter voter{id, paper};
    if (was_removed_at_close(log, poll, id) || is_hidden_voter(log, voter)) voter.fate = Voter::Fate::struck;
    return voter;
  }
  return late;
}

Vote count_vote(const Log& log, const BallotBox& box, const Poll& poll) {
  const Question& question = poll.question();
  Vote vote{poll.id(), question.text, question.choices, std::min(poll.order->stamp, kLatestDate),
            poll.closed};
  vote.counts.resize(question.choices.size());
  uint64_t in_time = 0;
  for (const auto& [id, papers] : box.voters_on(poll.id())) {
    const std::optional<Voter> voter = voter_of(log, poll, id, papers);
    if (!voter || voter->fate == Voter::Fate::late) continue;
    ++in_time;
    ++(voter->fate == Voter::Fate::struck ? vote.struck : vote.counts[voter->paper.choice]);
  }
  if (poll.closed) vote.since_close = in_time - std::min(in_time, poll.voters_at_close);
  return vote;
}

}  // namespace tidemesh::meeting
