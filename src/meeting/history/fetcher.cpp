#include "meeting/history/fetcher.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Each names the same entries, at 8 bytes apiece, and sends its share of them.
constexpr size_t kAskedAtOnce = 4;
// When a whole meeting starts at once, nobody has caught up.
constexpr size_t kMostAsked = 16;
constexpr Duration kAnswersComeWithin = 2s;
// From a thin line with a crowd at it.
constexpr Duration kSlowestAnswer = 10s;
// The longest wait in the history's lane of a thin line that is full of talk is some 20 s.
constexpr Duration kPatience = 30s;
// With a member who is known to differ, and with any. On the thinnest line the second takes 5% of the pace.
constexpr Duration kLeastComparisonGap = 1s;
constexpr Duration kCompareEvery = 3s;
constexpr Duration kRestAfterRefusal = 30s;

}  // namespace

Fetcher::Fetcher(Section section, const Holdings& holdings, const Log& log, const Mesh& mesh, Outbox& outbox,
                 bool founder)
    : section_(section),
      holdings_(holdings),
      log_(log),
      mesh_(mesh),
      outbox_(outbox),
      random_(static_cast<uint32_t>(mesh.self().run)),
      has_caught_up_(founder) {}

void Fetcher::resume() {
  walks_.clear();
  contacts_.clear();
  has_caught_up_ = false;
  round_began_at_ = kNever;
}

void Fetcher::forget(Peer peer) {
  walks_.erase(peer);
  contacts_.erase(peer);
}

void Fetcher::begin(Instant now, Peer peer) {
  walks_.erase(peer);
  walks_.try_emplace(peer, holdings_.archive(), section_, ++walks_begun_, random_(), now);
  contacts_[peer].is_asked = true;
}

void Fetcher::fetch_all_of(Instant now, Peer peer) {
  begin(now, peer);
  contacts_[peer].is_walked = false;
  contacts_[peer].fetched = 0;
}

void Fetcher::seek_all_of(Instant now, Peer peer, Instant since) {
  const Contact& contact = contacts_[peer];
  const auto walk = walks_.find(peer);
  // One that has gone unanswered through a cut asks ever more seldom.
  const bool is_free = walk == walks_.end() ||
                       (!walk->second.has_answered() && walk->second.began_at() + kAnswersComeWithin < since);
  if (contact.held_as_of < since && is_free && !(contact.has_more && now < contact.again_at))
    begin(now, peer);
}

void Fetcher::tick(Instant now, std::span<const Peer> trusted) {
  for (auto next = contacts_.begin(); next != contacts_.end();) {
    if (const Peer peer = (next++)->first; !mesh_.link(peer).up) forget(peer);
  }
  if (round_began_at_ == kNever && !mesh_.linked().empty()) round_began_at_ = now;
  // A question that waited in the queue would only be asked again.
  if (!outbox_.is_backed_up()) has_caught_up_ ? compare(now, trusted) : ask_round(now, trusted);
  review(now);
}

void Fetcher::ask_round(Instant now, std::span<const Peer> trusted) {
  auto busy = static_cast<size_t>(std::ranges::count_if(walks_ | std::views::values, [&](const Walk& walk) {
    return walk.has_answered() || now < walk.began_at() + kAnswersComeWithin / 2;
  }));
  std::vector<Peer> fresh = filtered(trusted, [&](Peer peer) { return !contacts_[peer].is_asked; });
  std::ranges::shuffle(fresh, random_);
  std::ranges::stable_partition(fresh, [&](Peer peer) { return log_.is_chair(mesh_.member(peer).id); });
  size_t asked = trusted.size() - fresh.size();
  for (const Peer peer : fresh) {
    if (busy++ >= kAskedAtOnce || asked++ >= kMostAsked) return;
    begin(now, peer);
  }
}

// A new link comes first: when a cut heals, it may lead to all that was said beyond it.
void Fetcher::compare(Instant now, std::span<const Peer> trusted) {
  const bool awaits_an_answer = !std::ranges::all_of(walks_ | std::views::values, &Walk::has_answered);
  if (now < compared_at_ + (awaits_an_answer ? kCompareEvery : kLeastComparisonGap) ||
      walks_.size() >= kAskedAtOnce)
    return;
  std::optional<std::tuple<bool, bool, uint64_t, Peer>> best;
  for (const Peer peer : trusted) {
    const Contact& contact = contacts_[peer];
    const bool is_due = !contact.is_asked || peer == differing_ || now >= compared_at_ + kCompareEvery;
    if (is_due && !walks_.contains(peer) && now >= contact.again_at)
      best = std::max(best, {{!contact.is_asked, peer == differing_, random_(), peer}});
  }
  if (!best) return;
  begin(now, std::get<Peer>(*best));
  compared_at_ = now;
  if (differing_ == std::get<Peer>(*best)) differing_.reset();
}

void Fetcher::pump(Instant now, const std::function<bool(EntryId)>& is_free) {
  for (auto& [peer, walk] : walks_) {
    if (outbox_.is_backed_up()) return;
    while (std::optional<AskPart> question = walk.poll_question(now)) {
      question->has_caught_up = has_caught_up_;
      outbox_.send(peer, *question, Outbox::Priority::order);
    }
    if (const std::optional<Want> want = walk.poll_wanted(now, is_free))
      outbox_.send(peer, *want, Outbox::Priority::order);
  }
}

void Fetcher::handle(Instant now, Peer from, const PartHolds& holds) {
  const auto walk = walks_.find(from);
  if (walk == walks_.end()) return;
  if (!walk->second.has_answered())
    contacts_[from].was_ahead = holdings_.is_far_behind(holds.progress.blocks);
  walk->second.handle(now, holds);
  contacts_[from].is_catching_up = !holds.progress.has_caught_up;
  review(now);
}

void Fetcher::note_difference(Peer from, bool has_caught_up) {
  differing_ = from;
  contacts_[from].is_catching_up = !has_caught_up;
}

void Fetcher::note_come(Instant now, Peer from, EntryId id, bool is_taken) {
  // What its walk has asked for may wait long behind news.
  if (is_taken && contacts_.contains(from)) ++contacts_[from].fetched;
  for (auto& [peer, walk] : walks_) {
    if (walk.note_come(now, id, peer == from, is_taken) && is_taken && peer != from)
      ++contacts_[peer].fetched;
  }
  review(now);
}

bool Fetcher::is_behind() const {
  return std::ranges::any_of(walks_, [&](const auto& each) {
    return each.second.has_answered() && contacts_.at(each.first).was_ahead;
  });
}

std::vector<Peer> Fetcher::companions() const {
  std::vector<Peer> peers;
  for (const auto& [peer, contact] : contacts_) {
    if (contact.is_catching_up && peers.size() < kMostAsked) peers.push_back(peer);
  }
  return peers;
}

void Fetcher::review(Instant now) {
  std::erase_if(walks_, [&](const auto& each) {
    const auto& [peer, walk] = each;
    Contact& contact = contacts_[peer];
    if (!walk.is_done()) {
      const bool has_stalled = now >= walk.progress_at() + kPatience;
      contact.has_more |= has_stalled && walk.has_answered();
      return has_stalled;
    }
    contact.is_walked = true;
    contact.has_more = walk.refused() > 0;
    if (!contact.has_more) contact.held_as_of = walk.began_at();
    contact.again_at = now + (contact.has_more ? kRestAfterRefusal : kLeastComparisonGap);
    has_caught_up_ |= walk.members_progress().has_caught_up;
    return true;
  });
  has_caught_up_ = has_caught_up_ || is_round_over(now);
}

// When all start at once, nobody has caught up.
bool Fetcher::is_round_over(Instant now) const {
  if (round_began_at_ == kNever || std::ranges::any_of(walks_ | std::views::values, &Walk::has_answered))
    return false;
  const auto answers = static_cast<size_t>(std::ranges::count_if(
      contacts_, [](const auto& each) { return each.second.is_walked || each.second.has_more; }));
  const bool awaits_a_link = answers < std::min(mesh_.linked().size(), kMostAsked);
  const Duration wait = answers == 0 ? kPatience : awaits_a_link ? kSlowestAnswer : kAnswersComeWithin;
  return (answers > 0 && answers >= mesh_.members().size()) || now >= round_began_at_ + wait;
}

std::vector<PeerId> Fetcher::claimants() const {
  std::vector<PeerId> ids;
  for (const auto& [peer, contact] : contacts_) {
    if (contact.has_more) ids.push_back(mesh_.member(peer).id);
  }
  return ids;
}

}  // namespace tidemesh::meeting
