#pragma once

#include <future>

#include "daemon/state_folder.h"
#include "node/node.h"

namespace tidemesh {

// Enough that some are still there after half the meeting has gone.
inline constexpr size_t kStoredDoors = 24;

// Fills what room `meeting` has left with doors from `earlier`, if that is the same meeting.
Invitation with_doors_of(Invitation meeting, const Invitation& earlier);

// Keeps the stored meeting's doors fresh: soon after joining, then ever more rarely. The disk is
// written on another thread, so a slow one never holds up a frame.
class MeetingKeeper {
 public:
  // Stores `meeting` before it returns. From then on it is the folder's only user.
  MeetingKeeper(StateFolder& folder, Invitation meeting);

  // Call about once a second. `own` are this node's addresses, which are no use to it as doors.
  void tend(Instant now, const Node& node, const std::vector<Address>& own);

 private:
  StateFolder& folder_;
  Invitation stored_;
  Instant next_save_ = kLongAgo;
  Duration gap_ = 500ms;
  std::future<void> saving_;
};

}  // namespace tidemesh
