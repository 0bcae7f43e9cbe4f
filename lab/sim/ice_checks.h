#pragma once

#include "guest/messages.h"

namespace tidemesh::lab {

// When a browser sends its connectivity checks, and where to.
class IceChecks {
 public:
  explicit IceChecks(const guest::Door& door) { restart(door); }

  std::optional<Address> poll(Instant now);
  Instant next_wake() const { return next_at_; }
  void handle_answer(Instant now, const Address& from);
  void restart(const guest::Door& door);
  // Nothing until one has been answered.
  const std::optional<Address>& path() const { return path_; }

 private:
  std::vector<Address> candidates_;
  std::optional<Address> path_;
  bool searching_ = true;
  size_t sent_ = 0;
  Instant next_at_ = kLongAgo;
};

}  // namespace tidemesh::lab
