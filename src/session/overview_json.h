#pragma once

#include "client/messages.h"
#include "node/node.h"

namespace tidemesh {

// For the node's own user, or for one of its guests. docs/api.md gives the JSON of both.
Result<api::Overview> answer_overview(Instant now, Node& node, const PeerId& asker,
                                      const api::GetOverview& request);

}  // namespace tidemesh
