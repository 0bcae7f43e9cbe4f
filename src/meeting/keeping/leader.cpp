#include "meeting/keeping/leader.h"

#include <bit>

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

using keepers::Block;
using keepers::Candidate;
using keepers::Keeper;

// Every block goes to every member. So after a few in quick succession they come 0.4 s apart, or 0.7 s among
// 600 if they list no words, and further if they would take more of a thin line than the rest of the
// meeting's traffic does.
constexpr int kBlocksInABurst = 3;
constexpr Duration kPressingGap = 400ms;
constexpr Duration kPressingGapPerNode = 500us;
constexpr double kBytesForEachKeeper = 480;  // an offer, a request and a block, with their headers
// A majority will do. But for so long it waits for enough that three others than an author have each entry.
constexpr int kHoldersWanted = 4;
constexpr Duration kOfferLasts = 1s;
// While it can list none of them. A new offer would only begin the same fetching again.
constexpr Duration kLongestOffer = 8s;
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
      hooks_.may_close(stop.by) && is_signed_by(stop.by, stop.signed_part(log_.key()), stop.signature))
    stops_.insert(stop.question);
}

bool Leader::take_on(Instant now, std::vector<Inquiry::Asked> asked) {
  keepers::Proposer& proposer = replica_.proposer();
  std::ranges::move(asked, std::back_inserter(waiting_));
  std::erase_if(reads_, [&](const Read& read) { return now >= read.since + kReadLasts; });
  if (waiting_.empty() || (!reads_.empty() && now < reads_.back().since + kRoundsApart)) return false;
  for (const Inquiry::Asked& each : waiting_)
    std::ranges::for_each(each.ask.stop, std::bind_front(&Leader::note_stop, this));
  const uint64_t listed_by =
      holdings_.chain().length() + (proposer.proposal() != nullptr || (offer_ && !offer_->is_again) ? 2 : 1);
  reads_.push_back({std::exchange(waiting_, {}), now, proposer.begin_read(), listed_by});
  return true;
}

std::vector<Inquiry::Asked> Leader::take_answerable(Instant now) {
  std::vector<Inquiry::Asked> asked;
  for (; !reads_.empty() && replica_.proposer().is_confirmed(reads_.front().ticket); reads_.pop_front()) {
    const Read& read = reads_.front();
    const bool is_listed =
        holdings_.chain().length() >= read.listed_by || (!holdings_.has_unlisted() && stops_.empty());
    if (is_taking_stock() || (!is_listed && now < read.since + kListedWithin)) break;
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

std::vector<Peer> Leader::tick(Instant now, Date today) {
  if (!replica_.proposer().is_leading()) return {};
  holdings_.review_set_aside(can_save(now));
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

keepers::Mask Leader::present(Instant now) const {
  return mask_of(holdings_.chain().keepers(), [&](const Keeper& each) {
    return each.id == mesh_.self().id || replica_.is_present(now, each);
  });
}

keepers::Mask Leader::barred_from(EntryId id) const {
  return mask_of(holdings_.chain().keepers(),
                 [&](const Keeper& each) { return !hooks_.may_read(each.id, id); });
}

// Keepers who are leaving, or slow, still save what every one may read.
Holdings::CanSave Leader::can_save(Instant now) const {
  return [this, here = present(now)](EntryId id) {
    const keepers::Mask barred = barred_from(id);
    return barred == 0 || is_majority(holdings_.chain().keepers(), here & ~barred);
  };
}

// After a root the organiser keeps alone until it has saved all that it holds. Other keepers might not be
// given that, and it may have been saved before.
bool Leader::is_taking_stock() const {
  const keepers::Chain::Link& tip = *holdings_.chain().tip();
  const bool may_have_more = &tip == tip.root || tip.block.ids.size() == Block::kMostIds;
  return tip.keepers == tip.root->keepers && may_have_more && holdings_.has_unlisted();
}

bool Leader::offer_if_due(Instant now, Rate pace) {
  const auto nodes = std::ssize(mesh_.members());
  const auto others = static_cast<double>(holdings_.chain().keepers().size() - 1);
  const Duration least_gap = std::max(kPressingGap, pace.time_for(kBytesForEachKeeper * others));
  const Duration gap = std::max(least_gap, kPressingGap + nodes * kPressingGapPerNode);
  const Duration burst = kBlocksInABurst * gap;
  const bool is_awaited =
      !reads_.empty() || now >= proposing_.next() + burst + kLeisurelyGap + nodes * kLeisurelyGapPerNode;
  const bool is_due = proposing_.has(now) &&
                      (!stops_.empty() || (is_awaited ? holdings_.has_unlisted() : holdings_.has_pressing()));
  if (!is_due && !is_taking_stock()) return false;
  // The ballots that this node holds come first.
  const auto stops = stops_ | std::views::take(holdings_.has_pressing_backlog() ? 0 : Block::kMostStops);
  Offer offer{now};
  std::ranges::copy(stops, std::back_inserter(offer.stops));
  std::vector<EntryId> ids = holdings_.take_unlisted(can_save(now));
  if (ids.empty() && offer.stops.empty() && holdings_.unlisted_orders().empty()) return false;
  // Among so many, that gap would be most of what a writer waits for.
  const bool has_words = mesh_.members().size() > kLargeMeeting && std::ranges::any_of(ids, [&](EntryId id) {
                           return holdings_.archive().stub_for(id).has_value();
                         });
  if (is_due) proposing_.spend(now, has_words ? least_gap : gap, burst);
  offer_ = std::move(offer);
  replica_.proposer().offer(std::move(ids));
  return true;
}

// Authors are told how many have their words, which must rise once more keepers are there.
bool Leader::offer_again_if_due(Instant now) {
  if (now < offered_again_at_ + kPressingGap || holdings_.has_pressing()) return false;
  offered_again_at_ = now;
  std::vector<EntryId> ids = holdings_.held_by_fewer(holders_wanted(now));
  std::erase_if(ids, [&](EntryId id) {
    return std::popcount<keepers::Mask>(present(now) & ~barred_from(id)) < holders_wanted(now);
  });
  if (ids.empty()) return false;
  offer_ = {.since = now, .is_again = true};
  replica_.proposer().offer(std::move(ids));
  return true;
}

int Leader::holders_wanted(Instant now) const {
  return std::min(kHoldersWanted, std::popcount(present(now)));
}

bool Leader::has_enough_holders(Instant now) const {
  const keepers::Mask holders = replica_.proposer().holders_of(replica_.proposer().offered());
  return is_majority(holdings_.chain().keepers(), holders) && std::popcount(holders) >= holders_wanted(now);
}

bool Leader::propose_if_due(Instant now, Rate pace, Date today) {
  const keepers::Chain& chain = holdings_.chain();
  keepers::Proposer& proposer = replica_.proposer();
  if (proposer.is_idle()) stops_.clear();
  std::erase_if(stops_, [&](EntryId question) { return chain.stopped_in(question).has_value(); });
  if (!proposer.can_propose()) {
    offer_.reset();
    return false;
  }
  if ((!offer_ || offer_->is_again) && offer_if_due(now, pace)) return true;
  if (!offer_ && offer_again_if_due(now)) return true;
  const auto can_list = std::bind_front(&keepers::Proposer::can_list, &proposer);
  const bool has_waited =
      offer_ && now >= offer_->since + kOfferLasts &&
      (now >= offer_->since + kLongestOffer || std::ranges::any_of(proposer.offered(), can_list));
  const bool is_over = offer_ && (has_waited || has_enough_holders(now));
  // Who has come or gone never waits, since a leaver does not.
  if (!is_over && (now < looked_at_ + kLookEvery || is_taking_stock())) return false;
  looked_at_ = now;

  Block block = draft_keepers(now, std::min(today, kLatestDate));
  // A block that names keepers lists nothing, so it comes after one that is ready.
  const bool has_ids = is_over && (!offer_->is_again || has_enough_holders(now)) &&
                       std::ranges::any_of(proposer.offered(), can_list);
  if (has_ids && !block.keepers.empty()) block = {.date = block.date, .present = chain.tip()->block.present};
  if (block.keepers.empty()) {
    const std::vector<EntryId>& orders = holdings_.unlisted_orders();
    block.orders.assign(orders.begin(),
                        orders.begin() + std::min<ptrdiff_t>(std::ssize(orders), Block::kMostOrders));
    if (is_over && std::ranges::all_of(proposer.offered(), can_list)) block.stops = offer_->stops;
  }
  const bool lists = has_ids || !block.stops.empty() || (is_over && !block.orders.empty());
  if (!lists && block.keepers.empty() && block.present == chain.tip()->block.present) {
    if (is_over && std::exchange(offer_, std::nullopt)->is_again) proposer.offer({});
    return false;
  }
  offer_.reset();
  proposer.propose(std::move(block));
  return true;
}

}  // namespace tidemesh::meeting
