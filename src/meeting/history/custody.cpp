#include "meeting/history/custody.h"

#include "base/algorithms.h"
#include "meeting/spreading.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kAskedAtOnce = 2 * Custody::kCopies;
constexpr Duration kFirstGap = 100ms;
constexpr Duration kLongestGap = 2s;
constexpr Duration kProofEvery = 20ms;  // each takes a key exchange
constexpr Duration kPumpEvery = 10ms;
// A member who has given no receipt for so long may have a full disk, and holds up each entry only briefly.
constexpr Duration kAnswersWithin = 5s;
constexpr Duration kShortestWait = 500ms;
constexpr Duration kLongestWait = 50s;  // a roll has hundreds of pages

}  // namespace

void Custody::add(Instant now, EntryId id, const PeerId& author) {
  if (is_sent(id) || !items_.try_emplace(id, Item{author, now}).second) return;
  gap_ = kFirstGap;
  ask_at_ = std::min(ask_at_, now + gap_);
  is_pressing_ = awaits_any_ = true;
}

void Custody::note(const MeshEvent& event) {
  if (event.kind == MeshEvent::Kind::gone) {
    arrived_as_.erase(event.peer);
    owed_.erase(event.peer);
    unanswered_since_.erase(event.peer);
  } else if (!arrived_as_.contains(event.peer)) {
    arrived_as_[event.peer] = ++arrivals_;
  }
}

void Custody::handle(Peer from, const AskReceipts& ask) {
  const Receipts receipts{filtered(ask.ids, is_safe_here_)};
  if (!receipts.ids.empty()) outbox_.send(from, receipts, Outbox::Priority::news);
  AskReceipts rest = ask;
  std::erase_if(rest.ids, [&](EntryId id) {
    if (log_.by_id(Section::orders).contains(id)) return log_.is_saved(Section::orders, id);
    return !archive_.has_body(id) || archive_.is_saved(id);
  });
  if (!rest.ids.empty()) owed_[from] = std::move(rest);
}

void Custody::handle(Instant now, Peer from, const Receipts& receipts) {
  if (mesh_.member(from).id == mesh_.self().id) return;
  note({MeshEvent::Kind::announced, from});  // its letter may have overtaken that news
  for (const EntryId id : receipts.ids) {
    const auto found = items_.find(id);
    if (found == items_.end() || !is_due_from(found->second, from)) continue;
    Item& item = found->second;
    item.holders[mesh_.member(from).id] = arrivals_;
    // It may be an earlier holder that has lost its disk. So those who answered before it came are asked
    // again.
    std::erase_if(item.holders, [&](const auto& holder) { return holder.second < arrived_as_[from]; });
    unanswered_since_.erase(mesh_.link(from).up ? std::optional{from} : std::nullopt);
    last_receipt_at_ = pump_at_ = now;
    gap_ = kFirstGap;
    ++changes_;
    if (item.holders.size() < kCopies) continue;
    items_.erase(found);
    sent_.insert(id);
  }
}

Mac Custody::proof_of(PassedOn answer, Peer other_end) const {
  answer.proof = {};
  return mac_of(mesh_.key_shared_with(other_end, "tidemesh 1 receipt"), encode(answer));
}

void Custody::handle(Instant now, Peer from, PassedOn message) {
  const RunTag own = mesh_.self().run;
  if (message.to != own) {
    const std::optional<Peer> to = mesh_.find(message.to);
    if (to && mesh_.link(*to).up && message.from == mesh_.member(from).run)
      outbox_.send(*to, message, Outbox::Priority::news);
    return;
  }
  const std::optional<Peer> other_end = mesh_.find(message.from);
  if (!other_end || mesh_.is_outsider(*other_end) || !afford(proving_[from], now, kProofEvery)) return;
  if (message.is_answer) {
    if (message.proof == proof_of(message, *other_end)) handle(now, *other_end, Receipts{message.ids});
    return;
  }
  PassedOn answer{own, message.from, true, filtered(message.ids, is_safe_here_)};
  if (answer.ids.empty()) return;
  answer.proof = proof_of(answer, *other_end);
  outbox_.send(from, answer, Outbox::Priority::news);
}

void Custody::tick(Instant now) {
  if (now >= ask_at_) ask(now);
}

void Custody::pump(Instant now) {
  if (now < pump_at_ && !is_pressing_) return;
  pump_at_ = now + kPumpEvery;
  // The asker waits ever longer between its questions, which on a slow disk doubled the time to be told.
  for (const auto& [peer, ask] : std::exchange(owed_, {})) {
    if (!mesh_.is_outsider(peer)) handle(peer, ask);
  }
  // A chair can give some orders while its node is catching up, and so does not tick.
  const bool is_due = awaits_any_ && now >= ask_at_;
  if ((std::exchange(is_pressing_, false) && !outbox_.is_backed_up(Outbox::Priority::news)) || is_due)
    ask(now);
  end_waits(now);
}

void Custody::end_waits(Instant now) {
  if (std::exchange(awaits_any_, false)) {
    for (Item& item : items_ | std::views::values | std::views::filter(&Item::is_awaited)) {
      item.is_awaited = is_worth_waiting_for(now, item);
      awaits_any_ |= item.is_awaited;
      changes_ += item.is_awaited ? 0 : 1;
    }
  }
  const uint64_t grounds = changes_ + log_.hash(Section::orders);
  if (std::exchange(changes_counted_, grounds) == grounds) return;
  std::erase_if(items_, [&](const auto& each) {
    return !log_.by_id(Section::orders).contains(each.first) && !archive_.contains(each.first);
  });
  fewest_.clear();
  for (const Item& item : items_ | std::views::values) {
    if (item.is_awaited) continue;
    size_t& fewest = fewest_.try_emplace(item.author, kCopies).first->second;
    fewest = std::min(fewest, item.holders.size());
  }
}

bool Custody::is_worth_waiting_for(Instant now, const Item& item) const {
  if (mesh_.linked().empty() || now >= item.since + kLongestWait) return false;
  const auto may_answer = [&](Peer peer) {
    const bool is_linked = mesh_.link(peer).up;
    if (!is_due_from(item, peer) || (!is_linked && mesh_.is_out_of_touch(now, peer))) return false;
    const auto asked = unanswered_since_.find(is_linked ? std::optional{peer} : std::nullopt);
    return asked == unanswered_since_.end() || outbox_.has_pushes_for(peer) ||
           now < std::max(asked->second + kAnswersWithin, item.since + kShortestWait);
  };
  return std::ranges::any_of(has_too_few_links() ? mesh_.members() : mesh_.linked(), may_answer);
}

bool Custody::keeps_orders(Peer peer) const {
  const auto is_dismissed = [&](Peer each) {
    const PeerId& id = mesh_.member(each).id;
    return log_.orders().chairs().has_chaired(id) && !log_.is_chair(id);
  };
  return !mesh_.is_outsider(peer) &&
         (!is_dismissed(peer) || std::ranges::all_of(mesh_.members(), is_dismissed));
}

bool Custody::is_due_from(const Item& item, Peer peer) const {
  return !item.holders.contains(mesh_.member(peer).id) && keeps_orders(peer);
}

bool Custody::has_too_few_links() const {
  return !mesh_.linked().empty() && mesh_.linked().size() < std::min(kCopies, mesh_.members().size());
}

void Custody::ask(Instant now) {
  if (items_.empty()) return;
  // Its partners were sent it first.
  std::vector<Peer> candidates{mesh_.linked().begin(), mesh_.linked().end()};
  std::ranges::shuffle(candidates, random_);
  const std::vector<Peer> partners = mesh_.partners(now);
  if (gap_ < kLongestGap)
    std::ranges::stable_partition(candidates, [&](Peer peer) { return contains(partners, peer); });

  size_t asked = 0;
  size_t ids = 0;
  for (const Peer peer : candidates) {
    const AskReceipts ask{unconfirmed_by(peer)};
    if (ask.ids.empty()) continue;
    // A question waits behind no chat, but must not crowd out orders that are still on their way.
    ids += ask.ids.size();
    const bool goes_first = ids <= kMostIds && !outbox_.is_backed_up();
    outbox_.send(peer, ask, goes_first ? Outbox::Priority::order : Outbox::Priority::news);
    unanswered_since_.try_emplace(peer, now);
    // While nobody answers, the questions must not fill a thin line.
    if (++asked >= (gap_ == kLongestGap ? kCopies : kAskedAtOnce)) break;
  }
  if (has_too_few_links()) ask_beyond_links(now, candidates[random_.below(candidates.size())]);
  ask_at_ = now + gap_;
  if (asked > 0 || has_too_few_links()) gap_ = std::min(gap_ * 3 / 2, kLongestGap);
}

// Those that somebody waits for come first. A member may lack the same others for good, so those take turns.
std::vector<EntryId> Custody::unconfirmed_by(Peer peer) {
  std::vector<EntryId> ids;
  for (const auto& [id, item] : items_) {
    if (is_due_from(item, peer)) ids.push_back(id);
  }
  if (ids.size() <= kMostIds) return ids;
  std::ranges::shuffle(ids, random_);
  std::ranges::stable_partition(ids, [&](EntryId id) { return items_.at(id).is_awaited; });
  ids.resize(kMostIds);
  return ids;
}

// Two members who are both behind strict NATs can have no link, and in a small meeting each needs the other.
void Custody::ask_beyond_links(Instant now, Peer through) {
  std::vector<Peer> beyond = filtered(mesh_.members(), [&](Peer peer) { return !mesh_.link(peer).up; });
  std::ranges::shuffle(beyond, random_);
  for (const Peer peer : beyond | std::views::take(kCopies)) {
    const PassedOn ask{mesh_.self().run, mesh_.member(peer).run, false, unconfirmed_by(peer)};
    if (ask.ids.empty()) continue;
    outbox_.send(through, ask, Outbox::Priority::news);
    unanswered_since_.try_emplace(std::nullopt, now);
  }
}

std::optional<size_t> Custody::copies(EntryId id) const {
  if (is_sent(id)) return kCopies;
  const auto found = items_.find(id);
  if (found == items_.end() || found->second.is_awaited) return std::nullopt;
  const size_t holders = found->second.holders.size();
  if (holders == 0 && !archive_.is_saved(id) && !log_.is_saved(Section::orders, id)) return std::nullopt;
  return holders;
}

std::optional<size_t> Custody::fewest_copies(const PeerId& author) const {
  const auto found = fewest_.find(author);
  return found == fewest_.end() ? std::nullopt : std::optional{found->second};
}

bool Custody::has_receipt(EntryId id, Peer from) const {
  return peek(items_, id).holders.contains(mesh_.member(from).id);
}

std::vector<EntryId> Custody::own_orders() const {
  std::vector<EntryId> ids;
  for (const auto& [id, item] : items_) {
    if (item.author != PeerId{}) ids.push_back(id);
  }
  return ids;
}

}  // namespace tidemesh::meeting
