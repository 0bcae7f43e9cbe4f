#include "meeting/history/fetcher.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Each names the same entries, at 8 bytes apiece, and sends its share of them.
constexpr size_t kAskedAtOnce = 4;
// When a whole meeting starts at once, nobody has caught up.
constexpr size_t kMostAsked = 16;
constexpr size_t kWitnesses = 2;  // or one chair
constexpr Duration kAnswersComeWithin = 2s;
// From a thin line with a crowd at it. Only a node that has no witnesses waits as long.
constexpr Duration kSlowestAnswer = 10s;
// The longest wait in the history's lane of a thin line that is full of talk is some 20 s.
constexpr Duration kPatience = 30s;
// With a member who is known to differ, and with any. On the thinnest line the second takes 5% of the pace.
constexpr Duration kLeastComparisonGap = 1s;
constexpr Duration kCompareEvery = 3s;
// Nobody may keep the section from being complete by making up old entries: a member's backlog is waited for
// for so long, once in so long.
constexpr Duration kLongestBacklog = 100s;
constexpr Duration kBacklogOnceIn = 10min;
// Members who wait for each other count up to this, and then stop.
constexpr uint8_t kMostHops = 4;
constexpr Duration kRestAfterRefusal = 30s;

}  // namespace

Fetcher::Fetcher(Section section, const Archive& archive, const Log& log, const Mesh& mesh, Outbox& outbox,
                 bool founder)
    : section_(section),
      archive_(archive),
      log_(log),
      mesh_(mesh),
      outbox_(outbox),
      random_(static_cast<uint32_t>(mesh.self().run)),
      has_caught_up_(founder) {}

void Fetcher::resume() {
  claims_.clear();
  contacts_.clear();
  has_caught_up_ = is_held_ = false;
  began_at_ = witnessed_at_ = kNever;
  witnesses_ = 0;
}

void Fetcher::forget(Peer peer) {
  claims_.erase(peer);
  contacts_.erase(peer);
}

void Fetcher::begin(Instant now, Peer peer) {
  const bool had_backlog = claims_.contains(peer) && claims_.at(peer).has_backlog;
  claims_.erase(peer);
  claims_.emplace(peer, Claim{Walk{archive_, section_, ++walks_, random_(), now}, !has_caught_up_,
                              had_backlog, reunion_.returns().sample()});
  contacts_[peer].is_asked = true;
}

void Fetcher::fetch_all_of(Instant now, Peer peer) {
  begin(now, peer);
  contacts_[peer].is_walked = false;
  contacts_[peer].fetched = 0;
}

bool Fetcher::seek_all_of(Instant now, Peer peer, Instant since) {
  const Contact& contact = contacts_[peer];
  if (contact.held_as_of >= since) return true;
  const auto claim = claims_.find(peer);
  // One that has gone unanswered through a cut asks ever more seldom.
  const bool is_free = claim == claims_.end() || (!claim->second.walk.has_answered() &&
                                                  claim->second.walk.began_at() + kAnswersComeWithin < since);
  if (is_free && !(contact.has_more && now < contact.again_at)) begin(now, peer);
  return false;
}

void Fetcher::tick(Instant now, std::span<const Peer> trusted) {
  for (auto next = contacts_.begin(); next != contacts_.end();) {
    const Peer peer = (next++)->first;
    if (mesh_.is_link_lost(now, peer)) reunion_.note_lost(mesh_.member(peer).run);
    if (!mesh_.link(peer).up) forget(peer);
  }
  for (const Peer peer : trusted) reunion_.note_linked(now, mesh_.member(peer).run);
  reunion_.returns().tick(now, [&](RunTag run) {
    const std::optional<Peer> peer = mesh_.find(run);
    return peer && !mesh_.is_suspected(*peer);
  });
  if (began_at_ == kNever && !mesh_.linked().empty()) began_at_ = now;
  // A question that waited in the queue would only be asked again.
  if (lacks_witnesses() && !outbox_.is_backed_up()) ask_round(now, trusted);
  if (!outbox_.is_backed_up()) compare(now, trusted);
  review(now);
}

bool Fetcher::lacks_witnesses() const { return !has_caught_up_ && witnesses_ < kWitnesses; }

void Fetcher::ask_round(Instant now, std::span<const Peer> trusted) {
  auto busy = static_cast<size_t>(std::ranges::count_if(claims_, [&](const auto& each) {
    return each.second.walk.has_answered() || now < each.second.walk.began_at() + kAnswersComeWithin / 2;
  }));
  std::vector<Peer> fresh;
  std::ranges::copy_if(trusted, std::back_inserter(fresh),
                       [&](Peer peer) { return !contacts_[peer].is_asked; });
  std::ranges::shuffle(fresh, random_);
  std::ranges::stable_partition(fresh, [&](Peer peer) { return log_.is_chair(mesh_.member(peer).id); });
  size_t asked = trusted.size() - fresh.size();
  for (const Peer peer : fresh) {
    if (busy++ >= kAskedAtOnce || asked++ >= kMostAsked) return;
    asked_at_ = now;
    begin(now, peer);
  }
}

Fetcher::Need Fetcher::need_to_compare(Instant now, Peer peer) {
  const Contact& contact = contacts_[peer];
  if (claims_.contains(peer) || now < contact.again_at) return Need::none;
  // When a cut heals, it may lead to all that was said beyond it.
  if (has_caught_up_ && !contact.is_asked) return Need::new_link;
  if (contact.entries > archive_.size(section_)) return Need::has_more;
  // While it fetches from one who has it all, the others tell it what they get.
  if (backlog_hops_ == 1 && !claims_.empty())
    return now >= compared_at_ + kSlowestAnswer / 2 ? Need::routine : Need::none;
  if (contact.backlog_hops != 0) return Need::will_have_more;
  if (!has_caught_up_) return Need::none;
  const Returns& returns = reunion_.returns();
  if (returns.awaits(mesh_.member(peer).run)) return Need::will_have_more;
  return peer == differing_                                            ? Need::differs
         : now >= compared_at_ + kCompareEvery || returns.awaits_any() ? Need::routine
                                                                       : Need::none;
}

void Fetcher::compare(Instant now, std::span<const Peer> trusted) {
  const bool awaits_an_answer =
      std::ranges::any_of(claims_, [](const auto& each) { return !each.second.walk.has_answered(); });
  if (now < compared_at_ + (awaits_an_answer ? kCompareEvery : kLeastComparisonGap) ||
      claims_.size() >= kAskedAtOnce)
    return;
  std::tuple best{Need::none, kLongAgo, uint64_t{0}, Peer{}};
  for (const Peer peer : trusted) {
    const Need need = need_to_compare(now, peer);
    best = std::min(
        best, {need, need <= Need::will_have_more ? contacts_[peer].again_at : kLongAgo, random_(), peer});
  }
  if (std::get<Need>(best) == Need::none) return;
  begin(now, std::get<Peer>(best));
  compared_at_ = now;
  if (differing_ == std::get<Peer>(best)) differing_.reset();
}

void Fetcher::pump(Instant now, const std::function<bool(EntryId)>& is_free) {
  for (auto& [peer, claim] : claims_) {
    if (outbox_.is_backed_up()) return;
    while (std::optional<AskPart> question = claim.walk.poll_question(now)) {
      question->is_complete = is_complete();
      if (question->snapshot == 0) question->back = claim.back;
      outbox_.send(peer, *question, Outbox::Priority::order);
    }
    if (const std::optional<Want> want = claim.walk.poll_wanted(now, is_free))
      outbox_.send(peer, *want, Outbox::Priority::order);
  }
}

void Fetcher::handle(Instant now, Peer from, const PartHolds& holds) {
  const auto claim = claims_.find(from);
  if (claim == claims_.end()) return;
  claim->second.walk.handle(now, holds);
  contacts_[from].entries = holds.progress.entries;
  contacts_[from].is_fetching = !holds.progress.is_complete;
  review(now);
}

void Fetcher::note_difference(Peer from, bool is_complete) {
  differing_ = from;
  contacts_[from].is_fetching = !is_complete;
}

void Fetcher::note_come(Instant now, Peer from, EntryId id, bool is_taken, bool is_old) {
  const auto note_backlog_of = [&](Peer peer) {
    fetched_at_ = now;
    reunion_.returns().note_progress(now);
    if (Instant& since = contacts_[peer].backlog_since; now >= since + kBacklogOnceIn) since = now;
  };
  // What its walk has asked for may wait long behind news.
  if (is_taken && contacts_.contains(from)) ++contacts_[from].fetched;
  bool is_found = false;
  for (auto& [peer, claim] : claims_) {
    if (!claim.walk.note_come(now, id, peer == from, is_taken) || !is_taken) continue;
    contacts_[peer].fetched += peer != from;
    if (!is_old) continue;
    is_found = claim.has_backlog = true;
    note_backlog_of(peer);
  }
  if (is_taken && is_old && !is_found) {
    note_backlog_of(from);
    contacts_[from].backlog_hops = 1;
  }
  review(now);
}

std::vector<Peer> Fetcher::companions() const {
  std::vector<Peer> peers;
  for (const auto& [peer, contact] : contacts_) {
    if (contact.is_fetching && peers.size() < kMostAsked) peers.push_back(peer);
  }
  return peers;
}

// One whom this node still misses, or has yet to hear back from, is beyond the cut for all that it knows.
bool Fetcher::has_entries_of(RunTag run) const {
  if (run == mesh_.self().run) return true;
  const std::optional<Peer> peer = mesh_.find(run);
  return has_caught_up_ && peer && mesh_.member(*peer).brings_history && !mesh_.is_suspected(*peer) &&
         !reunion_.returns().awaits(run);
}

Progress Fetcher::progress(std::span<const RunTag> back) const {
  Progress own{is_complete(), backlog_hops_, archive_.size(section_)};
  for (size_t place = 0; place < back.size(); ++place)
    own.vouches |= uint64_t{has_entries_of(back[place])} << place;
  return own;
}

void Fetcher::note_done(Instant now, Peer peer, const Claim& claim) {
  Contact& contact = contacts_[peer];
  const Progress theirs = claim.walk.members_progress();
  contact.has_answered = contact.is_walked = true;
  reunion_.note_compared(now, mesh_.member(peer).run);
  reunion_.returns().note_fetched(claim.walk.began_at(), claim.back, theirs.vouches);
  contact.entries = 0;  // or a liar would be asked for ever, ahead of all others
  contact.has_more = claim.walk.refused() > 0;
  if (!contact.has_more) contact.held_as_of = claim.walk.began_at();
  is_refilled_ |= !contact.has_more && theirs.is_sound;
  contact.again_at = now + (contact.has_more ? kRestAfterRefusal : kLeastComparisonGap);
  // Its word alone holds up no node that has caught up.
  const bool is_borne_out = !has_caught_up_ || now < contact.backlog_since + kLongestBacklog;
  contact.backlog_hops = is_borne_out && theirs.backlog_hops < kMostHops ? theirs.backlog_hops : 0;
  if (claim.is_of_round && theirs.is_complete && !std::exchange(contact.is_witness, true))
    witnesses_ += log_.is_chair(mesh_.member(peer).id) ? kWitnesses : 1;
  if (witnesses_ >= kWitnesses) witnessed_at_ = std::min(witnessed_at_, now);
}

// Until this node has what the witnesses have, a slow member may be all that there is.
Instant Fetcher::awaited_until(const Claim& claim, const Contact& contact) const {
  const Instant stalls_at = claim.walk.progress_at() + kPatience;
  if (claim.is_of_round)
    return witnessed_at_ == kNever ? stalls_at : std::min(stalls_at, witnessed_at_ + kPatience);
  return claim.has_backlog ? std::min(stalls_at, contact.backlog_since + kLongestBacklog) : stalls_at;
}

void Fetcher::review(Instant now) {
  is_held_ = false;
  uint8_t hops = UINT8_MAX;
  std::erase_if(claims_, [&](const auto& each) {
    const auto& [peer, claim] = each;
    const Walk& walk = claim.walk;
    if (walk.is_done()) note_done(now, peer, claim);
    if (walk.is_done() || !walk.has_answered()) return walk.is_done() || now >= walk.began_at() + kPatience;
    const bool is_late = now >= awaited_until(claim, contacts_[peer]);
    contacts_[peer].has_more |= is_late;
    is_held_ |= (claim.is_of_round || claim.has_backlog) && !is_late;
    if (!is_late && (claim.has_backlog || (claim.is_of_round && walk.members_progress().is_complete)))
      hops = 1;
    return now >= walk.progress_at() + kPatience;
  });
  const Instant patient_until = std::max(has_caught_up_ ? kLongAgo : began_at_, fetched_at_);
  for (auto& [peer, contact] : contacts_) {
    const bool is_wanted = has_caught_up_ ? now < contact.backlog_since + kLongestBacklog : lacks_witnesses();
    if (!is_wanted || now - kPatience >= patient_until) contact.backlog_hops = 0;
    if (contact.backlog_hops != 0) hops = std::min(hops, static_cast<uint8_t>(contact.backlog_hops + 1));
  }
  backlog_hops_ = hops == UINT8_MAX ? 0 : hops;
  is_held_ |= backlog_hops_ != 0;
  if (!has_caught_up_ && !is_held_ && began_at_ != kNever) review_round(now);
}

void Fetcher::review_round(Instant now) {
  const auto answers = static_cast<size_t>(std::ranges::count_if(
      contacts_, [](const auto& each) { return each.second.has_answered || each.second.has_more; }));
  const bool awaits_a_link = answers < std::min(mesh_.linked().size(), kMostAsked);
  const Duration wait = answers == 0 ? kPatience : awaits_a_link ? kSlowestAnswer : kAnswersComeWithin;
  const bool has_waited = now >= std::max(began_at_ + wait, asked_at_ + kAnswersComeWithin);
  has_caught_up_ =
      witnesses_ >= kWitnesses || (answers > 0 && answers >= mesh_.members().size()) || has_waited;
}

std::vector<PeerId> Fetcher::claimants() const {
  std::vector<PeerId> ids;
  for (const auto& [peer, contact] : contacts_) {
    if (contact.has_more) ids.push_back(mesh_.member(peer).id);
  }
  return ids;
}

}  // namespace tidemesh::meeting
