#include "meeting/keeping/leader.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

using keepers::Block;
using keepers::Candidate;
using keepers::Keeper;

// Every block goes to every member. So after a few in quick succession they come 0.4 s apart, or 0.7 s among
// 600, and further if they would take more of a thin line than the rest of the meeting's traffic does.
constexpr int kBlocksInABurst = 3;
constexpr Duration kPressingGap = 400ms;
constexpr Duration kPressingGapPerNode = 500us;
constexpr double kBytesForEachKeeper = 400;  // a request and a block, with their headers
// For visits, which nobody waits for.
constexpr Duration kLeisurelyGap = 2s;
constexpr Duration kLeisurelyGapPerNode = 5ms;
constexpr Duration kLookEvery = 50ms;
constexpr Duration kRoundsApart = 100ms;
// A reader expects what was said just before it asked, saved or not. But it need not wait long for that.
constexpr Duration kListedWithin = 1s;
constexpr Duration kReadLasts = 3s;

}  // namespace

void Leader::note_stop(const StopRequest& stop) {
  const Entry* question = log_.orders().find(stop.question);
  if (question != nullptr && question->as<Question>() && !stops_.contains(stop.question) &&
      may_close_(stop.by) && is_signed_by(stop.by, stop.signed_part(log_.key()), stop.signature))
    stops_.insert(stop.question);
}

bool Leader::take_on(Instant now, std::vector<Inquiry::Asked> asked) {
  keepers::Proposer& proposer = replica_.proposer();
  std::ranges::move(asked, std::back_inserter(waiting_));
  std::erase_if(reads_, [&](const Read& read) { return now >= read.since + kReadLasts; });
  if (waiting_.empty() || (!reads_.empty() && now < reads_.back().since + kRoundsApart)) return false;
  for (const Inquiry::Asked& each : waiting_)
    std::ranges::for_each(each.ask.stop, std::bind_front(&Leader::note_stop, this));
  const uint64_t listed_by = holdings_.chain().length() + (proposer.proposal() != nullptr ? 2 : 1);
  reads_.push_back({std::exchange(waiting_, {}), now, proposer.begin_read(), listed_by});
  return true;
}

std::vector<Inquiry::Asked> Leader::take_answerable(Instant now) {
  std::vector<Inquiry::Asked> asked;
  for (; !reads_.empty() && replica_.proposer().is_confirmed(reads_.front().ticket); reads_.pop_front()) {
    const Read& read = reads_.front();
    const bool is_listed =
        holdings_.chain().length() >= read.listed_by || (!holdings_.has_unlisted() && stops_.empty());
    if (!is_listed && now < read.since + kListedWithin) break;
    std::ranges::copy(read.asked, std::back_inserter(asked));
  }
  return asked;
}

std::vector<Candidate> Leader::candidates(Instant now, Date today) const {
  std::vector<Candidate> all;
  for (const Keeper& keeper : holdings_.chain().keepers())
    all.push_back({keeper, recruiter_.rank_of(keeper, today), replica_.is_present(now, keeper)});
  return all;
}

std::vector<Peer> Leader::take_prospects(Instant now, Date today) {
  if (!replica_.proposer().is_leading()) return {};
  return recruiter_.take_due(now, today, candidates(now, today));
}

// Who the keepers are to be, and which of them are present.
Block Leader::draft_keepers(Instant now, Date today) const {
  std::vector<Candidate> all = candidates(now, today);
  std::vector<Candidate> others = recruiter_.ready(now, today);
  const auto is_there = [](std::span<const Candidate> among, const Keeper& keeper) {
    return std::ranges::any_of(among, [&](const Candidate& each) {
      return each.is_present && each.keeper.id == keeper.id && each.keeper.disk == keeper.disk;
    });
  };
  // One that is a keeper already counts as present once it answers as that.
  std::erase_if(others, [&](const Candidate& other) {
    return contains(all, other.keeper.disk, [](const Candidate& each) { return each.keeper.disk; });
  });
  Block block{.date = today, .keepers = choose(all, others)};
  block.present = mask_of(block.keepers,
                          [&](const Keeper& each) { return is_there(all, each) || is_there(others, each); });
  if (std::ranges::equal(block.keepers, holdings_.chain().keepers())) block.keepers.clear();
  return block;
}

bool Leader::propose_if_due(Instant now, Rate pace, Date today) {
  const keepers::Chain& chain = holdings_.chain();
  keepers::Proposer& proposer = replica_.proposer();
  if (proposer.is_idle()) stops_.clear();
  std::erase_if(stops_, [&](EntryId question) { return chain.stopped_in(question).has_value(); });
  const auto nodes = std::ssize(mesh_.members());
  if (!proposer.can_propose()) return false;
  const Duration gap =
      std::max(kPressingGap + nodes * kPressingGapPerNode,
               pace.time_for(kBytesForEachKeeper * static_cast<double>(chain.keepers().size() - 1)));
  const Duration burst = kBlocksInABurst * gap;
  const bool is_awaited =
      !reads_.empty() || now >= proposing_.next() + burst + kLeisurelyGap + nodes * kLeisurelyGapPerNode;
  // Who has come or gone never waits, since a leaver does not.
  const bool lists = proposing_.has(now) &&
                     (!stops_.empty() || (is_awaited ? holdings_.has_unlisted() : holdings_.has_pressing()));
  if (!lists && now < looked_at_ + kLookEvery) return false;
  looked_at_ = now;

  Block block = draft_keepers(now, std::min(today, kLatestDate));
  if (!lists && block.keepers.empty() && block.present == chain.tip()->block.present) return false;
  if (block.keepers.empty()) holdings_.fill(block);
  // The ballots that this node holds come first.
  if (block.keepers.empty() && !holdings_.has_pressing_backlog()) {
    for (const EntryId question : stops_ | std::views::take(Block::kMostStops))
      block.stops.push_back(question);
  }
  if (proposing_.has(now)) proposing_.spend(now, gap, burst);
  proposer.propose(std::move(block));
  return true;
}

}  // namespace tidemesh::meeting
