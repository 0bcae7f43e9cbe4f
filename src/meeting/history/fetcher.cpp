#include "meeting/history/fetcher.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Each names the same entries, at 8 bytes apiece, and sends its share of them.
constexpr size_t kAskedInARound = 4;
constexpr size_t kWitnesses = 2;  // or one chair
constexpr Duration kAnswersComeWithin = 2s;
// The longest wait in the history's lane of a thin line that is full of talk is some 20 s.
constexpr Duration kPatience = 30s;
constexpr Duration kCompareEvery = 1s;
// Nobody may keep the section from being complete by making up old entries: a member's backlog is waited for
// for so long, once in so long.
constexpr Duration kLongestBacklog = 100s;
constexpr Duration kBacklogOnceIn = 10min;
// Between the parts of one that comes by way of members who are still fetching it.
constexpr Duration kLongestLull = 10s;
constexpr Duration kRestAfterRefusal = 30s;

}  // namespace

Fetcher::Fetcher(Section section, const Archive& archive, const Log& log, const Mesh& mesh, Outbox& outbox,
                 bool founder)
    : section_(section),
      archive_(archive),
      log_(log),
      mesh_(mesh),
      outbox_(outbox),
      random_(static_cast<uint32_t>(mesh.self().run) + static_cast<uint32_t>(section)),
      has_caught_up_(founder) {}

void Fetcher::resume() {
  claims_.clear();
  contacts_.clear();
  has_caught_up_ = is_held_ = false;
  began_at_ = witnessed_at_ = kNever;
  answers_ = witnesses_ = 0;
}

void Fetcher::forget(Peer peer) {
  // What it named may be with somebody who has not been asked.
  const auto claim = claims_.extract(peer);
  if (claim && claim.mapped().is_of_round && claim.mapped().walk.has_answered()) --answers_;
  contacts_.erase(peer);
}

void Fetcher::begin(Instant now, Peer peer, bool is_of_round) {
  claims_.erase(peer);
  claims_.emplace(peer, Claim{Walk{archive_, section_, ++walks_, now}, is_of_round});
  contacts_[peer].is_asked = true;
}

void Fetcher::fetch_all_of(Instant now, Peer peer) {
  forget(peer);
  begin(now, peer, !has_caught_up_);
}

void Fetcher::tick(Instant now, std::span<const Peer> trusted) {
  for (auto next = contacts_.begin(); next != contacts_.end();) {
    if (const Peer peer = (next++)->first; !mesh_.link(peer).up) forget(peer);
  }
  has_caught_up_ ? compare(now, trusted) : ask_round(now, trusted);
  review(now);
}

void Fetcher::ask_round(Instant now, std::span<const Peer> trusted) {
  if (began_at_ == kNever && !mesh_.linked().empty()) began_at_ = now;
  size_t asked = answers_;
  for (const auto& [peer, claim] : claims_)
    asked += !claim.walk.has_answered() && now < claim.walk.began_at() + kAnswersComeWithin;
  std::vector<Peer> fresh;
  std::ranges::copy_if(trusted, std::back_inserter(fresh), [&](Peer peer) { return !contacts_[peer].is_asked; });
  std::ranges::shuffle(fresh, random_);
  std::ranges::stable_partition(fresh, [&](Peer peer) { return log_.is_chair(mesh_.member(peer).id); });
  for (const Peer peer : fresh) {
    if (asked++ >= kAskedInARound) return;
    begin(now, peer, true);
  }
}

// A new link first: when a cut heals, it may lead to all that was said beyond it.
void Fetcher::compare(Instant now, std::span<const Peer> trusted) {
  const auto is_going_on = [&](const auto& each) { return now < each.second.walk.progress_at() + kAnswersComeWithin; };
  if (now < compare_at_ || std::ranges::count_if(claims_, is_going_on) > 1) return;
  std::vector<Peer> idle;
  std::ranges::copy_if(trusted, std::back_inserter(idle), [&](Peer peer) {
    return !claims_.contains(peer) && now >= contacts_[peer].again_at;
  });
  if (idle.empty()) return;
  const auto fresh = std::ranges::partition(idle, [&](Peer peer) { return contacts_[peer].is_asked; });
  const std::span<const Peer> choice = fresh.empty() ? std::span{idle} : std::span{fresh};
  begin(now, choice[random_.below(choice.size())], false);
  compare_at_ = now + kCompareEvery;
}

void Fetcher::pump(Instant now, const std::function<bool(EntryId)>& is_free) {
  for (auto& [peer, claim] : claims_) {
    while (const std::optional<AskPart> question = claim.walk.poll_question(now))
      outbox_.send(peer, *question, Outbox::Priority::news);
    if (std::vector<EntryId> ids = claim.walk.poll_wanted(now, is_free); !ids.empty())
      outbox_.send(peer, Want{{std::move(ids)}}, Outbox::Priority::news);
  }
}

void Fetcher::handle(Instant now, Peer from, const PartHolds& holds) {
  const auto found = claims_.find(from);
  if (found == claims_.end()) return;
  Claim& claim = found->second;
  const bool had_answered = claim.walk.has_answered();
  claim.walk.handle(now, holds);
  answers_ += claim.is_of_round && !had_answered && claim.walk.has_answered();
  review(now);
}

bool Fetcher::note_come(Instant now, EntryId id, bool is_taken, bool is_old) {
  bool is_of_backlog = false;
  for (auto& [peer, claim] : claims_) {
    if (!claim.walk.note_come(now, id, is_taken) || !is_taken || !is_old) continue;
    is_of_backlog = claim.has_backlog = true;
    Contact& contact = contacts_[peer];
    if (now >= contact.backlog_since + kBacklogOnceIn) contact.backlog_since = now;
    if (has_caught_up_ && !claim.walk.is_of_complete_member())
      contact.fetches_until = std::min(now + kLongestLull, contact.backlog_since + kLongestBacklog);
  }
  review(now);
  return is_of_backlog;
}

// Until this node has what the witnesses have, a slow member may be all that there is.
Instant Fetcher::awaited_until(const Claim& claim, const Contact& contact) const {
  const Instant stalls_at = claim.walk.progress_at() + kPatience;
  if (claim.is_of_round) return witnessed_at_ == kNever ? stalls_at : std::min(stalls_at, witnessed_at_ + kPatience);
  return claim.has_backlog ? std::min(stalls_at, contact.backlog_since + kLongestBacklog) : stalls_at;
}

void Fetcher::review(Instant now) {
  bool is_awaited = false;
  std::erase_if(claims_, [&](auto& each) {
    auto& [peer, claim] = each;
    const Walk& walk = claim.walk;
    Contact& contact = contacts_[peer];
    if (walk.is_done()) {
      contact.has_more = walk.refused() > 0;
      if (contact.has_more) contact.again_at = now + kRestAfterRefusal;
      if (claim.is_of_round && walk.is_of_complete_member())
        witnesses_ += log_.is_chair(mesh_.member(peer).id) ? kWitnesses : 1;
      return true;
    }
    const bool is_late = now >= awaited_until(claim, contact);
    contact.has_more |= walk.has_answered() && is_late;
    is_awaited |= walk.has_answered() && (claim.is_of_round || claim.has_backlog) && !is_late;
    return now >= walk.progress_at() + kPatience;
  });
  if (witnesses_ >= kWitnesses) witnessed_at_ = std::min(witnessed_at_, now);
  is_held_ = is_awaited || std::ranges::any_of(contacts_, [&](const auto& each) {
    return now < each.second.fetches_until;
  });
  if (has_caught_up_ || is_awaited || began_at_ == kNever) return;
  const bool all_have_answered = answers_ > 0 && answers_ >= mesh_.members().size();
  has_caught_up_ = witnesses_ >= kWitnesses || all_have_answered ||
                   now >= began_at_ + (answers_ > 0 ? kAnswersComeWithin : kPatience);
}

std::vector<PeerId> Fetcher::claimants() const {
  std::vector<PeerId> ids;
  for (const auto& [peer, contact] : contacts_) {
    if (contact.has_more) ids.push_back(mesh_.member(peer).id);
  }
  return ids;
}

}  // namespace tidemesh::meeting
