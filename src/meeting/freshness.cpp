#include "meeting/freshness.h"

#include "base/algorithms.h"
#include "meeting/admission.h"

namespace tidemesh::meeting {
namespace {

// Signals hold only for the moment, so no claim to have more of them holds a node up. See Headcount.
constexpr std::array kAwaited{Section::orders, Section::chat, Section::visits};
// A node has a turn ten times a second. What it misses in a shorter pause is still in its socket.
constexpr Duration kShortestPause = 1500ms;
constexpr Duration kLongestTurn = 500ms;  // a node that runs has five in that time
constexpr Duration kSocketDrainsIn = 1s;
constexpr Duration kLearnsWhoCameIn = 30s;      // as a newcomer does
constexpr Duration kPatienceWithSilence = 30s;  // as for the orders
constexpr size_t kEnoughToTurnAway = 2;         // or one chair
constexpr Duration kAskHistoryEvery = 200ms;
// To ask every link at that pace would take many seconds.
constexpr size_t kEnoughForHistory = 6;
constexpr size_t kHashesRemembered = 32;
constexpr size_t kMostLeftProofs = 16;
// The longest wait in the history lane of a thin line that is full of talk is some 20 s.
constexpr Duration kLongestLullInHistory = 30s;
// Visits wait behind the chat there. A member who never shows the same ones is believed for no longer.
constexpr Duration kVisitsComeWithin = 300s;
// Members compare a few times in either.
constexpr Duration kHearsOfMoreWithin = 2s;
constexpr Duration kHashCountsFor = 4s;
// News that is on its way makes no greater difference, nor for longer.
constexpr uint64_t kMostNewsInFlight = 8;
constexpr Duration kNewsComesWithin = 1s;

size_t place_of(Section section) { return static_cast<size_t>(section); }

}  // namespace

Freshness::Freshness(const Log& log, const Mesh& mesh, CatchUp& orders, Instant now)
    : log_(log),
      mesh_(mesh),
      orders_(orders),
      chat_(orders.done(), now, kEnoughForHistory),
      visits_(orders.done(), now, kEnoughForHistory),
      headcount_(orders.done()),
      unlinked_at_(now),
      awake_at_(now),
      ran_at_(now) {}

const CatchUp& Freshness::catch_up(Section section) const {
  return section == Section::chat ? chat_ : section == Section::visits ? visits_ : orders_;
}

CatchUp& Freshness::catch_up(Section section) {
  return section == Section::chat ? chat_ : section == Section::visits ? visits_ : orders_;
}

void Freshness::describe(Summary& own) const {
  own.caught_up = orders_.done();
  for (size_t place = 0; place < kSections; ++place) {
    const auto section = static_cast<Section>(place);
    own.hashes[place] = log_.hash(section);
    own.holdings[place] = {log_.by_id(section).size(), is_complete(section), catch_up(section).is_behind()};
  }
  own.holdings[place_of(Section::signals)].complete &= headcount_.has_signals();
  if (!own.is_answer) return;
  own.news_from = backlogs_[place_of(Section::chat)].news_from();
  if (own.news_from != 0)
    own.history = {log_.hash_before(Section::chat, own.news_from),
                   log_.hash_before(Section::visits, own.news_from)};
}

void Freshness::note(Instant now, Date today, Peer from, const Summary& theirs) {
  const PeerId& id = mesh_.member(from).id;
  const bool is_recent = absences_ == 0 || theirs.answers == question();
  orders_.set_blank(!log_.organiser());
  remember_hashes();
  note_shown(now, from, theirs);
  if (theirs.hashes[place_of(Section::visits)] == log_.hash(Section::visits)) same_visits_.insert(from);
  if (const size_t place = place_of(Section::signals);
      theirs.caught_up && !may_have_waited(now, theirs) && contains(own_hashes_[place], theirs.hashes[place]))
    headcount_.note_same_signals(from, theirs.holdings[place].complete, log_.is_chair(id));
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

    const Summary::Holding& holding = theirs.holdings[place];
    if (!is_orders && theirs.is_answer) same_history_[{from, section}] = has_same_history(section, theirs);
    const bool in_step = explained || hash == log_.hash(section) || contains(own_hashes_[place], hash) ||
                         (!is_orders && same_history_[{from, section}]);
    if (in_step && !(is_recent && (is_orders || orders_.done()))) continue;
    catch_up(section).note(now, from,
                           {.in_step = in_step,
                            .caught_up = is_orders ? theirs.caught_up : holding.complete,
                            .chair = log_.is_chair(id),
                            .has_more = holding.entries > log_.by_id(section).size(),
                            .is_behind = holding.is_behind,
                            .vouched = certificate_of(log_, id, today) != nullptr,
                            .bare = !is_orders || !proofs_.contains(from)});
  }
}

void Freshness::note_shown(Instant now, Peer from, const Summary& theirs) {
  for (const Section section : {Section::chat, Section::visits}) {
    Shown& shown = shown_[{from, section}];
    const bool was_ahead = shown.entries > log_.by_id(section).size();
    const size_t place = place_of(section);
    shown = {theirs.holdings[place].entries, theirs.hashes[place],
             theirs.holdings[place].complete ? now : kLongAgo, was_ahead ? shown.ahead_since : now};
  }
}

bool Freshness::counts_more(const Shown& shown, Section section, Instant now) const {
  const uint64_t in_flight = now < shown.ahead_since + kNewsComesWithin ? kMostNewsInFlight : 0;
  return shown.entries > log_.by_id(section).size() + in_flight;
}

bool Freshness::may_know_others(Peer peer, Instant now) const {
  if (same_visits_.contains(peer)) return false;
  const auto listed = listed_at_.find(peer);
  // One without a link shows nothing, but what it has comes through others.
  return listed == listed_at_.end() ||
         now < listed->second + (mesh_.link(peer).up ? kVisitsComeWithin : kLearnsWhoCameIn);
}

bool Freshness::is_short_of(Section section, Instant now) const {
  // No visit need come for as long as old messages fill a thin holder's line.
  if (section == Section::visits &&
      now < backlogs_[place_of(Section::chat)].came_at() + kLongestLullInHistory &&
      std::ranges::any_of(shown_, [&](const auto& each) {
        const auto [peer, shown_of] = each.first;
        return shown_of == section && may_know_others(peer, now) && counts_more(each.second, section, now);
      }))
    return true;
  const Backlog& backlog = backlogs_[place_of(section)];
  if (now >= backlog.came_at() + kLongestLullInHistory) return false;
  if (now < backlog.came_at() + kHearsOfMoreWithin) return true;
  // Where there is news, hashes differ for that reason too.
  const bool hashes_tell = now < backlog.came_at() + kHashCountsFor ||
                           log_.hash_before(section, backlog.news_from()) == log_.hash(section);
  return std::ranges::any_of(shown_, [&](const auto& each) {
    const Shown& shown = each.second;
    if (each.first.second != section) return false;
    if (counts_more(shown, section, now)) return true;
    return hashes_tell && now < shown.at + kHashCountsFor && shown.hash != log_.hash(section) &&
           !contains(own_hashes_[place_of(section)], shown.hash);
  });
}

void Freshness::note_proof(Instant now, Peer from, Entry tally) {
  const auto earlier = proofs_.find(from);
  const bool knew = earlier != proofs_.end() && tallies_.proves_more_barriers(earlier->second);
  if (knew) return;
  // As when a partition heals: it has never been out of touch, and yet may be serving somebody who is out.
  if (orders_.done() && tallies_.proves_more_barriers(tally)) resume(now);
  proofs_.insert_or_assign(from, std::move(tally));
}

std::optional<PeerId> Freshness::awaited() const {
  if (!left_proofs_.empty()) return left_proofs_.begin()->first;
  for (const auto& [peer, tally] : proofs_) {
    if (orders_.waits_for(peer)) return mesh_.member(peer).id;
  }
  return std::nullopt;
}

void Freshness::review_proofs() {
  std::erase_if(proofs_, [&](const auto& each) {
    const bool holds = tallies_.proves_more(each.second);
    if (!holds) orders_.doubt(each.first);
    return !holds;
  });
  std::erase_if(left_proofs_, [&](const auto& each) {
    return orders_.done() || standing_of(log_, each.first, 0) == Standing::removed ||
           !tallies_.proves_more_barriers(each.second);
  });
  orders_.set_lacks_barrier(!left_proofs_.empty());
}

// Where the chat never stops, two logs may never be the same. But it is enough that they differ only in what
// was written since this node began to be sent the news.
bool Freshness::has_same_history(Section section, const Summary& theirs) const {
  return told_news_from_ && theirs.news_from >= *told_news_from_ &&
         theirs.history[section == Section::visits] == log_.hash_before(section, theirs.news_from);
}

// In a busy meeting two logs are seldom the same at one instant. Whoever has what this node had a moment ago
// has nothing new for it.
void Freshness::remember_hashes() {
  for (size_t place = 0; place < kSections; ++place) {
    const auto section = static_cast<Section>(place);
    std::deque<uint64_t>& hashes = own_hashes_[place];
    if (hashes.empty() || hashes.back() != log_.hash(section)) hashes.push_back(log_.hash(section));
    if (hashes.size() > kHashesRemembered) hashes.pop_front();
  }
}

Difference* Freshness::difference(Peer peer, Section section) {
  const auto found = differences_.find({peer, section});
  return found == differences_.end() ? nullptr : &found->second;
}

void Freshness::note_it_lacks(Peer peer, const Entry& entry) {
  if (Difference* known = difference(peer, entry.section())) known->note_it_lacks(entry.id);
}

void Freshness::note_declined(Peer from, const Entry& entry) {
  Difference* known = difference(from, entry.section());
  if (known && !log_.by_id(entry.section()).contains(entry.id)) known->note_declined(entry.id);
}

void Freshness::note_taken(Instant now, Peer from, const Entry& entry, bool pushed) {
  const Section section = entry.section();
  backlogs_[place_of(section)].note_taken(now, entry, pushed);
  if (!pushed && section == Section::signals && mesh_.participant(entry.author))
    headcount_.note_fetched(now, entry.author);
  if (section == Section::signals) return;
  // A flood by made-up keys is not worth waiting for.
  if (mesh_.participant(entry.author) || log_.is_regular(entry.author))
    backlogs_[place_of(section)].note_known(now, entry, pushed);
  else if (log_.has_been_seen(entry.author))
    backlogs_[place_of(section)].note_once_seen(now, entry);
  else if (std::ranges::any_of(mesh_.members(), [&](Peer peer) { return may_know_others(peer, now); }))
    backlogs_[place_of(section)].note_unseen(now, entry);
  if (pushed) return;
  // Only chairs can make orders, but anybody can make more of the rest. Once it has what the witnesses have,
  // it is as complete as they are, and is_fetching() tells of anything more.
  if (section != Section::orders && catch_up(section).has_witnesses()) return;
  catch_up(section).note_progress(now, mesh_.link(from).up ? std::optional{from} : std::nullopt);
}

void Freshness::forget(Peer peer) {
  agreed_.erase(peer);
  same_visits_.erase(peer);
  listed_at_.erase(peer);
  // The mesh gives a member up by a timer too.
  if (auto proof = proofs_.extract(peer); proof && left_proofs_.size() < kMostLeftProofs)
    left_proofs_.insert_or_assign(mesh_.member(peer).id, std::move(proof.mapped()));
  review_proofs();
  orders_shown_.erase(peer);
  for (const Section section : kAwaited) {
    catch_up(section).forget(peer);
    differences_.erase({peer, section});
    same_history_.erase({peer, section});
    shown_.erase({peer, section});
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

bool Freshness::knows_who_came(Instant now) const {
  return is_in_touch() && is_complete(Section::visits) && !is_lately_back(now) && !orders_.is_newcomer(now);
}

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
  same_visits_.clear();
  listed_at_.clear();
  orders_shown_.clear();
  told_news_from_.reset();
  same_history_.clear();
  for (const Section section : kAwaited) catch_up(section).resume(now, links_);
}

void Freshness::tick(Instant now, Date today, bool admitted) {
  review_search(now);
  for (std::set<Peer>* peers : {&agreed_, &same_visits_})
    std::erase_if(*peers, [&](Peer peer) { return !mesh_.link(peer).up; });
  for (const Peer peer : mesh_.outsiders()) listed_at_.erase(peer);
  if (listed_at_.size() != mesh_.members().size()) {
    for (const Peer peer : mesh_.members()) listed_at_.try_emplace(peer, now);
  }
  std::erase_if(differences_, [&](const auto& each) {
    const auto [peer, section] = each.first;
    return !mesh_.link(peer).up ||
           (catch_up(section).done() && (section != Section::orders || agreed_.contains(peer)));
  });
  remember_hashes();
  review_proofs();
  orders_.set_blank(!log_.organiser());
  for (const auto& [peer, hash] : orders_shown_) {
    if (hash == log_.hash(Section::orders)) orders_.note_claim_met(now, peer);
  }
  if (orders_.done()) orders_shown_.clear();
  if (mesh_.linked().empty()) unlinked_at_ = now;
  if (orders_.done() && admitted) headcount_.review(now, mesh_, woke_at_ + kSocketDrainsIn);
  const Stamp next = log_.next_stamp(Section::signals, today);
  if (orders_.done() && admitted && !told_news_from_) told_news_from_ = next;
  for (const Section section : kAwaited) {
    backlogs_[place_of(section)].follow_clock(now, next);
    // Nobody answers a node that is not in, and nothing else is fetched until the orders are here.
    if (!admitted || (section != Section::orders && !orders_.done())) catch_up(section).note_progress(now);
    catch_up(section).follow_links(now, mesh_.linked());
  }
}

std::optional<Peer> Freshness::take_due_for_history(Instant now) {
  if (!orders_.done() || now < ask_history_at_) return std::nullopt;
  const std::vector<Peer> due = (visits_.done() ? chat_ : visits_).take_due(now, mesh_, 1);
  if (due.empty()) return std::nullopt;
  ask_history_at_ = now + kAskHistoryEvery;
  return due.front();
}

}  // namespace tidemesh::meeting
