#include "mesh/doors.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kBackDoors = 4;

}  // namespace

std::vector<Address> choose_doors(size_t count, const Directory& directory, const Links& links,
                                  const Reachability& reachability, const std::vector<Address>& given) {
  std::vector<Address> doors;
  const auto add = [&](const Address& door) {
    if (doors.size() < count && std::ranges::count(doors, door) == 0) doors.push_back(door);
  };
  const auto add_members = [&](std::span<const Peer> peers, Reach reach) {
    for (const Peer peer : peers) {
      const Directory::Entry& entry = directory.entry(peer);
      const Announcement& announcement = entry.announcement;
      if (announcement.member.reach == reach && !entry.rumour().suspected && !links.is_outsider(peer) &&
          !announcement.addresses.empty()) {
        add(announcement.addresses.front());
      }
    }
  };

  for (const Reach reach : {Reach::open, Reach::unknown}) {
    const bool suits =
        reachability.reach() == reach || (reach == Reach::unknown && reachability.may_be_forwarded());
    if (suits && reachability.address().seen_at()) add(*reachability.address().seen_at());
    add_members(links.up(), reach);
  }
  // Those with no link come second: they may have died a moment ago.
  for (const Reach reach : {Reach::open, Reach::unknown}) add_members(directory.members(), reach);
  std::ranges::for_each(given, add);
  if (!doors.empty()) return doors;

  // A founder may not know yet where it is seen, nor have heard from those who have just come.
  if (reachability.address().seen_at()) add(*reachability.address().seen_at());
  for (const Peer peer : links.up()) {
    if (doors.size() + 1 < count && !links.is_outsider(peer) && directory.reach(peer) == Reach::unknown)
      add(*links.address(peer));
  }
  std::ranges::for_each(reachability.address().local(), add);
  return doors;
}

std::vector<Address> choose_back_doors(const Directory& directory, const Links& links) {
  std::vector<Address> doors;
  for (const Peer peer : links.up()) {
    if (doors.size() < kBackDoors && directory.reach(peer) == Reach::cone && !links.is_outsider(peer))
      doors.push_back(*links.address(peer));
  }
  return doors;
}

}  // namespace tidemesh
