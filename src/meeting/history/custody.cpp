#include "meeting/history/custody.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kAskedAtOnce = 2 * Custody::kCopies;
constexpr Duration kFirstGap = 100ms;
constexpr Duration kLongestGap = 2s;
constexpr Duration kProofEvery = 20ms;  // each takes a key exchange

}  // namespace

void Custody::add(Instant now, EntryId message) {
  take_on(now, message);
  if (holders_.contains(message) && holders_.at(message).empty()) only_here_.insert(message);
}

void Custody::take_on(Instant now, EntryId message) {
  if (sent_.contains(message) || !holders_.try_emplace(message).second) return;
  gap_ = kFirstGap;
  ask_at_ = std::min(ask_at_, now + gap_);
}

void Custody::note(Instant now, const Entry& message) {
  if (authors_.contains(message.author)) take_on(now, message.id);
}

void Custody::note(const MeshEvent& event) {
  if (event.kind == MeshEvent::Kind::gone) {
    arrived_as_.erase(event.peer);
    owed_.erase(event.peer);
  } else if (!arrived_as_.contains(event.peer)) {
    arrived_as_[event.peer] = ++arrivals_;
  }
}

void Custody::handle(Peer from, const AskReceipts& ask) {
  Receipts receipts{ask.ids};
  std::erase_if(receipts.ids, std::not_fn(is_safe_here_));
  if (!receipts.ids.empty()) outbox_.send(from, receipts, Outbox::Priority::news);
  AskReceipts rest = ask;
  std::erase_if(rest.ids, [&](EntryId id) { return !transcript_.contains(id) || archive_.is_saved(id); });
  if (!rest.ids.empty()) owed_[from] = std::move(rest);
}

// The asker waits ever longer between its questions, which on a slow disk doubled the time to be told.
void Custody::give_owed_receipts() {
  for (const auto& [peer, ask] : std::exchange(owed_, {})) {
    if (!mesh_.is_outsider(peer)) handle(peer, ask);
  }
}

void Custody::handle(Peer from, const Receipts& receipts) {
  if (mesh_.member(from).id == mesh_.self().id) return;
  note({MeshEvent::Kind::announced, from});  // its letter may have overtaken that news
  for (const EntryId id : receipts.ids) {
    const auto found = holders_.find(id);
    if (found == holders_.end() || !found->second.try_emplace(mesh_.member(from).id, arrivals_).second)
      continue;
    only_here_.erase(id);
    // It may be an earlier holder that has lost its disk. So those who answered before it came are asked
    // again.
    std::erase_if(found->second, [&](const auto& holder) { return holder.second < arrived_as_[from]; });
    gap_ = kFirstGap;
    if (found->second.size() < kCopies) continue;
    holders_.erase(found);
    sent_.insert(id);
    newly_sent_.push_back(id);
    delivered_.erase(id);
    transcript_.note_change(id);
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
  if (!other_end || mesh_.is_outsider(*other_end) || !proving_[from].has(now)) return;
  proving_[from].spend(now, kProofEvery);
  if (message.is_answer) {
    if (message.proof == proof_of(message, *other_end)) handle(*other_end, Receipts{message.ids});
    return;
  }
  PassedOn answer{own, message.from, true, std::move(message.ids)};
  std::erase_if(answer.ids, std::not_fn(is_safe_here_));
  if (answer.ids.empty()) return;
  answer.proof = proof_of(answer, *other_end);
  outbox_.send(from, answer, Outbox::Priority::news);
}

// Takes on what was loaded, or was written at another host.
void Custody::review(Instant now) {
  std::set<PeerId> authors{mesh_.self().id};
  for (const GuestMember& guest : mesh_.guests()) {
    if (guest.host == mesh_.self().run) authors.insert(guest.id);
  }
  for (const PeerId& author : authors) {
    if (authors_.contains(author)) continue;
    for (const EntryId message : transcript_.messages_by(author)) take_on(now, message);
  }
  authors_ = std::move(authors);
  for (const auto& [id, holders] : holders_) {
    const bool has_changed =
        state_of(id) == ChatState::delivered ? delivered_.insert(id).second : delivered_.erase(id) > 0;
    if (has_changed) transcript_.note_change(id);
  }
}

void Custody::tick(Instant now) {
  review(now);
  give_owed_receipts();
  if (holders_.empty() || now < ask_at_) return;
  // Its partners were sent it first.
  std::vector<Peer> candidates{mesh_.linked().begin(), mesh_.linked().end()};
  std::ranges::shuffle(candidates, random_);
  const std::vector<Peer> partners = mesh_.partners(now);
  if (gap_ < kLongestGap)
    std::ranges::stable_partition(candidates, [&](Peer peer) { return contains(partners, peer); });

  size_t asked = 0;
  for (const Peer peer : candidates) {
    const AskReceipts ask{unconfirmed_by(peer)};
    if (ask.ids.empty()) continue;
    outbox_.send(peer, ask, Outbox::Priority::news);
    // While nobody answers, the questions must not fill a thin line.
    if (++asked == (gap_ < kLongestGap ? kAskedAtOnce : Custody::kCopies)) break;
  }
  const bool too_few_links =
      !candidates.empty() && candidates.size() < std::min(kCopies, mesh_.members().size());
  if (too_few_links) ask_beyond_links(candidates[random_.below(candidates.size())]);
  ask_at_ = now + gap_;
  if (asked > 0 || too_few_links) gap_ = std::min(gap_ * 3 / 2, kLongestGap);
}

std::vector<EntryId> Custody::unconfirmed_by(Peer peer) const {
  std::vector<EntryId> ids;
  for (const auto& [id, holders] : holders_) {
    if (ids.size() < kMostIds && !holders.contains(mesh_.member(peer).id)) ids.push_back(id);
  }
  return ids;
}

// Two members who are both behind strict NATs can have no link, and in a small meeting each needs the other.
void Custody::ask_beyond_links(Peer through) {
  std::vector<Peer> beyond{mesh_.members().begin(), mesh_.members().end()};
  std::erase_if(beyond, [&](Peer peer) { return mesh_.link(peer).up; });
  std::ranges::shuffle(beyond, random_);
  for (const Peer peer : beyond | std::views::take(kCopies)) {
    const PassedOn ask{mesh_.self().run, mesh_.member(peer).run, false, unconfirmed_by(peer)};
    if (!ask.ids.empty()) outbox_.send(through, ask, Outbox::Priority::news);
  }
}

ChatState Custody::state_of(EntryId message) const {
  const auto found = holders_.find(message);
  if (found == holders_.end()) return sent_.contains(message) ? ChatState::sent : ChatState::sending;
  const auto has_it = [&](Peer peer) { return found->second.contains(mesh_.member(peer).id); };
  // To a guest, its host is another member.
  const bool has_left_its_author =
      !found->second.empty() ||
      (archive_.is_saved(message) && transcript_.author_of(message) != mesh_.self().id);
  return has_left_its_author && std::ranges::all_of(mesh_.members(), has_it) ? ChatState::delivered
                                                                             : ChatState::sending;
}

}  // namespace tidemesh::meeting
