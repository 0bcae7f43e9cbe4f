#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace tidemesh {

// A second process that does one small thing for this one while this one is paused. It ends with this one.
class StandIn {
 public:
  // It calls `act` after each `patience` with no sign of life. Call this before any thread is started.
  // Nothing where the system has no such process to give.
  static std::unique_ptr<StandIn> start(Duration patience, const std::function<void()>& act);
  virtual ~StandIn() = default;

  virtual void show_life() = 0;
};

}  // namespace tidemesh
