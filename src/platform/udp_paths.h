#pragma once

#include <vector>

#include "base/nat64.h"
#include "base/time.h"

namespace tidemesh {

// Which addresses a socket's datagrams bear on the wire.
//
// A peer's router lets in only answers from the address that the peer asked (RFC 1122, 4.1.3.5), and a system
// with several picks one by its routes alone. So where the two differ, the asked one is named. Everywhere
// else the system goes on choosing, which costs nothing and follows a laptop from one network to the next.
class UdpPaths {
 public:
  struct Path {
    Address to;
    std::optional<Address> from;
  };

  // Returns the sender as the node knows it. `asked` is given only by a socket that is bound to every
  // address.
  Address on_arrival(Instant at, const Address& from, const std::optional<Address>& asked);
  Path path_to(Instant now, const Address& peer);
  // Whether the path to there is known to be just that address.
  bool is_plain(const Address& peer);
  // The system has refused the source of the path to there: the machine no longer has it.
  void forget(const Address& to);

  // With one, public IPv4 addresses are reached through it, and the node sees no difference.
  void set_nat64(const std::optional<Nat64>& nat64) { nat64_ = nat64; }

 private:
  enum class Source : uint8_t { undecided, usual, asked };
  struct Peer {
    Address address;
    Address asked;
    Source source = Source::undecided;
    bool odd_turn = false;
    Instant heard_at = kLongAgo;
  };

  std::span<Peer> places_for(const Address& address);
  Peer* find(const Address& address);

  std::optional<Nat64> nat64_;
  std::vector<Peer> peers_;  // by a secret hash of the address; none until the first comes
  std::array<uint64_t, 3> key_{};
};

}  // namespace tidemesh
