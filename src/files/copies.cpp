#include "files/copies.h"

namespace tidemesh::files {
namespace {

using meeting::ChatState;

constexpr size_t kCopies = meeting::Custody::kCopies;
constexpr size_t kMostTended = 2;
// All three must say so within this time, so that none has since lost its disk and come back as another.
constexpr Duration kReceiptLasts = 2s;
constexpr Duration kKeeperPatience = 10s;
constexpr Duration kPassedOverFor = 30s;
constexpr Duration kFilePatience = 15s;
constexpr Duration kSpreadingWithin = 3s;
constexpr Duration kAsksAgainWithin = 5s;
constexpr Duration kSuspectedWithin = 20s;  // if it has crashed, and there is no link to it
constexpr Duration kProofEvery = 20ms;      // each takes a key exchange

}  // namespace

Copies::Copies(Mesh& mesh, meeting::Meeting& meeting, Store& store, const Catalogue& catalogue,
               Outbox& outbox, Offer offer)
    : mesh_(mesh),
      meeting_(meeting),
      store_(store),
      catalogue_(catalogue),
      outbox_(outbox),
      offer_(std::move(offer)) {}

size_t Copies::count_saved(Instant now, const Tended& tended) const {
  std::set<PeerId> ids{mesh_.self().id};
  for (const auto& [peer, keeper] : tended.keepers) {
    if (now < keeper.saved_at + kReceiptLasts) ids.insert(mesh_.member(peer).id);
  }
  return ids.size() - 1;
}

bool Copies::is_sent(const meeting::PostedFile& post) const {
  const bool is_first = catalogue_.posts()[catalogue_.posts_of(post.file).front()].message == post.message;
  return store_.is_sent({post.file, post.message}) || (is_first && store_.is_sent({post.file}));
}

bool Copies::has_it(const meeting::PostedFile& post, Peer peer) const {
  const auto found = holders_.find(post.message);
  return found != holders_.end() && found->second.contains(mesh_.member(peer).run);
}

ChatState Copies::state_of(const meeting::PostedFile& post) const {
  if (is_sent(post)) return ChatState::sent;
  // To a guest, its host is another member.
  const bool has_left_its_author =
      holders_.contains(post.message) || (post.author != mesh_.self().id && store_.is_listed(post.file));
  const bool all_have_it =
      std::ranges::all_of(mesh_.members(), [&](Peer peer) { return has_it(post, peer); });
  return has_left_its_author && all_have_it ? ChatState::delivered : ChatState::sending;
}

std::vector<size_t> Copies::posts_to_tend(const std::set<PeerId>& authors) const {
  std::vector<size_t> places;
  for (const PeerId& author : authors) std::ranges::copy(catalogue_.posts_by(author), back_inserter(places));
  for (const auto& [file, message] : store_.marks()) {
    if (message == SentMark::kLeftHere && catalogue_.author_of(file))
      std::ranges::copy(catalogue_.posts_of(file), back_inserter(places));
  }
  sort_unique(places);
  return places;
}

size_t Copies::count_only_copies() const {
  size_t count = 0;
  for (const size_t place : posts_to_tend(owed_)) {
    const meeting::PostedFile& post = catalogue_.posts()[place];
    const auto stays_with_it = [&](Peer peer) {
      return has_it(post, peer) && meeting_.history().handover().may_stay(peer);
    };
    // One who is out is told of few members.
    if (!meeting_.is_admitted() && (holders_.contains(post.message) || !owed_.contains(post.author)))
      continue;
    count += !is_sent(post) && catalogue_.author_of(post.file) && store_.has(post.file) &&
             std::ranges::none_of(mesh_.members(), stays_with_it);
  }
  return count;
}

void Copies::review(Instant now) {
  std::erase_if(askers_, [&](const auto& each) {
    const auto& [peer, asker] = each;
    return mesh_.link(peer).heard_at > asker.asked_at + kAsksAgainWithin ||
           (now > asker.asked_at + kSuspectedWithin && !mesh_.is_out_of_touch(now, peer));
  });
  std::set<PeerId> authors = std::exchange(owed_, {});
  authors.insert(mesh_.self().id);
  for (const GuestMember& guest : mesh_.guests()) {
    if (guest.host == mesh_.self().run) authors.insert(guest.id);
  }
  std::vector<FileId> unsent;
  std::map<FileId, std::vector<meeting::EntryId>> messages;
  for (const size_t place : posts_to_tend(authors)) {
    const meeting::PostedFile& post = catalogue_.posts()[place];
    const ChatState state = state_of(post);
    const bool is_from_here = authors.contains(post.author);
    if (is_from_here) meeting_.set_file_state(post.message, state);
    if (state == ChatState::sent || !catalogue_.author_of(post.file)) continue;
    messages[post.file].push_back(post.message);
    if (is_from_here && store_.has(post.file)) owed_.insert(post.author);
    if (state == ChatState::sending && !mesh_.linked().empty()) unsent.push_back(post.file);
  }
  choose_files(now, unsent);
  for (auto& [file, tended] : tended_) {
    // A receipt says nothing of a message that came after it.
    if (std::exchange(tended.messages, messages[file]) != tended.messages) {
      for (Keeper& keeper : tended.keepers | std::views::values) keeper.saved_at = kLongAgo;
    }
    ask_keepers(now, file, tended);
  }
}

// One that nobody takes, or that has been lost, must not hold up the rest.
void Copies::choose_files(Instant now, const std::vector<FileId>& unsent) {
  std::erase_if(tended_, [&](const auto& each) {
    return !contains(unsent, each.first) ||
           (unsent.size() > kMostTended && now > each.second.progress_at + kFilePatience);
  });
  while (tended_.size() < kMostTended) {
    auto waiting = unsent | std::views::filter([&](const FileId& file) { return !tended_.contains(file); });
    const auto next = std::ranges::min_element(waiting, {}, [&](const FileId& file) { return turns_[file]; });
    if (next == waiting.end()) break;
    turns_[*next] = ++turn_;
    tended_[*next].progress_at = now;
  }
  if (unsent.empty()) turns_.clear();
}

void Copies::ask_keepers(Instant now, const FileId& file, Tended& tended) {
  const std::span<const Peer> linked = mesh_.linked();
  // Two members who are both behind strict NATs can have no link, and in a small meeting each needs the
  // other.
  const std::span<const Peer> members = mesh_.members();
  std::vector<Peer> candidates{linked.begin(), linked.end()};
  if (linked.size() < kCopies) std::ranges::copy(members | std::views::take(16), back_inserter(candidates));
  sort_unique(candidates);
  const auto merit = [&](Peer peer) {
    const auto keeper = tended.keepers.find(peer);
    const bool is_new = keeper == tended.keepers.end();
    return std::tuple{is_new ? Duration{} : std::min(now - keeper->second.passed_over_until, Duration{}),
                      is_new ? 0 : keeper->second.pieces, mesh_.link(peer).up, mesh_.member(peer).strength,
                      peer};
  };
  std::ranges::sort(candidates, std::greater{}, merit);
  for (const Peer peer : candidates | std::views::take(kCopies)) {
    Keeper& keeper = tended.keepers.try_emplace(peer, Keeper{.progress_at = now}).first->second;
    if (now > std::max(keeper.progress_at, keeper.saved_at) + kKeeperPatience) {
      keeper.passed_over_until = now + kPassedOverFor;
      keeper.progress_at = keeper.passed_over_until;
    }
    if (mesh_.link(peer).up) {
      offer_(now, peer, file);
    } else {
      for (const Peer through : linked)
        outbox_.send(through, Receipt{file, mesh_.self().run, mesh_.member(peer).run});
    }
  }
}

void Copies::handle(Instant now, Peer from, const Have& have) {
  if (have.asks == Have::Asks::to_keep) note_asked(now, from, have.file);
  const auto found = tended_.find(have.file);
  if (found == tended_.end()) return;
  Tended& tended = found->second;
  if (have.disk != Have::Disk::saved && !tended.keepers.contains(from)) return;
  Keeper& keeper = tended.keepers[from];
  keeper.saved_at = have.disk == Have::Disk::saved ? now : kLongAgo;
  if (have.disk == Have::Disk::refused) keeper.passed_over_until = now + kPassedOverFor;
  if (have.disk == Have::Disk::saved) keeper.passed_over_until = kLongAgo;
  const size_t pieces = have.disk == Have::Disk::saved ? kMostPieces + 1 : have.pieces.count();
  if (pieces > keeper.pieces) {
    keeper.pieces = pieces;
    keeper.progress_at = tended.progress_at = now;
  }
  if (have.disk != Have::Disk::saved) return;
  for (const meeting::EntryId message : tended.messages) {
    holders_[message].insert(mesh_.member(from).run);
    if (count_saved(now, tended) < kCopies) continue;
    store_.mark_sent({have.file, message});
    holders_.erase(message);
  }
}

Mac Copies::proof_of(Receipt answer, Peer other_end) const {
  answer.proof = {};
  return mac_of(mesh_.key_shared_with(other_end, "tidemesh 1 file receipt"), encode(answer));
}

bool Copies::handle(Instant now, Peer from, const Receipt& receipt) {
  const RunTag own = mesh_.self().run;
  const std::optional<Peer> other_end = mesh_.find(receipt.to == own ? receipt.from : receipt.to);
  if (!other_end || mesh_.is_outsider(*other_end)) return false;
  if (receipt.to != own) {
    if (receipt.from == mesh_.member(from).run) outbox_.send(*other_end, receipt);
    return false;
  }
  if (!proving_.has(now)) return false;
  proving_.spend(now, kProofEvery);
  if (receipt.is_answer) {
    if (receipt.proof == proof_of(receipt, *other_end))
      handle(now, *other_end, Have{.file = receipt.file, .disk = Have::Disk::saved});
    return false;
  }
  note_asked(now, *other_end, receipt.file);
  if (store_.open(now, receipt.file) && store_.is_safe(receipt.file)) {
    Receipt answer{receipt.file, own, receipt.from, true};
    answer.proof = proof_of(answer, *other_end);
    outbox_.send(from, answer);
  }
  return true;
}

void Copies::note_asked(Instant now, Peer by, const FileId& file) {
  askers_[by].files.insert(file);
  askers_[by].asked_at = now;
}

void Copies::take_over_from(Peer peer) {
  const auto asker = askers_.find(peer);
  if (asker == askers_.end()) return;
  for (const FileId& file : asker->second.files) {
    if (store_.has(file)) store_.mark_sent({file, SentMark::kLeftHere});
  }
}

void Copies::forget(Peer peer) {
  askers_.erase(peer);
  for (Tended& tended : tended_ | std::views::values) tended.keepers.erase(peer);
}

bool Copies::is_spreading(Instant now) const {
  return std::ranges::any_of(tended_ | std::views::values,
                             [&](const Tended& each) { return now < each.progress_at + kSpreadingWithin; });
}

}  // namespace tidemesh::files
