#include "meeting/order_custody.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kAskedAtOnce = 3;
constexpr Duration kFirstGap = 100ms;
constexpr Duration kLongestGap = 1s;
// Time for many questions and comparisons, though most of them be lost.
constexpr Duration kLongestStall = 15s;
constexpr Duration kLongestCut = 5s;

}  // namespace

// A chair who has been dismissed has a reason to tell nobody.
bool OrderCustody::counts(Peer holder) const {
  const auto is_dismissed = [&](Peer peer) {
    const PeerId& id = mesh_.member(peer).id;
    return log_.orders().chairs().has_chaired(id) && !log_.is_chair(id);
  };
  return !mesh_.is_outsider(holder) &&
         (!is_dismissed(holder) || std::ranges::all_of(mesh_.members(), is_dismissed));
}

// Worked out only when it is needed, since a newcomer's orders change thousands of times.
const std::set<EntryId>& OrderCustody::unheld() {
  if (std::exchange(reviewed_, log_.hash(Section::orders)) != reviewed_) {
    const Log::ById& orders = log_.by_id(Section::orders);
    std::map<Peer, bool> counted;
    std::erase_if(holders_, [&](const auto& each) {
      const auto [verdict, fresh] = counted.try_emplace(each.second);
      if (fresh) verdict->second = counts(each.second);
      return !verdict->second || !orders.contains(each.first);
    });
    unheld_.clear();
    for (const auto& [id, order] : orders) {
      if (!holders_.contains(id)) unheld_.insert(unheld_.end(), id);
    }
  }
  own_unheld_ &= !unheld_.empty();
  return unheld_;
}

void OrderCustody::note_own(Instant now) {
  own_unheld_ = true;
  ordered_as_chair_ = log_.is_chair(mesh_.self().id);
  dismissals_then_ = own_dismissals();
  gap_ = kFirstGap;
  ask_at_ = std::min(ask_at_, now);
}

void OrderCustody::note(const MeshEvent& event) {
  if (event.kind != MeshEvent::Kind::gone) return;
  std::erase_if(first_receipts_, [&](const auto& each) { return each.second == event.peer; });
  if (std::erase_if(holders_, [&](const auto& each) { return each.second == event.peer; }) > 0)
    reviewed_.reset();
}

void OrderCustody::overhear(Instant now, Peer from, const Message& message) {
  if (mesh_.is_outsider(from)) return;
  if (const auto* receipts = std::get_if<Receipts>(&message)) return take_receipts(now, from, *receipts);
  if (const auto* summary = std::get_if<Summary>(&message)) {
    if (own_unheld_ || summary->hashes[0] != log_.hash(Section::orders) || !counts(from)) return;
    for (const EntryId id : unheld()) holders_[id] = from;
    return unheld_.clear();
  }
  const auto* pushed = std::get_if<Pushed>(&message);
  const auto* fetched = std::get_if<Fetched>(&message);
  const Entry* entry = pushed ? &pushed->entry : fetched ? &fetched->entry : nullptr;
  if (!entry || entry->section() != Section::orders || log_.by_id(Section::orders).contains(entry->id))
    return;
  holders_[entry->id] = from;
  // The log may not take it, and made-up orders must not pile up here.
  if (holders_.size() > 2 * log_.by_id(Section::orders).size() + kMostIds) {
    std::erase_if(holders_, [&](const auto& each) {
      return each.first != entry->id && !log_.by_id(Section::orders).contains(each.first);
    });
  }
}

void OrderCustody::take_receipts(Instant now, Peer from, const Receipts& receipts) {
  if ((!own_unheld_ && now > awaited_until_) || !counts(from)) return;
  const bool is_enough =
      !own_unheld_ || log_.is_chair(mesh_.member(from).id) ||
      std::ranges::none_of(mesh_.linked(), [&](Peer other) { return other != from && counts(other); });
  const size_t before = unheld().size();
  size_t news = 0;
  for (const EntryId id : receipts.ids) {
    if (!unheld_.contains(id)) continue;
    const auto [first, is_first] = first_receipts_.try_emplace(id, from);
    const bool is_held = is_enough || first->second != from;
    news += is_first || is_held;
    if (!is_held) continue;
    unheld_.erase(id);
    holders_[id] = from;
  }
  std::erase_if(first_receipts_, [&](const auto& each) { return !unheld().contains(each.first); });
  if (news == 0) return;
  progress_at_ = now;
  // Questions must not crowd out orders that are still on their way.
  if (2 * news < std::min(before, kMostIds)) return;
  gap_ = kFirstGap;
  ask_at_ = std::min(ask_at_, now);
}

void OrderCustody::tick(Instant now) {
  if (mesh_.linked().empty()) return;
  linked_at_ = now;
  if ((own_unheld_ || now <= awaited_until_) && now >= ask_at_ && !unheld().empty()) ask(now);
}

void OrderCustody::ask(Instant now) {
  // Its partners were sent them first.
  std::vector<Peer> candidates{mesh_.linked().begin(), mesh_.linked().end()};
  std::ranges::shuffle(candidates, random_);
  const std::vector<Peer> partners = mesh_.partners(now);
  if (gap_ < kLongestGap)
    std::ranges::stable_partition(candidates, [&](Peer peer) { return contains(partners, peer); });
  std::erase_if(candidates, [&](Peer peer) { return !counts(peer); });

  AskReceipts question;
  for (auto next = unheld_.lower_bound(random_()); question.ids.size() < std::min(kMostIds, unheld_.size());
       ++next) {
    if (next == unheld_.end()) next = unheld_.begin();
    question.ids.push_back(*next);
  }
  for (const Peer peer :
       candidates | std::views::take(std::min(kAskedAtOnce, kMostIds / question.ids.size())))
    outbox_.send(peer, question, Outbox::Priority::order);
  ask_at_ = now + gap_;
  gap_ = std::min(gap_ * 3 / 2, kLongestGap);
}

OrderCustody::Wait OrderCustody::begin_wait(Instant now) {
  gap_ = kFirstGap;
  ask_at_ = std::min(ask_at_, now);
  return {{unheld().begin(), unheld().end()}, now};
}

Result<> OrderCustody::check(Wait& wait) {
  while (!wait.orders.empty() && !unheld().contains(wait.orders.back())) wait.orders.pop_back();
  if (wait.orders.empty() || (mesh_.members().empty() && !mesh_.has_given_any_up())) return {};
  // A node that has only passed on what others ordered need not wait for a line that is down.
  if (mesh_.linked().empty() && !own_unheld_) return {};
  if (std::ranges::all_of(wait.orders,
                          [&](EntryId id) { return !unheld_.contains(id) || first_receipts_.contains(id); }))
    return fail("only one other member has confirmed the latest orders");
  return fail("no other member has confirmed the latest orders{}",
              mesh_.linked().empty() ? ", as none can be reached" : "");
}

std::optional<Result<>> OrderCustody::outcome(Instant now, Wait& wait) {
  const Result<> held = check(wait);
  if (held || mesh_.members().empty() || now >= wait.since + kLongestWait ||
      now >= std::max(wait.since, progress_at_) + kLongestStall ||
      now >= std::max(wait.since, linked_at_) + kLongestCut)
    return held;
  awaited_until_ = now + kLongestGap;
  return std::nullopt;
}

}  // namespace tidemesh::meeting
