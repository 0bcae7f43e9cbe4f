#include "daemon/meeting_keeper.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr Duration kLongestGap = 30s;

bool contains(const std::vector<Address>& addresses, const Address& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

}  // namespace

Invitation with_doors_of(Invitation meeting, const Invitation& earlier) {
  if (earlier.secret != meeting.secret) return meeting;
  for (const Address& door : earlier.doors) {
    if (meeting.doors.size() < kStoredDoors && !contains(meeting.doors, door)) meeting.doors.push_back(door);
  }
  return meeting;
}

MeetingKeeper::MeetingKeeper(StateFolder& folder, Invitation meeting)
    : folder_(folder), stored_(std::move(meeting)) {
  folder_.save_meeting(stored_);
}

void MeetingKeeper::tend(Instant now, const Node& node, const std::vector<Address>& own) {
  if (now < next_save_ || (saving_.valid() && saving_.wait_for(0s) != std::future_status::ready)) return;
  Invitation fresh = node.invitation(kStoredDoors);
  std::erase_if(fresh.doors, [&](const Address& door) { return contains(own, door); });
  if (fresh.doors.empty()) return;

  // Old doors stay while there is room: a node that is cut off knows few, and must not forget the rest.
  stored_ = with_doors_of(std::move(fresh), stored_);
  saving_ = std::async(std::launch::async, [this, meeting = stored_] { folder_.save_meeting(meeting); });
  next_save_ = now + gap_;
  gap_ = std::min(gap_ * 2, kLongestGap);
}

}  // namespace tidemesh
