#include "mesh/reachability.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kObservations = 3;
constexpr Duration kAskWhileUnsure = 200ms;
constexpr Duration kAskWhileSure = 10s;
// A member on the same LAN sees the local address. That does not displace one seen from outside this lately.
constexpr Duration kOutsideViewLasts = 60s;

constexpr size_t kMaxContacted = 16384;
constexpr Duration kNatMemory = 35s;
constexpr size_t kWitnesses = 3;
constexpr int kTestRounds = 3;
constexpr Duration kTestRoundEvery = 70ms;
constexpr Duration kLastRoundLasts =
    140ms;  // a greeting that comes later still counts, but costs an announcement
constexpr Duration kLookForWitnessesEvery = 20ms;
constexpr Duration kLongestTestPause = 60s;
constexpr int kDrawsForWitnesses = 24;

}  // namespace

Reachability::Reachability(RunTag own_run, std::vector<Address> local, const Directory& directory,
                           const Links& links, Knocker& knocker, uint64_t seed, Instant now)
    : own_run_(own_run),
      directory_(directory),
      links_(links),
      knocker_(knocker),
      random_(seed),
      started_at_(now),
      local_(std::move(local)),
      ask_at_(now),
      test_at_(now) {}

void Reachability::set_local_addresses(Instant now, std::vector<Address> local) {
  if (local == local_) return;
  local_ = std::move(local);
  changed_ = true;
  observations_.clear();
  ask_at_ = now;
}

bool Reachability::is_local(const Address& address) const { return std::ranges::count(local_, address) > 0; }

void Reachability::observe(Instant now, RunTag observer, const Address& seen) {
  const bool has_outside_view = seen_at_ && !is_local(*seen_at_) && !observations_.empty() &&
                                now < observations_.back().at + kOutsideViewLasts;
  if (has_outside_view && (is_local(seen) || (seen_at_->is_v4() && !seen.is_v4()))) return;

  const auto earlier = std::ranges::find(observations_, observer, &Observation::observer);
  const bool remapped = earlier != observations_.end() && earlier->seen != seen;
  if (earlier != observations_.end()) observations_.erase(earlier);
  if (!seen_at_ || seen.ip != seen_at_->ip || (remapped && !symmetric_)) move_to(now, seen);
  observations_.push_back({observer, seen, now});
  if (observations_.size() > kObservations) observations_.pop_front();
  judge_mapping();
  changed_ = true;
}

// What was known of the old place is kept until the new one has been tested.
void Reachability::move_to(Instant now, const Address& seen) {
  seen_at_ = seen;
  observations_.clear();
  ask_at_ = test_at_ = now;
  test_pause_ = 1s;
  test_rounds_ = 0;
  proven_open_here_ = false;
}

void Reachability::judge_mapping() {
  if (observations_.size() < 2) return;
  const Address& newest = observations_.back().seen;
  if (std::ranges::count(observations_, newest, &Observation::seen) > 1) {
    symmetric_ = false;
    seen_at_ = newest;
  } else if (observations_[0].seen != observations_[1].seen) {
    symmetric_ = true;
  }
}

void Reachability::note_sent(const Address& to) {
  if (contacted_.size() < kMaxContacted) contacted_.insert(to);
}

void Reachability::note_greeted(Instant now, const Address& from) {
  const bool other_family = seen_at_ && !is_local(*seen_at_) && from.is_v4() != seen_at_->is_v4();
  if (other_family || contacted_.size() == kMaxContacted || contacted_.contains(from)) return;
  if (follows_run_behind_nat_ && now < started_at_ + kNatMemory) return;
  set_filter(Reach::open);
  proven_open_here_ = true;
  witnesses_.clear();
}

void Reachability::note_announcement(Instant now, const Announcement& other) {
  if (now > started_at_ + kNatMemory || other.member.run == own_run_ || other.member.reach != Reach::cone ||
      other.addresses.empty() || other.addresses.front() != seen_at_) {
    return;
  }
  follows_run_behind_nat_ = true;
  set_filter(Reach::cone);
}

void Reachability::set_filter(Reach filter) {
  filter_ = filter;
  changed_ = true;
}

Reach Reachability::reach() const { return symmetric_ ? Reach::symmetric : filter_; }

std::vector<Address> Reachability::addresses() const {
  std::vector<Address> addresses;
  if (seen_at_) addresses.push_back(*seen_at_);
  std::ranges::copy_if(local_, std::back_inserter(addresses),
                       [&](const Address& local) { return seen_at_ && local != *seen_at_; });
  return addresses;
}

bool Reachability::is_witness(Peer peer) const { return std::ranges::count(witnesses_, peer) > 0; }

void Reachability::handle_timeout(Instant now) {
  if (now >= ask_at_) ask_where(now);
  if (now >= test_at_) test_filter(now);
}

void Reachability::ask_where(Instant now) {
  const std::span<const Peer> up = links_.up();
  const bool sure = !up.empty() && observations_.size() >= std::min(up.size(), kObservations);
  ask_at_ = now + (sure && up.size() > 1 ? kAskWhileSure : sure ? 5 * kAskWhileUnsure : kAskWhileUnsure);
  if (up.empty()) return;
  const Peer peer = up[random_.below(up.size())];
  knocker_.knock_by(peer, directory_.member(peer).run);
}

void Reachability::choose_witnesses() {
  const std::span<const Peer> members = directory_.members();
  for (int draw = 0; draw < kDrawsForWitnesses && witnesses_.size() < kWitnesses && !members.empty();
       ++draw) {
    const Peer peer = members[random_.below(members.size())];
    const std::vector<Address>& addresses = directory_.entry(peer).announcement.addresses;
    // Open members are the first that a newcomer has to speak to, so they are the last choice.
    const bool suits = directory_.member(peer).reach != Reach::open || draw >= kDrawsForWitnesses / 2;
    if (suits && !addresses.empty() && !contacted_.contains(addresses.front()) && !is_witness(peer))
      witnesses_.push_back(peer);
  }
}

void Reachability::test_filter(Instant now) {
  const bool finished = test_rounds_ == kTestRounds;
  if (finished && !witnesses_.empty() && !proven_open_here_) set_filter(Reach::cone);
  if (test_rounds_ == 0 && !symmetric_ && !proven_open_here_) choose_witnesses();
  std::erase_if(witnesses_,
                [&](Peer peer) { return finished || !directory_.is_listed(peer) || links_.address(peer); });
  if (witnesses_.empty()) {
    test_rounds_ = 0;
    const bool is_young = now < started_at_ + 2s && filter_ == Reach::unknown;
    test_at_ = now + (is_young ? kLookForWitnessesEvery : test_pause_);
    if (finished || filter_ != Reach::unknown) test_pause_ = std::min(2 * test_pause_, kLongestTestPause);
    return;
  }
  for (const Peer witness : witnesses_) knocker_.knock_by_anchor(directory_.member(witness), test_rounds_);
  ++test_rounds_;
  test_at_ = now + (test_rounds_ == kTestRounds ? kLastRoundLasts : kTestRoundEvery);
}

}  // namespace tidemesh
