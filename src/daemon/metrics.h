#pragma once

#include <string>

#include "base/status.h"

namespace tidemesh {

// In Prometheus's text format, version 0.0.4. It names no member.
std::string render_metrics(const Status& status);

}  // namespace tidemesh
