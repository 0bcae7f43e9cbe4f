#pragma once

#include <string>
#include <vector>

#include "judge/detail.h"
#include "judge/figures.h"

namespace tidemesh::lab {

struct Verdict {
  struct Window {
    Span span;
    Figures figures;
  };

  Figures figures;
  std::vector<Window> windows;  // one for each expectation
  std::vector<std::string> broken_promises;
  std::vector<std::string> missed_expectations;
  bool valid = true;           // the host kept up, so the timing counts
  bool wrong_or_late = false;  // promise 1 or 2 was broken or a node died, which no slow host excuses
  Detail detail;

  // 0: all held. 1: something did not. 3: the host was too slow to tell.
  int exit_code() const;
};

// Holds a record against docs/promises.md. The verdict is the same on any number of threads.
Verdict judge(const Record& record, unsigned threads);

}  // namespace tidemesh::lab
