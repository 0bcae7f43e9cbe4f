#pragma once

#include "base/time.h"
#include "meeting/order_kinds.h"

namespace tidemesh::meeting {

// A chair's order, which takes the place of the deadline in the invitation.
struct Deadline : Lasting<78, Section::orders> {
  static constexpr int64_t kLeastMs = 20;
  static constexpr int64_t kMostMs = 2000;

  uint64_t ms = 0;

  Duration time() const { return 1ms * static_cast<int64_t>(ms); }
  bool in_range() const { return ms >= kLeastMs && ms <= kMostMs; }
  static void fields(auto& code, auto& m) { code(m.ms); }
};

}  // namespace tidemesh::meeting
