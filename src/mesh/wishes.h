#pragma once

#include "mesh/links.h"

namespace tidemesh {

// Announcements that this node has heard of and lacks. Each is asked for from one peer at a time.
class Wishes {
 public:
  explicit Wishes(Links& links) : links_(links) {}

  void add(const Rumour& rumour, Peer holder, bool is_unlisted);
  void fulfil(RunTag run, Version version);
  // Asks for those not yet asked for, and again for those overdue.
  void ask(Instant now);
  // So many that they are worth going through only now and then.
  bool is_crowded() const { return wishes_.size() > kMaxMembers / 2; }
  bool empty() const { return wishes_.empty(); }

 private:
  struct Wish {
    Version version = 0;
    Peer holder{};
    Instant overdue_at = kLongAgo;
    int tries = 0;
    bool is_unlisted = false;
  };

  struct Holder {
    size_t wishes = 0;
    size_t asks = 0;
  };

  Links& links_;
  boost::container::flat_map<Peer, Holder> holders_;  // as of the last ask()
  std::map<RunTag, Wish> wishes_;
  Instant hurry_at_ = kLongAgo;
};

}  // namespace tidemesh
