#pragma once

#include <map>

#include "mesh/allowance.h"
#include "phone/libre.h"

namespace tidemesh::phone {

// Bounds what all who have not shown that they are the provider can cost. By itself the library answers
// every request, and keeps every connection until it has no descriptor left for a call's sound.
class Strangers {
 public:
  // On which the library listens.
  explicit Strangers(uint16_t port) : port_(port) {}

  bool may_answer(Instant now, const sip_msg& request);
  // The connection that it came by, if any, is the provider's.
  void trust(const sip_msg& request);
  // Call it often: the library tells of no new connection.
  void sweep(Instant now);

 private:
  struct Connection {
    sa from{};
    Instant since = kNever;  // unless it is trusted
  };

  void find_connections(Instant now);

  uint16_t port_;
  Allowance answers_;
  std::map<int, Connection> connections_;  // by descriptor
};

}  // namespace tidemesh::phone
