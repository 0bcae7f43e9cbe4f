#pragma once

#include <deque>
#include <string>
#include <unordered_set>

#include "base/address.h"
#include "base/time.h"

namespace tidemesh::webrtc {

// Rations new connections, so that neither copied checks nor one busy address can take them all.
class Openings {
 public:
  // Whether a check with this user name may open one. If so, it is counted.
  bool take(Instant now, const Address& from, const std::string& username);

 private:
  struct Opening {
    Instant at;
    Address from;
    size_t name;  // a hash
  };

  std::deque<Opening> latest_;  // the newest first
  std::unordered_set<size_t> used_names_;
  std::deque<size_t> used_in_order_;
};

}  // namespace tidemesh::webrtc
