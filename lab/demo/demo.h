#pragma once

#include <functional>

#include "demo/stage.h"

namespace tidemesh::lab {

struct Showing {
  Duration length{};
  int height_px = 360;  // of the speakers' video
  bool json = false;    // say where everything is in one line of JSON, for a program
  int niceness = 0;     // of the speakers: what the program was started with
  std::function<bool()> interrupted;
};

// Holds the meeting, and prints the way into it and, at its end, how it went.
Result<> run_demo(const DemoOptions& options, const Showing& showing);

}  // namespace tidemesh::lab
