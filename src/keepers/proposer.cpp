#include "keepers/proposer.h"

#include <functional>
#include <utility>

#include "base/algorithms.h"
#include "base/check.h"

namespace tidemesh::keepers {
namespace {

// Over a round trip and a write to a disk. It doubles up to the heartbeat's.
constexpr Duration kFirstGap = 250ms;
constexpr Duration kHeartbeat = 1s;

}  // namespace

bool Proposer::has_majority(const auto& that) const {
  const Keepers& keepers = *tip_->keepers;
  return is_majority(keepers,
                     mask_of(keepers, [&](const Keeper& each) { return that(followers_.at(each.id)); }));
}

void Proposer::prepare(Instant now, ProposalNumber above) {
  TM_CHECK(chain_.tip() != nullptr);
  tip_ = chain_.tip();
  // Only a keeper that lies can use the rounds up, and then no block is decided until the next era.
  const uint64_t round = std::max({above.round, highest_round_, number_.round}) + 1;
  phase_ = round <= Block::kMostNumber ? Phase::preparing : Phase::idle;
  highest_round_ = 0;
  if (is_idle()) return;
  number_.round = round;
  prepared_at_ = now;
  followers_.clear();
  for (const Keeper& keeper : *tip_->keepers) followers_.try_emplace(keeper.id);
  offered_.clear();
  proposal_.reset();
  recovered_ = {};
  is_told_ = false;
  ++sequence_;
}

void Proposer::handle(const PeerId& from, const Response& response) {
  if (is_idle() || response.number != number_ || response.root != tip_->root->digest) return;
  const auto keeper = std::ranges::find(*tip_->keepers, from, &Keeper::id);
  if (keeper == tip_->keepers->end() || keeper->disk != response.disk) return;
  if (response.promised > number_) {
    highest_round_ = response.promised.round;
    return stop();
  }
  if (response.promised != number_) return;
  Follower& follower = followers_.at(from);
  if (phase_ == Phase::preparing) return take_promise(follower, response);
  follower.sequence = std::max(follower.sequence, response.sequence);
  for (const Id id : response.held) {
    if (contains(offered_, id)) follower.held.insert(id);
  }
  if (response.accepted == number_)
    follower.accepted_place = std::max(follower.accepted_place, response.accepted_place);
}

// One who knows of a later block no longer says what it accepted at this place, so its promise is of no use.
void Proposer::take_promise(Follower& follower, const Response& response) {
  const uint64_t place = tip_->block.number + 1;
  if (response.kind != Request::Kind::prepare || response.length >= place || response.accepted_place > place)
    return;
  follower.has_promised = true;
  const Block* block = response.block.empty() ? nullptr : &response.block.front();
  if (block != nullptr && block->number == place && block->previous == tip_->digest && !block->is_root() &&
      response.accepted > recovered_) {
    recovered_ = response.accepted;
    proposal_ = *block;
  }
  if (!has_majority([](const Follower& each) { return each.has_promised; })) return;
  phase_ = proposal_ ? Phase::recovering : Phase::leading;
  ++sequence_;
}

void Proposer::offer(std::vector<Id> ids) {
  TM_CHECK(can_propose() && ids.size() <= Block::kMostIds);
  offered_ = std::move(ids);
  for (auto& [keeper, follower] : followers_)
    std::erase_if(follower.held, [&](Id id) { return !contains(offered_, id); });
  sequence_ += offered_.empty() ? 0 : 1;
}

Mask Proposer::holders_of(std::span<const Id> ids) const {
  return mask_of(*tip_->keepers, [&](const Keeper& each) {
    return std::ranges::all_of(ids, [&](Id id) { return followers_.at(each.id).held.contains(id); });
  });
}

void Proposer::propose(Block block) {
  TM_CHECK(can_propose() && tip_ == chain_.tip() && block.ids.empty());
  if (block.keepers.empty())
    std::ranges::copy_if(offered_, std::back_inserter(block.ids), std::bind_front(&Proposer::can_list, this));
  block.holders = holders_of(block.ids);
  offer({});
  block.number = tip_->block.number + 1;
  block.previous = tip_->digest;
  TM_CHECK(block.in_range() && !block.is_root());
  proposal_ = std::move(block);
  ++sequence_;
}

std::optional<Block> Proposer::take_decided() {
  if (phase_ < Phase::recovering || !proposal_ || is_told_) return std::nullopt;
  is_told_ = has_majority([&](const Follower& each) { return each.accepted_place == proposal_->number; });
  return is_told_ ? proposal_ : std::nullopt;
}

void Proposer::follow_chain() {
  if (is_idle() || tip_ == chain_.tip()) return;
  const Chain::Link& tip = *chain_.tip();
  if (!is_told_ || tip.block != *proposal_ || !tip.block.keepers.empty()) return stop();
  tip_ = &tip;
  proposal_.reset();
  is_told_ = false;
  phase_ = Phase::leading;
}

uint64_t Proposer::begin_read() { return ++sequence_; }

bool Proposer::is_confirmed(uint64_t read) const {
  return is_leading() && !is_told_ &&
         has_majority([&](const Follower& each) { return each.sequence >= read; });
}

std::vector<Proposer::Ask> Proposer::take_requests(Instant now) {
  std::vector<Ask> asks;
  if (is_idle()) return asks;
  const bool is_preparing = phase_ == Phase::preparing;
  for (auto& [id, follower] : followers_) {
    const bool lacks_block = !is_preparing && proposal_ && follower.accepted_place != proposal_->number;
    const bool lacks_entries = follower.held.size() < offered_.size();
    const bool is_awaited =
        is_preparing ? !follower.has_promised : lacks_block || lacks_entries || follower.sequence < sequence_;
    const bool is_news = std::exchange(follower.sent, sequence_) != sequence_;
    if (!is_news && now < follower.sent_at + (is_awaited ? follower.gap : kHeartbeat)) continue;
    follower.gap = is_news ? kFirstGap : std::min(2 * follower.gap, kHeartbeat);
    follower.sent_at = now;
    Request request{is_preparing ? Request::Kind::prepare : Request::Kind::accept, tip_->root->digest,
                    number_, sequence_, tip_->block.number};
    if (lacks_block) request.block = {*proposal_};
    for (const Id entry : offered_) {
      if (!follower.held.contains(entry)) request.offered.push_back(entry);
    }
    asks.push_back({id, std::move(request)});
  }
  return asks;
}

}  // namespace tidemesh::keepers
