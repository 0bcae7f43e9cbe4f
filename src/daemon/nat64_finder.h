#pragma once

#include <future>

#include "base/nat64.h"
#include "base/time.h"

namespace tidemesh {

// Follows the machine onto and off networks that have only IPv6, as many mobile ones do.
class Nat64Finder {
 public:
  // A socket that is bound to IPv4 or to loopback has no use for one.
  explicit Nat64Finder(const Address& bound)
      : due_at_(bound.is_v4() || bound.is_loopback() ? kNever : kLongAgo) {}

  // True if found() has changed. It never waits. A lookup that fails leaves the last one.
  bool poll(Instant now);
  const std::optional<Nat64>& found() const { return found_; }

 private:
  Instant due_at_;
  Instant asked_at_ = kLongAgo;
  std::future<std::optional<Nat64>> coming_;
  std::optional<Nat64> found_;
};

}  // namespace tidemesh
