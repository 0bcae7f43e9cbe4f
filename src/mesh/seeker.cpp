#include "mesh/seeker.h"

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr size_t kDoorsAtOnce = 16;
constexpr ptrdiff_t kOpenAtOnce = 4;
constexpr size_t kMostMissed = 32;
constexpr Duration kDoorsWhileAlone = 100ms;
// Doors that start together may each gather a meeting of their own, so all are tried until their owners are
// known.
constexpr Duration kDoorsWhileYoung = 1s;
constexpr Duration kYouth = 10s;
// All members together knock at a dead door, or for a departed member, about this often.
constexpr Duration kSearchEvery = 250ms;
constexpr Duration kHelloGrace = 50ms;
// By then a newcomer has the directory, and an unknown door is really another meeting.
constexpr Duration kDirectoryFetched = 1s;

}  // namespace

Seeker::Seeker(const Invitation& invitation, RunTag own_run, const Directory& directory, const Links& links,
               const Gate& gate, Greeter& greeter, Handshakes& handshakes, uint64_t seed, Instant now)
    : own_run_(own_run),
      directory_(directory),
      links_(links),
      gate_(gate),
      greeter_(greeter),
      handshakes_(handshakes),
      random_(seed),
      has_names_(!invitation.names.empty()),
      started_at_(now),
      doors_at_(now),
      departed_at_(now) {
  for (const Address& address : invitation.doors) doors_.push_back({address});
}

void Seeker::set_named_doors(Instant now, const std::vector<Address>& addresses) {
  std::erase_if(doors_, [&](const Door& door) { return door.named && !contains(addresses, door.address); });
  for (const Address& address : addresses) {
    if (contains(doors_, address, &Door::address)) continue;
    doors_.push_back({.address = address, .named = true});
    doors_at_ = now;
  }
}

bool Seeker::is_founder() const {
  if (has_names_ && doors_.empty()) return false;
  return std::ranges::all_of(doors_, [&](const Door& door) { return door.run == own_run_; });
}

void Seeker::handle(Instant now, const Address& from, const Answer& answer) {
  const auto door = std::ranges::find(doors_, from, &Door::address);
  if (door != doors_.end()) door->run = answer.from;
  if (answer.from == own_run_) return;
  if (std::erase(missed_, from) > 0 && !directory_.find(answer.from)) return handshakes_.start(from, answer);
  if (now < hello_again_at_) return;
  const bool alone = links_.up().empty();
  const bool unknown = !directory_.find(answer.from) && now > started_at_ + kDirectoryFetched;
  const bool rescuer = links_.are_all_silent() && contains(tried_, answer.from);
  if (!unknown && !rescuer && !(alone && door != doors_.end())) return;
  hello_again_at_ = now + (now - answer.knocked_at) + kHelloGrace;
  handshakes_.start(from, answer);
}

void Seeker::knock_after(std::span<const Peer> missed) {
  for (const Peer peer : missed) {
    const std::optional<Address> address = links_.address(peer);
    if (!address) continue;
    greeter_.knock(kAnyRun, *address);
    if (missed_.size() == kMostMissed) missed_.erase(missed_.begin());
    missed_.push_back(*address);
  }
}

void Seeker::handle_timeout(Instant now) {
  if (now >= doors_at_) knock_at_doors(now);
  if (now < departed_at_) return;
  departed_at_ = now + kSearchEvery;
  knock_at_departed();
  knock_at_long_silent();
  if (links_.are_all_silent()) knock_at_open_members(now);
}

void Seeker::knock_at_doors(Instant now) {
  const bool alone = links_.up().empty();
  const bool young = now < started_at_ + kYouth;
  doors_at_ = now + (alone && young ? kDoorsWhileAlone : alone || !young ? kSearchEvery : kDoorsWhileYoung);
  if (!alone && !young && random_.below(directory_.members().size() + 1) != 0) return;
  for (size_t i = 0; i < std::min(doors_.size(), kDoorsAtOnce); ++i) {
    const Door& door = doors_[next_door_++ % doors_.size()];
    if (door.run != own_run_ && (alone || !directory_.find(door.run))) greeter_.knock(kAnyRun, door.address);
  }
}

// Those that it has or wants links to are being asked already.
void Seeker::knock_at_open_members(Instant now) {
  std::vector<Peer> open;
  std::ranges::copy_if(directory_.members(), std::back_inserter(open), [&](Peer peer) {
    return directory_.reach(peer) == Reach::open && !links_.view(peer).up && !links_.is_wanted(now, peer) &&
           !directory_.entry(peer).announcement.addresses.empty();
  });
  tried_.erase(tried_.begin(), tried_.end() - std::min(std::ssize(tried_), kOpenAtOnce));
  for (ptrdiff_t i = 0; i < kOpenAtOnce && !open.empty(); ++i) {
    std::swap(open[random_.below(open.size())], open.back());
    const Announcement& chosen = directory_.entry(open.back()).announcement;
    open.pop_back();
    greeter_.knock(chosen.member.run, chosen.addresses.front());
    tried_.push_back(chosen.member.run);
  }
}

// A knock shows this node's address. So those who are shut out are left to the members who would keep them.
bool Seeker::may_look_for(const PeerId& id) const {
  const auto is_before = [&](Peer peer) {
    return directory_.entry(peer).is_living() && directory_.member(peer).run < own_run_;
  };
  return gate_.admits(id) ||
         static_cast<size_t>(std::ranges::count_if(gate_.members(), is_before)) < kKeepers;
}

// In turn, so that two behind cones knock at each other while their holes are open.
void Seeker::knock_at_long_silent() {
  const std::vector<Directory::LastSeen>& silent = directory_.long_silent();
  if (silent.empty() || random_.below(directory_.members().size() + 1) != 0) return;
  const Directory::LastSeen& next = silent[next_silent_++ % silent.size()];
  if (may_look_for(next.id)) greeter_.knock(kAnyRun, next.address);
}

void Seeker::knock_at_departed() {
  const auto& departed = directory_.departed();
  if (random_.below(directory_.members().size() + 1) >= departed.size()) return;
  // Of a few drawn at random, an open one is the likeliest to hear.
  const Announcement* chosen = nullptr;
  for (int draw = 0; draw < 8 && !(chosen && chosen->member.reach == Reach::open); ++draw) {
    auto found = departed.lower_bound(RunTag{static_cast<uint32_t>(random_() >> 33)});
    const Announcement& candidate = (found == departed.end() ? departed.begin() : found)->second.announcement;
    if (candidate.stage == Announcement::Stage::present && !candidate.addresses.empty() &&
        !directory_.find(candidate.member.id) && may_look_for(candidate.member.id)) {
      chosen = &candidate;
    }
  }
  if (chosen) greeter_.knock(chosen->member.run, chosen->addresses.front());
}

}  // namespace tidemesh
