#include "meeting/custody.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kAskedAtOnce = 2 * Custody::kCopies;
constexpr Duration kFirstGap = 100ms;
constexpr Duration kLongestGap = 2s;

}  // namespace

void Custody::add(Instant now, EntryId message) {
  holders_[message];
  gap_ = kFirstGap;
  ask_at_ = std::min(ask_at_, now + gap_);
}

void Custody::handle(Peer from, const AskReceipts& ask) {
  Receipts receipts{ask.ids};
  std::erase_if(receipts.ids, [&](EntryId id) {
    return !log_.is_saved(Section::chat, id) && !log_.is_saved(Section::orders, id);
  });
  if (!receipts.ids.empty()) outbox_.send(from, receipts, Outbox::Priority::news);
}

void Custody::handle(Peer from, const Receipts& receipts) {
  for (const EntryId id : receipts.ids) {
    const auto found = holders_.find(id);
    if (found == holders_.end() || !found->second.insert(mesh_.member(from).id).second) continue;
    ++version_;
    gap_ = kFirstGap;
    if (found->second.size() < kCopies) continue;
    holders_.erase(found);
    sent_.push_back(id);
  }
}

void Custody::tick(Instant now) {
  if (holders_.empty() || now < ask_at_) return;
  std::erase_if(holders_, [&](const auto& each) { return !log_.by_id(Section::chat).contains(each.first); });
  // Its partners were sent it first.
  std::vector<Peer> candidates{mesh_.linked().begin(), mesh_.linked().end()};
  std::ranges::shuffle(candidates, random_);
  const std::vector<Peer> partners = mesh_.partners(now);
  if (gap_ < kLongestGap)
    std::ranges::stable_partition(candidates, [&](Peer peer) { return contains(partners, peer); });

  size_t asked = 0;
  for (const Peer peer : candidates) {
    AskReceipts ask;
    for (const auto& [id, holders] : holders_) {
      if (ask.ids.size() < kMostIds && !holders.contains(mesh_.member(peer).id)) ask.ids.push_back(id);
    }
    if (ask.ids.empty()) continue;
    outbox_.send(peer, ask, Outbox::Priority::news);
    if (++asked == kAskedAtOnce) break;
  }
  ask_at_ = now + gap_;
  if (asked > 0) gap_ = std::min(gap_ * 3 / 2, kLongestGap);
}

ChatState Custody::state_of(EntryId message) const {
  const auto found = holders_.find(message);
  if (found == holders_.end()) return ChatState::sent;
  const auto has_it = [&](Peer peer) { return found->second.contains(mesh_.member(peer).id); };
  const bool delivered = !found->second.empty() && std::ranges::all_of(mesh_.members(), has_it);
  return delivered ? ChatState::delivered : ChatState::sending;
}

}  // namespace tidemesh::meeting
