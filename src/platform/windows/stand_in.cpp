#include "platform/stand_in.h"

namespace tidemesh {

std::unique_ptr<StandIn> StandIn::start(Duration, const std::function<void()>&) { return nullptr; }

}  // namespace tidemesh
