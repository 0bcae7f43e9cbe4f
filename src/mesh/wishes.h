#pragma once

#include "mesh/links.h"

namespace tidemesh {

// Announcements that this node has heard of and lacks. Each is asked for from one peer at a time.
class Wishes {
 public:
  explicit Wishes(Links& links) : links_(links) {}

  void add(const Rumour& rumour, Peer holder);
  void fulfil(RunTag run, Version version);
  // Asks for those not yet asked for, and again for those overdue.
  void ask(Instant now);
  bool empty() const { return wishes_.empty(); }

 private:
  struct Wish {
    Version version = 0;
    Peer holder{};
    Instant overdue_at = kLongAgo;
    int tries = 0;
  };

  Links& links_;
  std::map<RunTag, Wish> wishes_;
};

}  // namespace tidemesh
