#pragma once

#include "base/rate.h"

namespace tidemesh::https {

// The part of a node's upload that is not for members. All that is sent by it counts against the node's cap.
class Upload {
 public:
  virtual ~Upload() = default;

  virtual Rate room() const = 0;
  // Every packet needs a turn, and must then be counted with all its headers.
  virtual bool has_turn(Instant now) const = 0;
  virtual void count_sent(Instant now, size_t bytes) = 0;
};

}  // namespace tidemesh::https
