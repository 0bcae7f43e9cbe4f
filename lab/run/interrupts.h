#pragma once

#include <csignal>

#include "base/result.h"

namespace tidemesh::lab {

// Holds back the signals that end a run, in this thread and those that it starts, for as long as it lives.
// One that came meanwhile then takes its course.
class Interrupts {
 public:
  Interrupts();
  ~Interrupts();

  // An error if one is waiting, unless it is to be ignored, as under nohup.
  static Result<> check();

 private:
  sigset_t before_;
};

}  // namespace tidemesh::lab
