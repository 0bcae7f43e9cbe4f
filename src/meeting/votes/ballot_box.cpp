#include "meeting/votes/ballot_box.h"

#include <tuple>

namespace tidemesh::meeting {

void BallotBox::add(const Entry& entry) {
  if (const auto* page = entry.as<TallyPage>()) pages_.emplace(entry.id, *page);
  const auto* batch = entry.as<Ballots>();
  if (batch == nullptr) return;
  batches_.insert(entry.id);
  last_taken_[batch->question] = std::max(last_taken(batch->question), batch->taken);
  const PeerId* node = &*nodes_.insert(entry.author).first;
  const auto rank = [](const Paper& each) { return std::tuple{~each.revision, each.taken, each.batch}; };
  for (size_t place = 0; place < batch->cast.size(); ++place) {
    const Ballots::Cast& cast = batch->cast[place];
    Paper paper{cast.revision, cast.choice, batch->taken, entry.id, node, static_cast<uint8_t>(place)};
    if (batch->names && !(*batch->names)[place].empty())
      paper.name = &*names_.insert((*batch->names)[place]).first;
    std::vector<Paper>& papers = by_question_[batch->question][cast.voter];
    papers.insert(std::ranges::upper_bound(papers, rank(paper), {}, rank), paper);
  }
}

BallotBox BallotBox::part(EntryId question, const std::function<bool(EntryId)>& has_batch) const {
  BallotBox box;
  for (const auto& [voter, papers] : voters_on(question)) {
    for (const Paper& paper : papers) {
      if (has_batch(paper.batch)) box.by_question_[question][voter].push_back(paper);
    }
  }
  return box;
}

}  // namespace tidemesh::meeting
