#pragma once

#include <string>

#include "base/status.h"

namespace tidemesh {

// In Prometheus's text format, version 0.0.4. It names no member.
std::string render_metrics(const Status& status);
// The same for the JSON of the local API's `overview`. A region with no place goes by its number in the list.
std::string render_overview_metrics(const std::string& overview);

}  // namespace tidemesh
