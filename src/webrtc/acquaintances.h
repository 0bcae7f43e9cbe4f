#pragma once

#include <set>
#include <utility>

#include "base/address.h"

namespace tidemesh::webrtc {

// The latest IP addresses that have sent a check with the meeting's password. Only they are told, at any of
// their ports, where a bare request came from: a guest needs that for each link of its pod, and a browser
// cannot sign such a request. A stranger still gets no answer.
class Acquaintances {
 public:
  void add(const Address& address) {
    if (newer_.size() == kMost) older_ = std::exchange(newer_, {});
    newer_.insert(address.ip);
  }
  bool has(const Address& address) const {
    return newer_.contains(address.ip) || older_.contains(address.ip);
  }

 private:
  static constexpr size_t kMost = 8192;

  std::set<decltype(Address::ip)> newer_, older_;
};

}  // namespace tidemesh::webrtc
