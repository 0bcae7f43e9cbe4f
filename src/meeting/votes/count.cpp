#include "meeting/votes/count.h"

#include <algorithm>

#include "meeting/past.h"

namespace tidemesh::meeting {
namespace {

using Fate = Voter::Fate;

// For a vote that is open, or whose close names nobody.
bool was_removed(const Log& log, const Poll& poll, const PeerId& id) {
  if (!poll.dated) return log.is_removed(id);
  const Ledger& ledger = log.orders();
  std::vector<const Entry*> orders = ledger.counting({kTopic<Certificate>, id});
  const size_t later = std::erase_if(orders, [&, closed = poll.dated->stamp](const Entry* order) {
    const OrderTime time{ledger, *order};
    return time.date() > closed || time.knew(closed);
  });
  if (later == 0) return log.is_removed(id);
  const Entry* held = holding_among(ledger, std::move(orders));
  return held != nullptr && held->as<Removal>() != nullptr;
}

// Or else a node that is hidden may have made that key up.
bool is_hidden_voter(const Log& log, const Voter& voter) {
  return log.is_hidden(voter.id) || (log.is_hidden(*voter.paper.node) && !log.has_been_seen(voter.id));
}

Fate fate_by(std::optional<uint64_t> mark) {
  if (!mark) return Fate::unknown;
  if (*mark == TallyPage::kUnnamed) return Fate::late;
  return *mark == TallyPage::kStruck ? Fate::struck : Fate::counted;
}

std::vector<size_t> counts_in(const Outcome& outcome) {
  const auto counts = outcome.counts | std::views::transform(&Outcome::Number::value);
  return {counts.begin(), counts.end()};
}

}  // namespace

Count::Count(const Log& log, const BallotBox& box, const Poll& poll) : log_(log), box_(box), poll_(poll) {
  if (poll.outcome != nullptr) tally_.emplace(box, *poll.outcome);
}

Voter Count::judge(const PeerId& id, const BallotBox::Paper& paper) const {
  Voter voter{id, paper};
  if (tally_) {
    voter.mark = tally_->mark_of(paper);
    voter.fate = fate_by(voter.mark);
  } else if (poll_.dated && paper.taken > poll_.dated->until) {
    voter.fate = Fate::late;
  } else if (was_removed(log_, poll_, id)) {
    voter.fate = Fate::struck;
  }
  if (voter.fate == Fate::counted && is_hidden_voter(log_, voter)) voter.fate = Fate::struck;
  return voter;
}

std::optional<Voter> Count::judge(const PeerId& id, std::span<const BallotBox::Paper> papers) const {
  std::optional<Voter> latest;
  for (const BallotBox::Paper& paper : papers) {
    if (paper.choice >= poll_.question().choices.size()) continue;
    Voter voter = judge(id, paper);
    if (voter.fate == Fate::counted || voter.fate == Fate::struck) {
      if (latest && latest->paper.choice != paper.choice) voter.later = latest->paper;
      return voter;
    }
    if (!latest) latest = voter;
    if (voter.fate == Fate::unknown) latest->fate = Fate::unknown;
  }
  return latest;
}

Vote Count::result() const {
  const Question& question = poll_.question();
  Vote vote{poll_.id(), question.text, question.choices, poll_.asked, poll_.closed};
  vote.counts.resize(question.choices.size());
  std::vector<size_t> hidden(question.choices.size());
  uint64_t in_time = 0;
  for (const auto& [id, papers] : box_.voters_on(poll_.id())) {
    const std::optional<Voter> voter = judge(id, papers);
    if (voter && (voter->fate == Fate::late || voter->later)) ++vote.late;
    if (!voter || voter->fate == Fate::late || voter->fate == Fate::unknown) continue;
    ++in_time;
    ++(voter->fate == Fate::struck ? vote.struck : vote.counts[voter->paper.choice]);
    if (voter->fate == Fate::struck && voter->mark > TallyPage::kStruck) ++hidden[voter->paper.choice];
  }
  if (poll_.dated) vote.since_close = in_time - std::min(in_time, poll_.dated->voters);
  if (tally_ && tally_->ballots_named() != in_time) {
    vote.is_unchecked = true;
    vote.counts = counts_in(*poll_.outcome);
    vote.struck = poll_.outcome->struck;
    for (size_t choice = 0; choice < hidden.size(); ++choice) {
      vote.counts[choice] -= std::min(vote.counts[choice], hidden[choice]);
      vote.struck += hidden[choice];
    }
  }
  if (poll_.outcome != nullptr) vote.out_of_reach = poll_.outcome->out_of_reach;
  for (const Outcome* rival : poll_.rivals) {
    if (counts_in(*rival) != vote.counts) vote.disputed.push_back(counts_in(*rival));
  }
  vote.is_void = poll_.is_void;
  return vote;
}

}  // namespace tidemesh::meeting
