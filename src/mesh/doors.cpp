#include "mesh/doors.h"

#include <algorithm>

namespace tidemesh {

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
    if (reachability.reach() == reach && reachability.address().seen_at())
      add(*reachability.address().seen_at());
    add_members(links.up(), reach);
  }
  // Those with no link come second: they may have died a moment ago.
  for (const Reach reach : {Reach::open, Reach::unknown}) add_members(directory.members(), reach);
  std::ranges::for_each(given, add);
  // A founder has been seen by nobody yet, and can offer only what its host has told it.
  if (doors.empty()) std::ranges::for_each(reachability.address().local(), add);
  return doors;
}

}  // namespace tidemesh
