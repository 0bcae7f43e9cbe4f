#pragma once

#include "route/context.h"

namespace tidemesh {

// Brings the load of the viewers' processors to each camera's source, which slows down if most of them are
// short. A few who are late slow nobody's camera: they offer less upload, and others relay in their place.
// Call ten times a second.
void review_processor_loads(RouteContext& context);

}  // namespace tidemesh
