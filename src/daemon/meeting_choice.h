#pragma once

#include "daemon/options.h"
#include "daemon/store/state_folder.h"
#include "meeting/config.h"

namespace tidemesh {

struct ChosenMeeting {
  Invitation invitation;
  meeting::Config config;
  bool is_new = false;  // this node is founding it
};

// The meeting that the flags ask for, with all that the folder remembers of it. Changes nothing.
Result<ChosenMeeting> choose_meeting(const NodeOptions& options, StateFolder& folder);

// In milliseconds since 1970.
uint64_t wall_clock();

}  // namespace tidemesh
