#pragma once

#include "mesh/messages.h"

namespace tidemesh {

// Where a link's datagrams go. It follows the peer to a new address once a check sent there has been answered
// from there while the old one stayed silent. A stranger who races copies of real datagrams from elsewhere
// never achieves that, because the real ones still come.
class Path {
 public:
  explicit Path(const Address& address) : address_(address) {}

  const Address& address() const { return address_; }
  void heard_at_home(Instant now) { heard_at_home_ = now; }
  // The check to send to `candidate`, unless one went lately.
  std::optional<PathCheck> check(Instant now, const Address& candidate, Random& random);
  // The address last checked, while the reply is awaited and the old address is silent.
  std::optional<Address> unconfirmed(Instant now) const;
  void handle_reply(const Address& from, const PathReply& reply);

 private:
  Address address_;
  Instant heard_at_home_ = kLongAgo;
  PathCheck check_;
  Instant first_checked_at_ = kLongAgo;
  Instant checked_at_ = kLongAgo;
};

}  // namespace tidemesh
