#pragma once

#include "base/time.h"

namespace tidemesh {

// How a node keeps up, as it tells its neighbours.
struct HealthReport {
  Duration lag{};    // the queue that nearly all my links have lately had
  float strain = 0;  // how much work I shed for my machine: see Strain
  float tail = 0;    // the share of the time for which I am held up: see Waits
};

}  // namespace tidemesh
