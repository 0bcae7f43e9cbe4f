#pragma once

#include "daemon/api/hub.h"

namespace tidemesh {

// Waits for the ballots, and then calls `give` with the close.
using GiveOrder = std::function<ActionReply(const meeting::Action&)>;
ActionReply close_vote(Hub& hub, const meeting::Action& close, GiveOrder give);

}  // namespace tidemesh
