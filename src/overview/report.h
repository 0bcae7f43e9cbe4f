#pragma once

#include "overview/timeline.h"

namespace tidemesh::overview {

// One HTML file, which runs no script and fetches nothing. Its times are this machine's local ones.
// Fails if there has been no call.
Result<std::string> render_report(const Timeline& call);

}  // namespace tidemesh::overview
