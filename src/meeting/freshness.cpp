#include "meeting/freshness.h"

#include "base/algorithms.h"
#include "meeting/admission.h"

namespace tidemesh::meeting {
namespace {

// Signals hold only for the moment, so no claim to have more of them holds a node up. See Headcount.
constexpr std::array kAwaited{Section::orders, Section::badges};
// A node has a turn ten times a second. What it misses in a shorter pause is still in its socket.
constexpr Duration kShortestPause = 1500ms;
constexpr Duration kLongestTurn = 500ms;  // a node that runs has five in that time
constexpr Duration kSocketDrainsIn = 1s;
constexpr Duration kLearnsWhoCameIn = 30s;      // as a newcomer does
constexpr Duration kPatienceWithSilence = 30s;  // as for the orders
constexpr size_t kEnoughToTurnAway = 2;         // or one chair
constexpr Duration kAskBadgesEvery = 200ms;
// To ask every link at that pace would take many seconds.
constexpr size_t kEnoughForBadges = 6;
constexpr size_t kHashesRemembered = 32;
constexpr size_t kMostUnmet = 4;
// Each of two dozen links sends a summary in that time.
constexpr Duration kSameBadgesCountFor = 15s;

size_t place_of(Section section) { return static_cast<size_t>(section); }

}  // namespace

Freshness::Freshness(const Log& log, const Mesh& mesh, CatchUp& orders, Instant now)
    : log_(log),
      mesh_(mesh),
      orders_(orders),
      badges_(CatchUp::for_badges(orders.done(), now, kEnoughForBadges)),
      headcount_(orders.done()),
      unlinked_at_(now),
      awake_at_(now),
      ran_at_(now) {}

const CatchUp& Freshness::catch_up(Section section) const {
  return section == Section::badges ? badges_ : orders_;
}

CatchUp& Freshness::catch_up(Section section) { return section == Section::badges ? badges_ : orders_; }

void Freshness::describe(Summary& own) const {
  own.caught_up = orders_.done();
  for (const Section section : kLogSections) {
    own.hashes[place_of(section)] = log_.hash(section);
    own.holdings[place_of(section)] = {log_.by_id(section).size(), orders_.done() && catch_up(section).done(),
                                       catch_up(section).is_behind()};
  }
  own.holdings[place_of(Section::signals)].complete &= headcount_.has_signals();
}

void Freshness::note(Instant now, Date today, Peer from, const Summary& theirs, bool lacks_goodbyes) {
  const PeerId& id = mesh_.member(from).id;
  const bool is_recent = absences_ == 0 || theirs.answers == question();
  today_ = today;
  orders_.set_blank(!log_.organiser());
  remember_hashes();
  // It is back, and speaks for itself.
  if (is_recent && !orders_.done()) gone_claimants_.erase(id);
  const auto has_had = [&](Section section) {
    return contains(own_hashes_[place_of(section)], theirs.hashes[place_of(section)]);
  };
  if (has_had(Section::badges) && !may_have_waited(now, theirs)) same_badges_at_[from] = now;
  if (theirs.caught_up && !may_have_waited(now, theirs) && has_had(Section::signals))
    headcount_.note_same_signals(from, theirs.holdings[place_of(Section::signals)].complete,
                                 log_.is_chair(id));
  if (has_had(Section::orders)) {
    unmet_.erase(id);
    gone_claimants_.erase(id);
    if (theirs.caught_up && log_.is_chair(id)) gone_claimants_.clear();
  }
  // An old summary makes nobody a witness, but its claim is met like any other.
  if (!orders_.done()) orders_shown_[from] = theirs.hashes[place_of(Section::orders)];
  for (const Section section : kAwaited) {
    const size_t place = place_of(section);
    const bool is_orders = section == Section::orders;
    if (catch_up(section).done() && (!is_orders || agreed_.contains(from))) continue;
    const uint64_t hash = theirs.hashes[place];
    Difference& known = differences_[{from, section}];
    const bool explained = known.is_explained(log_.hash(section), hash);
    if (is_orders && (hash == log_.hash(section) || known.is_for_good()) && (is_recent || orders_.done()))
      agreed_.insert(from);
    if (is_orders && explained) unmet_.erase(id);

    const Summary::Holding& holding = theirs.holdings[place];
    const bool in_step = explained || has_had(section);
    if (in_step && !(is_recent && (is_orders || orders_.done()))) continue;
    if (is_orders && waived_.contains(id)) {
      if (!in_step) unmet_[id] = hash;
      orders_.note(now, from, {.in_step = true});
      continue;
    }
    if (is_orders && in_step && lacks_goodbyes) continue;
    catch_up(section).note(now, from,
                           {.in_step = in_step,
                            .caught_up = is_orders ? theirs.caught_up : holding.complete,
                            .chair = log_.is_chair(id),
                            .has_more = holding.entries > log_.by_id(section).size(),
                            .is_behind = holding.is_behind,
                            .vouched = certificate_of(log_, id, today) != nullptr,
                            .has_same = hash == log_.hash(section)});
  }
  review_claims();
}

void Freshness::review_claims() {
  const auto is_over = [&](const auto& each) {
    return log_.is_removed(each.first) || contains(own_hashes_[place_of(Section::orders)], each.second);
  };
  std::erase_if(unmet_, is_over);
  std::erase_if(gone_claimants_, is_over);
  if (orders_.has_witnesses()) gone_claimants_.clear();
  orders_.set_owed(std::ranges::any_of(gone_claimants_, [&](const auto& each) { return is_in(each.first); }));
  if (orders_.done()) waived_.clear();
  if (!orders_.done() || orders_shown_.empty()) return;
  for (const Peer peer : orders_.claimants()) {
    if (unmet_.size() < kMostUnmet && orders_shown_.contains(peer))
      unmet_[mesh_.member(peer).id] = orders_shown_.at(peer);
  }
  orders_shown_.clear();
}

// The word of somebody who is shut out holds nobody up, unless that is only for want of what it claimed.
bool Freshness::is_in(const PeerId& id) const {
  const Admission admission = admission_of(log_, id, today_);
  return admission.standing == Standing::admitted || admission.doubt == Doubt::roll_missing;
}

std::vector<PeerId> Freshness::claimants() const {
  std::vector<PeerId> ids;
  if (orders_.done()) return ids;
  for (const Peer peer : orders_.claimants()) ids.push_back(mesh_.member(peer).id);
  std::ranges::copy_if(gone_claimants_ | std::views::keys, std::back_inserter(ids),
                       [&](const PeerId& id) { return is_in(id); });
  sort_unique(ids);
  return ids;
}

std::vector<PeerId> Freshness::unmet_claims(Instant now) const {
  if (orders_.is_stuck(now)) return claimants();
  const auto ids = unmet_ | std::views::keys;
  return {ids.begin(), ids.end()};
}

void Freshness::waive_claims() {
  std::ranges::copy(claimants(), std::inserter(waived_, waived_.end()));
  for (const Peer peer : orders_.claimants()) orders_.forget(peer);
  gone_claimants_.clear();
  review_claims();
}

bool Freshness::has_same_badges(Peer peer, Instant now) const {
  const auto found = same_badges_at_.find(peer);
  return found != same_badges_at_.end() && now < found->second + kSameBadgesCountFor;
}

// In a busy meeting two logs are seldom the same at one instant. Whoever has what this node had a moment ago
// has nothing new for it.
void Freshness::remember_hashes() {
  for (const Section section : kLogSections) {
    std::deque<uint64_t>& hashes = own_hashes_[place_of(section)];
    if (hashes.empty() || hashes.back() != log_.hash(section)) hashes.push_back(log_.hash(section));
    if (hashes.size() > kHashesRemembered) hashes.pop_front();
  }
}

void Freshness::note_it_lacks(Peer peer, const Entry& entry) {
  if (Difference* known = find_in(differences_, {peer, entry.section()})) known->note_it_lacks(entry.id);
}

void Freshness::note_declined(Peer from, const Entry& entry) {
  Difference* known = find_in(differences_, {from, entry.section()});
  if (known && !log_.by_id(entry.section()).contains(entry.id)) known->note_declined(entry.id);
}

void Freshness::note_taken(Instant now, Peer from, const Entry& entry, bool pushed) {
  const Section section = entry.section();
  if (!pushed && section == Section::signals && mesh_.participant(entry.author))
    headcount_.note_fetched(now, entry.author);
  if (pushed || section == Section::signals) return;
  // Only chairs can make orders, but anybody can make badges. Once it has what the witnesses have, it is as
  // complete as they are.
  if (section == Section::badges && (badges_.has_witnesses() || !log_.has_been_seen(entry.author))) return;
  catch_up(section).note_progress(now, mesh_.link(from).up ? std::optional{from} : std::nullopt);
}

void Freshness::forget(Peer peer) {
  if (!orders_.done() && orders_.is_ahead(peer) && gone_claimants_.size() < kMostUnmet) {
    gone_claimants_[mesh_.member(peer).id] = orders_shown_[peer];
    review_claims();
  }
  agreed_.erase(peer);
  same_badges_at_.erase(peer);
  orders_shown_.erase(peer);
  for (const Section section : kAwaited) {
    catch_up(section).forget(peer);
    differences_.erase({peer, section});
  }
}

// While it is cut off there is nobody to ask, so catching up begins when the first link is back.
void Freshness::notice_absence(Instant now) {
  const bool paused = now - std::exchange(awake_at_, now) > kShortestPause;
  if (paused) woke_at_ = now;
  review_search(now);
  const size_t links = mesh_.linked().size();
  if ((paused && links_ > 0 && !cut_off_) || (cut_off_ && links > 0)) resume(now);
  cut_off_ = links_ > 0 && links == 0;
  lost_touch_ = cut_off_ && (lost_touch_ || paused || !mesh_.members().empty());
  links_ = std::max(links_, links);
}

void Freshness::wake(Instant now) {
  woke_at_ = now;
  resume(now);
}

void Freshness::follow_admission(Instant now, bool admitted) {
  if (std::exchange(admitted_, admitted) || !admitted) return;
  turned_away_by_.reset();
  if (orders_.done()) resume(now);
}

void Freshness::note_turned_away(Instant now, Peer from) {
  if (!turned_away_by_ || now < woke_at_ + kSocketDrainsIn) return;
  turned_away_by_->insert(from);
  if (turned_away_by_->size() >= kEnoughToTurnAway || log_.is_chair(mesh_.member(from).id))
    turned_away_by_.reset();
}

bool Freshness::may_have_been_admitted(Instant now) const {
  if (!turned_away_by_ || orders_.done()) return false;
  if (!orders_.has_searched(now)) return true;
  return turned_away_by_->empty() && !mesh_.linked().empty() && now < unlinked_at_ + kPatienceWithSilence;
}

bool Freshness::may_have_waited(Instant now, const Summary& theirs) const {
  return now < woke_at_ + kSocketDrainsIn && theirs.answers != question();
}

bool Freshness::is_lately_back(Instant now) const { return now < back_at_ + kLearnsWhoCameIn; }

// It knocks at no door while it does not run. A slow disk can take up all of the search before its first
// turn.
void Freshness::review_search(Instant now) {
  const Instant before = std::exchange(ran_at_, now);
  for (const Section section : kAwaited) {
    const Duration allowed = catch_up(section).has_searched(before) ? kShortestPause : kLongestTurn;
    if (links_ == 0 && now - before > allowed) catch_up(section).search_again(now);
  }
}

void Freshness::resume(Instant now) {
  if (links_ == 0) return;
  ++absences_;
  back_at_ = unlinked_at_ = now;
  if (!admitted_) turned_away_by_.emplace();
  headcount_ = Headcount{false};
  agreed_.clear();
  same_badges_at_.clear();
  orders_shown_.clear();
  for (const Section section : kAwaited) catch_up(section).resume(now, links_);
}

void Freshness::tick(Instant now, bool admitted) {
  review_search(now);
  std::erase_if(agreed_, [&](Peer peer) { return !mesh_.link(peer).up; });
  std::erase_if(differences_, [&](const auto& each) {
    const auto [peer, section] = each.first;
    return !mesh_.link(peer).up ||
           (catch_up(section).done() && (section != Section::orders || agreed_.contains(peer)));
  });
  remember_hashes();
  orders_.set_blank(!log_.organiser());
  for (const auto& [peer, hash] : orders_shown_) {
    if (hash == log_.hash(Section::orders)) orders_.note_claim_met(now, peer);
  }
  if (mesh_.linked().empty()) unlinked_at_ = now;
  if (orders_.done() && admitted) headcount_.review(now, mesh_, woke_at_ + kSocketDrainsIn);
  for (const Section section : kAwaited) {
    // Nobody answers a node that is not in, and nothing else is fetched until the orders are here.
    if (!admitted || (section != Section::orders && !orders_.done())) catch_up(section).note_progress(now);
    catch_up(section).follow_links(now, mesh_.linked());
  }
  review_claims();
}

std::optional<Peer> Freshness::take_due_for_badges(Instant now) {
  if (!orders_.done() || now < ask_badges_at_) return std::nullopt;
  const std::vector<Peer> due = badges_.take_due(now, mesh_, 1);
  if (due.empty()) return std::nullopt;
  ask_badges_at_ = now + kAskBadgesEvery;
  return due.front();
}

}  // namespace tidemesh::meeting
