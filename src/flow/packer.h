#pragma once

#include <boost/container/static_vector.hpp>

#include "flow/window.h"

namespace tidemesh::flow {

// Where a flow begins: packs a gateway's symbol records end to end into bundles.
class Packer {
 public:
  using Closed = boost::container::static_vector<const Held*, 2>;

  // The record is no longer than a symbol's can be, its frame can be played until `due`, and it waits for
  // company until `leave_by` at most. Returns the bundles that it has filled.
  Closed add(ByteView record, Instant due, Instant leave_by);
  // When the open bundle should leave, full or not.
  Instant close_at() const { return close_at_; }
  // Null if the open bundle is empty.
  const Held* close() { return close(0); }

  const Window& window() const { return window_; }

 private:
  void append(ByteView bytes, Instant due);
  // Its last `cut_bytes` begin a record that the next one ends.
  const Held* close(size_t cut_bytes);

  Window window_;
  Held open_;                   // its body lacks the header
  size_t continued_bytes_ = 0;  // of that body, the end of the last bundle's record
  Instant close_at_ = kNever;
};

}  // namespace tidemesh::flow
