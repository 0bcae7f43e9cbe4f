#pragma once

#include <deque>
#include <unordered_set>

#include "base/address.h"
#include "base/time.h"

namespace tidemesh::webrtc {

// Rations new connections, so that neither copied checks nor one busy address can take them all.
class Openings {
 public:
  // Those who have shown that they receive at their address have a ration that forged ones cannot touch.
  enum class Sender : uint8_t { unknown, reached };
  // Whether a check with this hash of a user name may open one. If so, it is counted.
  bool take(Instant now, const Address& from, size_t name, Sender sender);

 private:
  struct Opening {
    Instant at;
    Address from;
    size_t name;
    Sender sender;
  };

  std::deque<Opening> latest_;  // the newest first
  std::unordered_set<size_t> used_names_;
  std::deque<size_t> used_in_order_;
};

}  // namespace tidemesh::webrtc
