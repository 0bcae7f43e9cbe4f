#include "mesh/knocker.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr uint8_t kMaxHops = 8;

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

void Knocker::handle(Instant now, const Address& from, const Knock& knock) {
  if (knock.to == self_.run() || knock.to == kAnyRun || knock.version != kWireVersion)
    return greeter_.answer(now, knock, from, false);
  handle(now, PassedKnock{knock, from});
}

void Knocker::handle(Instant now, const PassedKnock& passed) {
  // A knock for a stranger may be meant for an earlier run at this address, by one who can reach nobody else.
  const bool for_stranger = passed.hops == 0 && !directory_.find(passed.knock.to);
  if (passed.knock.to == self_.run() || for_stranger) {
    greeter_.answer(now, passed.knock, passed.seen, passed.hops > 0);
  } else if (const std::optional<Peer> next = next_hop(now, passed)) {
    links_.send(*next, PassedKnock{passed.knock, passed.seen, static_cast<uint8_t>(passed.hops + 1)});
  }
}

std::optional<Peer> Knocker::next_hop(Instant now, const PassedKnock& passed) {
  const std::optional<Peer> target = directory_.find(passed.knock.to);
  if (!target || links_.view(*target).up) return target;
  const std::vector<RunTag>& anchors = directory_.member(*target).anchors;
  if (passed.hops >= kMaxHops || std::ranges::count(anchors, self_.run()) > 0) return std::nullopt;
  bool has_open_anchor = false;
  for (const RunTag run : anchors) {
    const std::optional<Peer> anchor = directory_.find(run);
    if (anchor && links_.view(*anchor).up) return anchor;
    has_open_anchor |= anchor && directory_.member(*anchor).reach == Reach::open;
  }
  return has_open_anchor ? std::nullopt : wander_towards(now, anchors);
}

// Where nobody is open, a knock has to find its own way: to a member with one of the same anchors if there is
// a link to any, and else at random along the gossip links, of which many lead far.
std::optional<Peer> Knocker::wander_towards(Instant now, const std::vector<RunTag>& anchors) {
  std::vector<Peer> near_it;
  std::vector<Peer> partners;
  for (const Peer peer : links_.up()) {
    if (std::ranges::find_first_of(anchors, directory_.member(peer).anchors) != anchors.end())
      near_it.push_back(peer);
    if (links_.is_partner(now, peer)) partners.push_back(peer);
  }
  const std::vector<Peer>& choices = near_it.empty() ? partners : near_it;
  if (choices.empty()) return std::nullopt;
  return choices[random_.below(choices.size())];
}

}  // namespace tidemesh
