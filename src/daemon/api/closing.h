#pragma once

#include "daemon/api/hub.h"

namespace tidemesh {

// Waits for the ballots, and then has the hub close the vote.
ActionReply close_vote(Hub& hub, ApiSession& session, const meeting::Action& close);

}  // namespace tidemesh
