#pragma once

#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "wire/keys.h"

namespace tidemesh::webrtc {

// The addresses whose checks were good, but came when there was no opening left. Whoever has the link can
// send any number from forged ones, and nothing tells those from a guest's. But only a guest can return a
// cookie.
class Lobby {
 public:
  struct Visitor {
    Address from;
    size_t name = 0;  // a hash of its user name
    Instant checked_at = kLongAgo;
    bool challenged = false;  // it has been sent its cookie
  };

  Lobby();

  void enter(Instant now, const Address& from, size_t name);
  // Null unless it has sent a check lately.
  Visitor* find(Instant now, const Address& from);
  void leave(const Address& from);

  Mac cookie_for(const Address& from) const;

 private:
  size_t place_of(const Address& from) const;

  Key key_;
  std::vector<Visitor> places_;  // by a secret hash of the address; none until the first comes
};

}  // namespace tidemesh::webrtc
