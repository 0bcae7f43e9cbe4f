#pragma once

#include <map>

#include "mesh/allowance.h"
#include "wire/greeting.h"

namespace tidemesh::https {

// Says which datagrams may pass one tunnel's UDP port, so that it leads to members and to nothing else. An
// address is sent only a trickle of the meeting's greetings until it has answered with one (as in RFC 7675),
// and nothing is let in from one that has not been greeted. To the others, that looks like a cone NAT.
class Consent {
 public:
  explicit Consent(const Seed& meeting_secret) : seal_(meeting_secret) {}

  // `own` are the addresses of the node that keeps the port.
  bool lets_out(Instant now, const Address& to, ByteView datagram, std::span<const Address> own);
  bool lets_in(Instant now, const Address& from, ByteView datagram);

 private:
  struct Contact {
    Instant lasts_until;
    bool has_answered = false;
  };
  Contact* find(Instant now, const Address& address);

  GreetingSeal seal_;
  std::map<Address, Contact> contacts_;
  Allowance greetings_;
  Instant swept_at_ = kLongAgo;
};

}  // namespace tidemesh::https
