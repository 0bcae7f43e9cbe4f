#include "mesh/knocker.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Knocks for other members are not stopped by having been seen here, so replays of them are bounded by a
// budget.
constexpr double kUploadShareForPassing = 0.02;
constexpr double kPassedKnockBytes = 80;
constexpr Rate kLeastAssumedUpload = Rate::from_kbps(2000);
constexpr Duration kPassingBurst = 1s;

}  // namespace

void Knocker::knock_straight(const Announcement& target, const std::optional<Address>& own_address) {
  if (target.addresses.empty()) return;
  const Address& seen = target.addresses.front();
  // Its other IPv4 addresses are mapped ports, or lie on its own LAN and mean something else on any other.
  const bool same_lan = own_address && own_address->ip == seen.ip;
  for (const Address& address : target.addresses) {
    if (same_lan || address.ip == seen.ip || !address.is_v4() || !seen.is_v4())
      greeter_.knock(target.member.run, address);
  }
}

void Knocker::knock_by_anchor(const Member& target, size_t turn) {
  for (size_t i = 0; i < target.anchors.size(); ++i) {
    const RunTag anchor = target.anchors[(turn + i) % target.anchors.size()];
    if (const std::optional<Peer> helper = linked(anchor)) return knock_by(*helper, target.run);
    const Directory::Entry* entry = directory_.recall(anchor);
    if (!entry || entry->announcement.addresses.empty() ||
        entry->announcement.stage == Announcement::Stage::left)
      continue;
    const Reach reach = entry->announcement.member.reach;
    if (reach == Reach::open || reach == Reach::unknown)
      return greeter_.knock(target.run, entry->announcement.addresses.front());
  }
  knock_by_anyone(target.run);
}

void Knocker::knock_by(Peer helper, RunTag target) {
  if (const std::optional<Address> address = links_.address(helper)) greeter_.knock(target, *address);
}

void Knocker::knock_by_anyone(RunTag target) {
  const std::span<const Peer> up = links_.up();
  if (!up.empty()) knock_by(up[random_.below(up.size())], target);
}

std::optional<Peer> Knocker::linked(RunTag run) const {
  const std::optional<Peer> peer = directory_.find(run);
  return peer && links_.view(*peer).up ? peer : std::nullopt;
}

bool Knocker::may_pass(Instant now) {
  if (passes_spent_until_ > now) return false;
  const Rate budget = std::max(self_.member().strength, kLeastAssumedUpload) * kUploadShareForPassing;
  passes_spent_until_ =
      std::max(passes_spent_until_, now - kPassingBurst) + budget.time_for(kPassedKnockBytes);
  return true;
}

void Knocker::handle(Instant now, const Address& from, const Knock& knock) {
  if (knock.to == self_.run() || knock.to == kAnyRun) return greeter_.answer(now, knock, from, false);
  std::optional<Peer> next = linked(knock.to);
  if (const std::optional<Peer> target = directory_.find(knock.to)) {
    for (const RunTag anchor : directory_.member(*target).anchors) {
      if (!next && anchor != knock.from) next = linked(anchor);
    }
  }
  if (next && may_pass(now)) links_.send(*next, PassedKnock{knock, from});
}

void Knocker::handle(Instant now, const PassedKnock& passed) {
  if (!may_pass(now)) return;
  if (passed.knock.to == self_.run()) return greeter_.answer(now, passed.knock, passed.seen, true);
  if (const std::optional<Peer> target = linked(passed.knock.to)) links_.send(*target, passed);
}

}  // namespace tidemesh
