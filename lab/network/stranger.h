#pragma once

#include <vector>

#include "network/port.h"

namespace tidemesh::lab {

// Floods one peer, at its downlink. The stranger has no invitation, but taps the line and can forge
// addresses.
class Stranger {
 public:
  Stranger(uint64_t seed, PeerIndex victim, AddressPlan plan = {});

  // Zero stops the flood.
  void set_rate(Duration now, double datagrams_per_second);
  // Show it each real datagram on its way to the victim. It takes no notice unless it is flooding.
  void overhear(const Envelope& envelope, ByteView bytes);

  // When its next datagram is due; Duration::max() if it is not flooding.
  Duration next_due() const;
  // Makes that datagram in `out`, for Port::receive. `victim` is the victim's present outside address.
  Envelope forge(const Address& victim, Bytes& out);

 private:
  struct Overheard {
    Envelope envelope;
    Bytes bytes;
  };

  void fill_with_noise(Bytes& out);
  void maybe_damage(Bytes& copy);

  Random random_;
  PeerIndex victim_;
  Address address_;
  double per_second_ = 0;
  Duration since_{};
  uint64_t sent_ = 0;  // since then
  std::vector<Overheard> overheard_;
};

}  // namespace tidemesh::lab
