#include "mesh/vigil.h"

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr Duration kWatchEvery = 500ms;
constexpr Duration kSweepEvery = 2s;
// Longer than the cuts and pauses that a call rides out. It doubles for a member that refutes a suspicion,
// because then only the path between the two is at fault, and starts afresh once that path works.
constexpr Duration kPatience = 10s;
constexpr Duration kMostPatience = 320s;
// Nobody watches the successor of a silent member, so this node takes that over.
constexpr Duration kTakeOverAfter = 1500ms;
constexpr size_t kMaxSuccessors = 12;
// If so many in a row have gone, a crowd has. One at a time, the last of them would be missed minutes late.
constexpr size_t kCrowd = 6;
constexpr size_t kTakenOverForEachGone = 3;
// The second watcher leaves it to the first, if that is able.
constexpr Duration kSecondWatchersGrace = 2s;
// It takes this many keys at the door at once to meet two members more.
constexpr size_t kOutsidersOfOnePair = 16;
// An idle link costs 1 kbit/s, so a crowd of outsiders gets a twentieth of a keeper's upload.
constexpr Rate kUploadForAnOutsider = Rate::from_kbps(20);
constexpr size_t kOutsidersAlwaysKept = 32;
// Long enough for a call to have ended and the next to have begun.
constexpr Duration kLongSleep = 30s;
constexpr Duration kSuspectsKept = 15s;
// Those who watch a source keep knocking for as long as it is listed, and so find it at once when a cut
// heals.
constexpr Duration kSuspectedSourcesKept = 75s;

}  // namespace

void Vigil::member_changed(Peer peer) {
  const Member& member = directory_.member(peer);
  walled_here_.erase(peer);
  if (member.reach == Reach::symmetric && contains(member.anchors, self_.run())) walled_here_.insert(peer);
}

void Vigil::notice_sleep(Instant now) {
  if (now > next_wake_ + kLongSleep) gossip_.note_long_sleep();
}

void Vigil::handle_timeout(Instant now) {
  if (now < next_wake_) return;
  notice_sleep(now);
  next_wake_ = now + kWatchEvery;
  watch_successors(now);
  watch_predecessor(now);
  watch_missed(now);
  watch_doubted_partners(now);
  keep_outsiders(now);
  if (now < sweep_at_) return;
  sweep_at_ = now + kSweepEvery;
  sweep(now);
}

void Vigil::watch_successors(Instant now) {
  const Directory::ByRun& ring = directory_.by_run();
  auto next = ring.upper_bound(self_.run());
  // A node that hears nobody has more likely lost its own line.
  const bool has_company = !links_.are_all_silent();
  size_t watched = 0, gone = 0, awaited = 0;
  for (size_t step = 0; step < ring.size(); ++step, ++next) {
    if (next == ring.end()) next = ring.begin();
    const Peer peer = next->second;
    if (links_.is_outsider(peer)) continue;
    gone += directory_.entry(peer).rumour().suspected;
    if (!directory_.entry(peer).is_living()) continue;
    const bool is_crowd = has_company && gone >= kCrowd;
    const bool is_near = ++watched <= kMaxSuccessors;
    if (!is_near && !is_crowd) return;
    if (can_link(now, peer) && is_near && awaited == 0) {
      dialer_.want_partner(now, peer);
    } else if (can_link(now, peer)) {
      dialer_.want(now, peer);
    }
    if (watch(now, peer, seems_alive(now, peer)) >= kTakeOverAfter) {
      missed_.insert(peer);
      ++gone;
    } else if (can_link(now, peer) &&
               (links_.view(peer).up || !is_crowd || ++awaited >= kTakenOverForEachGone * gone)) {
      return;
    }
  }
}

// Its own watcher may be unable to reach it, and so have learnt patience. It watches this node, so while it
// lives it keeps the link up.
void Vigil::watch_predecessor(Instant now) {
  const Directory::ByRun& ring = directory_.by_run();
  auto next = ring.lower_bound(self_.run());
  for (size_t step = 0; step < ring.size(); ++step) {
    next = std::prev(next == ring.begin() ? ring.end() : next);
    const Peer peer = next->second;
    if (!directory_.entry(peer).is_living() || links_.is_outsider(peer)) continue;
    const bool up = links_.view(peer).up;
    if (can_link(now, peer) && (up || watched_.contains(peer)) &&
        watch(now, peer, up, kSecondWatchersGrace) >= kTakeOverAfter)
      missed_.insert(peer);
    return;
  }
}

// A newcomer who takes this node's place on the ring would begin to count afresh, and so would the next.
void Vigil::watch_missed(Instant now) {
  std::erase_if(missed_, [&](Peer peer) {
    const auto watched = watched_.find(peer);
    if (watched == watched_.end() || watched->second.patience > kPatience ||
        !directory_.entry(peer).is_living() || links_.is_outsider(peer) || seems_alive(now, peer))
      return true;
    if (watched->second.watched_at == now) return false;
    if (can_link(now, peer)) dialer_.want(now, peer);
    watch(now, peer, false, kSecondWatchersGrace);
    return false;
  });
}

// Whoever suspected it in vain has learnt patience, and both of its neighbours may have. Its partners do
// reach it. Each is missed at the next turn, unless it still seems alive then.
void Vigil::watch_doubted_partners(Instant now) {
  for (const Peer peer : links_.up()) {
    if (!links_.is_partner(now, peer) || now > directory_.entry(peer).refuted_at + 2 * kMostPatience)
      continue;
    watch(now, peer, true);
    missed_.insert(peer);
  }
}

// An outsider knows of no members to turn to, and once its last link has gone no knock gets past its NAT. So
// two members, of those that can, keep a link to it. They are the first on the ring, and the next two only
// for a crowd. If its own run or key chose them, it could meet them all by coming again and again.
void Vigil::keep_outsiders(Instant now) {
  if (gate_.outsiders().empty()) return;
  std::vector<Peer> outsiders;
  std::map<Reach, size_t> members, before;
  for (const auto& [run, peer] : directory_.by_run()) {
    if (!directory_.entry(peer).is_living()) continue;
    if (links_.is_outsider(peer)) {
      outsiders.push_back(peer);
    } else {
      ++members[directory_.reach(peer)];
      before[directory_.reach(peer)] += run < self_.run();
    }
  }
  size_t room =
      std::max(kOutsidersAlwaysKept, static_cast<size_t>(self_.member().strength / kUploadForAnOutsider));
  for (size_t place = 0; place < outsiders.size() && room > 0; ++place) {
    const Peer peer = outsiders[place];
    // With one link it cannot tell what it is behind, so two keep it who could reach it in any case.
    const Reach reach_of_peer =
        directory_.reach(peer) == Reach::unknown && self_.member().reach == Reach::open
            ? Reach::symmetric
            : directory_.reach(peer);
    const auto able = [&](const std::map<Reach, size_t>& counts) {
      size_t sum = 0;
      for (const auto& [reach, count] : counts) sum += reaches_allow_link(reach, reach_of_peer) ? count : 0;
      return sum;
    };
    if (dialer_.could_link(peer)) {
      const size_t keepers = able(members) + 1;
      const size_t first = place / kOutsidersOfOnePair * kKeepers % keepers;
      if ((able(before) + keepers - first) % keepers >= kKeepers) continue;
      dialer_.want(now, peer);
      --room;
    } else if (able(members) > 0) {
      continue;
    }
    watch(now, peer, seems_alive(now, peer));
  }
}

void Vigil::sweep(Instant now) {
  std::vector<Peer> dead;
  std::set<Peer> in_question = walled_here_;
  in_question.insert(directory_.not_living().begin(), directory_.not_living().end());
  in_question.insert(gate_.outsiders().begin(), gate_.outsiders().end());
  for (const Peer peer : in_question) {
    const Directory::Entry& entry = directory_.entry(peer);
    const Member& member = entry.announcement.member;
    const bool up = links_.view(peer).up;
    if (entry.rumour().suspected) {
      if (up && links_.is_outsider(peer)) gossip_.tell_of_suspicion(peer);
      if (!up && now > entry.suspected_at + (is_source(member) ? kSuspectedSourcesKept : kSuspectsKept))
        dead.push_back(peer);
    } else if (entry.announcement.stage == Announcement::Stage::arriving) {
      if (!links_.address(peer)) dead.push_back(peer);
    } else if (walled_here_.contains(peer)) {
      watch(now, peer, up);
    } else if (links_.is_outsider(peer) && (up || watched_.contains(peer))) {
      // It is told of no members, so only those whom it has reached can tell whether it is still there.
      dialer_.want(now, peer);
      watch(now, peer, up);
    }
  }
  for (const Peer peer : dead) directory_.remove(now, peer);
  std::erase_if(watched_, [&](const auto& each) { return now > each.second.watched_at + kMostPatience; });
  directory_.forget_old_departures(now);
}

Duration Vigil::watch(Instant now, Peer peer, bool alive, Duration grace) {
  Watched& watched = watched_.try_emplace(peer, Watched{now, now, kPatience}).first->second;
  // Silence counts only while it was listened for: this node may itself have been paused.
  if (alive || now > watched.watched_at + 2 * kSweepEvery) watched.alive_at = now;
  if (alive) watched.patience = kPatience;
  watched.watched_at = now;
  if (now > watched.alive_at + watched.patience + grace) {
    gossip_.suspect(now, peer);
    watched.alive_at = now;
    watched.patience = std::min(2 * watched.patience, kMostPatience);
  }
  return now - watched.alive_at;
}

bool Vigil::can_link(Instant now, Peer peer) const {
  return dialer_.could_link(peer) && !links_.is_shunned(now, peer);
}

bool Vigil::seems_alive(Instant now, Peer peer) const {
  return can_link(now, peer) ? links_.view(peer).up : has_living_anchor(directory_.member(peer));
}

bool Vigil::has_living_anchor(const Member& member) const {
  return std::ranges::any_of(member.anchors, [&](RunTag run) {
    const std::optional<Peer> anchor = directory_.find(run);
    return run == self_.run() || (anchor && !directory_.entry(*anchor).rumour().suspected);
  });
}

}  // namespace tidemesh
