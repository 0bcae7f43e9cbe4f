#include "mesh/vigil.h"

#include <algorithm>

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
// One of them may be the outsider's door. More would only show it more of the members.
constexpr size_t kKeepers = 2;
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

void Vigil::handle_timeout(Instant now) {
  if (now < next_wake_) return;
  if (now > next_wake_ + kLongSleep) directory_.doubt_all();
  next_wake_ = now + kWatchEvery;
  watch_successors(now);
  if (now < sweep_at_) return;
  sweep_at_ = now + kSweepEvery;
  keep_outsiders(now);
  sweep(now);
}

void Vigil::watch_successors(Instant now) {
  const Directory::ByRun& ring = directory_.by_run();
  auto next = ring.upper_bound(self_.run());
  // An outsider watches nobody, so the walk goes on past it.
  size_t members_left = kMaxSuccessors, outsiders_left = kMaxSuccessors;
  for (size_t step = 0; step < ring.size() && members_left > 0; ++step, ++next) {
    if (next == ring.end()) next = ring.begin();
    const Peer peer = next->second;
    const Directory::Entry& entry = directory_.entry(peer);
    size_t& left = links_.is_outsider(peer) ? outsiders_left : members_left;
    if (!entry.is_living() || left == 0) continue;
    --left;
    if (!dialer_.could_link(peer) || links_.is_shunned(now, peer)) {
      watch(now, peer, has_living_anchor(entry.announcement.member));
      continue;
    }
    dialer_.want_partner(now, peer);
    if (watch(now, peer, links_.view(peer).up) < kTakeOverAfter) left = 0;
  }
}

// An outsider knows of no members to turn to, and once its last link has gone no knock gets past its NAT. So
// the last few members before it on the ring, of those that can, keep a link to it.
void Vigil::keep_outsiders(Instant now) {
  const Directory::ByRun& ring = directory_.by_run();
  auto next = ring.upper_bound(self_.run());
  size_t room =
      std::max(kOutsidersAlwaysKept, static_cast<size_t>(self_.member().strength / kUploadForAnOutsider));
  std::map<Reach, size_t> passed;
  for (size_t step = 0; step < ring.size() && room > 0 && passed[Reach::open] < kKeepers; ++step, ++next) {
    if (next == ring.end()) next = ring.begin();
    const Peer peer = next->second;
    if (!directory_.entry(peer).is_living()) continue;
    if (!links_.is_outsider(peer)) {
      ++passed[directory_.reach(peer)];
      continue;
    }
    size_t nearer = 0;
    for (const auto& [reach, count] : passed)
      nearer += reaches_allow_link(reach, directory_.reach(peer)) ? count : 0;
    if (nearer >= kKeepers || !dialer_.could_link(peer)) continue;
    dialer_.want(now, peer);
    --room;
  }
}

void Vigil::sweep(Instant now) {
  std::vector<Peer> dead;
  for (const Peer peer : directory_.members()) {
    const Directory::Entry& entry = directory_.entry(peer);
    const Member& member = entry.announcement.member;
    const bool up = links_.view(peer).up;
    if (entry.rumour().suspected) {
      if (up && links_.is_outsider(peer)) gossip_.tell_of_suspicion(peer);
      if (!up && now > entry.suspected_at + (is_source(member) ? kSuspectedSourcesKept : kSuspectsKept))
        dead.push_back(peer);
    } else if (entry.announcement.stage == Announcement::Stage::arriving) {
      if (!links_.address(peer)) dead.push_back(peer);
    } else if (member.reach == Reach::symmetric && std::ranges::count(member.anchors, self_.run()) > 0) {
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

Duration Vigil::watch(Instant now, Peer peer, bool alive) {
  Watched& watched = watched_.try_emplace(peer, Watched{now, now, kPatience}).first->second;
  // Silence counts only while it was listened for: this node may itself have been paused.
  if (alive || now > watched.watched_at + 2 * kSweepEvery) watched.alive_at = now;
  if (alive) watched.patience = kPatience;
  watched.watched_at = now;
  if (now > watched.alive_at + watched.patience) {
    gossip_.suspect(now, peer);
    watched.alive_at = now;
    watched.patience = std::min(2 * watched.patience, kMostPatience);
  }
  return now - watched.alive_at;
}

bool Vigil::has_living_anchor(const Member& member) const {
  return std::ranges::any_of(member.anchors, [&](RunTag run) {
    const std::optional<Peer> anchor = directory_.find(run);
    return run == self_.run() || (anchor && !directory_.entry(*anchor).rumour().suspected);
  });
}

}  // namespace tidemesh
