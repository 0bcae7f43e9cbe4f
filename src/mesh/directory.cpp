#include "mesh/directory.h"

#include <algorithm>
#include <utility>

#include "base/algorithms.h"
#include "base/random.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxDeparted = 4096;
// For this long, the two sides of a partition keep looking for each other.
constexpr Duration kDepartedKept = 30min;
constexpr ptrdiff_t kMostLongSilent = 32;  // open ones, and as many others

// A living member refutes a suspicion well within this.
constexpr Duration kRefutedWithin = 3s;

// Versions alone cannot tell which of an identity's runs is the later. They begin again once everybody has
// forgotten it, and its old announcements are as well signed as ever.
bool supersedes(Instant now, const Announcement& other, const Directory::Entry& listed) {
  if (listed.stale) return true;
  if (listed.suspected_at != kNever && now >= listed.suspected_at + kRefutedWithin) return true;
  const Announcement& held = listed.announcement;
  return contains(other.earlier_runs, held.member.run) &&
         std::pair{count_of(other.version), other.member.run} >
             std::pair{count_of(held.version), held.member.run};
}

std::optional<Peer> look_up(const auto& map, const auto& key) {
  const auto found = map.find(key);
  return found == map.end() ? std::nullopt : std::optional{found->second};
}

}  // namespace

uint64_t Rumour::hash() const { return scramble(uint64_t{version} << 32 | static_cast<uint32_t>(run)); }

bool reaches_allow_link(Reach a, Reach b) {
  const auto behind_nat = [](Reach reach) { return reach == Reach::cone || reach == Reach::symmetric; };
  return !(behind_nat(a) && behind_nat(b) && (a == Reach::symmetric || b == Reach::symmetric));
}

void Directory::drop_false_claim(Instant now, const Announcement& owners) {
  const RunTag run = owners.member.run;
  const Entry* known = recall(run);
  if (known && owners.exposes(known->announcement)) drop_unearned(now, run);
}

bool Directory::drop_unearned(Instant now, RunTag run) {
  const Entry* known = recall(run);
  if (!known || known->announcement.is_earned()) return false;
  if (const std::optional<Peer> peer = find(run)) remove(now, *peer);
  departed_.erase(run);
  return true;
}

bool Directory::learn(Instant now, Announcement announcement) {
  drop_false_claim(now, announcement);
  const RunTag run = announcement.member.run;
  if (const Entry* known = recall(run)) {
    const Announcement& held = known->announcement;
    if (held.member.id != announcement.member.id || held.version >= announcement.version) return false;
  }
  const std::optional<Peer> peer = find(run);
  const std::optional<Peer> other_run = peer ? std::nullopt : find(announcement.member.id);
  if (other_run && supersedes(now, announcement, entry(*other_run))) remove(now, *other_run);

  if (announcement.stage == Announcement::Stage::left || (other_run && is_listed(*other_run))) {
    if (peer) {
      entries_[index(*peer)].announcement.member.speech_frames = announcement.member.speech_frames;
      remove(now, *peer);
      changes_.back().has_left = announcement.stage == Announcement::Stage::left;
    }
    if (const auto lost = given_up_.find(announcement.member.id);
        lost != given_up_.end() && (lost->second == run || contains(announcement.earlier_runs, lost->second)))
      given_up_.erase(lost);
    bury(now, {std::move(announcement)});
    return true;
  }
  if (!peer) return list(now, {.announcement = std::move(announcement)}).has_value();
  const Instant refuted_at = entry(*peer).rumour().suspected ? now : entry(*peer).refuted_at;
  store(*peer, {.announcement = std::move(announcement), .refuted_at = refuted_at});
  changes_.push_back({MeshEvent::Kind::announced, *peer});
  return true;
}

std::optional<Peer> Directory::admit(Instant now, Announcement announcement) {
  drop_false_claim(now, announcement);
  const RunTag run = announcement.member.run;
  const Entry* known = recall(run);
  if (known && known->announcement.member.id != announcement.member.id) return std::nullopt;
  const std::optional<Peer> other_run = find(announcement.member.id);
  if (other_run && member(*other_run).run != run) remove(now, *other_run);

  confirm({run, announcement.version});
  learn(now, std::move(announcement));
  if (const std::optional<Peer> peer = find(run)) return peer;
  // It was given up for dead. It stays suspected until it hears so and announces itself again.
  known = recall(run);
  if (!known || known->announcement.stage == Announcement::Stage::left) return std::nullopt;
  return list(now, {.announcement = known->announcement, .suspected_at = now, .given_up = true});
}

bool Directory::suspect(Instant now, RunTag run, Version version) {
  const std::optional<Peer> peer = find(run);
  if (!peer || entry(*peer).rumour() != Rumour{run, version, false}) return false;
  store(*peer, {.announcement = entry(*peer).announcement, .suspected_at = now, .stale = entry(*peer).stale});
  return true;
}

std::optional<Peer> Directory::list(Instant now, Entry entry) {
  if (free_.empty()) {
    if (entries_.size() == kMaxMembers) {
      bury(now, std::move(entry));
      return std::nullopt;
    }
    free_.push_back(static_cast<Peer>(entries_.size()));
    entries_.emplace_back();
    living_.emplace_back();
    reaches_.emplace_back();
    listed_.push_back(false);
    event_waiting_.push_back(false);
  }
  const Peer peer = free_.front();
  free_.pop_front();
  departed_.erase(entry.announcement.member.run);
  by_run_[entry.announcement.member.run] = peer;
  by_id_[entry.announcement.member.id] = peer;
  given_up_.erase(entry.announcement.member.id);
  store(peer, std::move(entry));
  listed_[index(peer)] = true;
  members_.push_back(peer);
  changes_.push_back({MeshEvent::Kind::announced, peer});
  return peer;
}

void Directory::store(Peer peer, Entry entry) {
  set_living(peer, entry.is_worth_telling() ? entry.rumour() : Rumour{});
  not_living_.erase(peer);
  if (!entry.is_living()) not_living_.insert(peer);
  reaches_[index(peer)] = entry.announcement.member.reach;
  cameras_ += entry.announcement.member.camera;
  cameras_ -= is_listed(peer) && member(peer).camera;
  entries_[index(peer)] = std::move(entry);
}

void Directory::set_living(Peer peer, Rumour rumour) {
  const Rumour before = std::exchange(living_[index(peer)], rumour);
  if (before != Rumour{}) sums_[part_of(before.run)] -= before.hash();
  if (rumour != Rumour{}) sums_[part_of(rumour.run)] += rumour.hash();
}

void Directory::list_living(size_t part, std::vector<Rumour>& rumours) const {
  for (auto each = by_run_.lower_bound(RunTag{static_cast<uint32_t>(part * kRunsInPart)});
       each != by_run_.end() && part_of(each->first) == part; ++each) {
    if (const Rumour& rumour = living_[index(each->second)]; rumour != Rumour{}) rumours.push_back(rumour);
  }
}

void Directory::remove(Instant now, Peer peer) {
  by_run_.erase(member(peer).run);
  by_id_.erase(member(peer).id);
  if (!entry(peer).struck_off && given_up_.size() < kMaxMembers)
    given_up_[member(peer).id] = member(peer).run;
  cameras_ -= member(peer).camera;
  listed_[index(peer)] = false;
  set_living(peer, {});
  not_living_.erase(peer);
  std::erase(members_, peer);
  const Duration missed_for = now - std::min(now, entry(peer).suspected_at);
  bury(now, entry(peer));
  changes_.push_back({MeshEvent::Kind::gone, peer, missed_for});
}

void Directory::strike_off(Instant now, Peer peer) {
  entries_[index(peer)].struck_off = true;
  remove(now, peer);
}

void Directory::bury(Instant now, Entry entry) {
  if (departed_.size() == kMaxDeparted) {
    departed_.erase(
        std::ranges::min_element(departed_, {}, [](const auto& each) { return each.second.suspected_at; }));
  }
  entry.suspected_at = now;
  const RunTag run = entry.announcement.member.run;
  departed_[run] = std::move(entry);
}

void Directory::doubt_all() {
  for (const Peer peer : members_) {
    entries_[index(peer)].stale = true;
    set_living(peer, {});
  }
}

void Directory::confirm(const Rumour& rumour) {
  const std::optional<Peer> peer = find(rumour.run);
  if (peer && entry(*peer).stale && !rumour.suspected && entry(*peer).rumour() == rumour)
    store(*peer, {entry(*peer).announcement});
}

void Directory::forget_old_departures(Instant now) {
  std::erase_if(departed_, [&](const auto& each) {
    if (now <= each.second.suspected_at + kDepartedKept) return false;
    keep_last_address(each.second.announcement);
    return true;
  });
  std::erase_if(long_silent_, [&](const LastSeen& each) { return find(each.id).has_value(); });
}

void Directory::keep_last_address(const Announcement& gone) {
  std::erase_if(long_silent_, [&](const LastSeen& each) { return each.id == gone.member.id; });
  if (gone.stage != Announcement::Stage::present || gone.addresses.empty()) return;
  const bool open = gone.member.reach == Reach::open;
  if (std::ranges::count(long_silent_, open, &LastSeen::open) == kMostLongSilent)
    long_silent_.erase(std::ranges::find(long_silent_, open, &LastSeen::open));
  long_silent_.push_back({gone.member.id, gone.addresses.front(), open});
}

std::optional<Peer> Directory::find(RunTag run) const { return look_up(by_run_, run); }

std::optional<Peer> Directory::find(const PeerId& id) const { return look_up(by_id_, id); }

const Directory::Entry* Directory::recall(RunTag run) const {
  if (const std::optional<Peer> peer = find(run)) return &entry(*peer);
  const auto found = departed_.find(run);
  return found == departed_.end() ? nullptr : &found->second;
}

std::optional<MeshEvent> Directory::poll_change() {
  if (changes_.empty()) return std::nullopt;
  const MeshEvent change = changes_.front();
  changes_.pop_front();
  if (change.kind == MeshEvent::Kind::gone || !event_waiting_[index(change.peer)]) events_.push_back(change);
  event_waiting_[index(change.peer)] = true;
  return change;
}

std::optional<MeshEvent> Directory::poll_event() {
  if (events_.empty()) return std::nullopt;
  const MeshEvent event = events_.front();
  events_.pop_front();
  event_waiting_[index(event.peer)] = false;
  if (event.kind == MeshEvent::Kind::gone) free_.push_back(event.peer);
  return event;
}

}  // namespace tidemesh
