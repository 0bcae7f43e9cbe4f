#pragma once

#include <cstring>

#include "network/port.h"

// A parcel is an envelope with its datagram, as it passes between the lab's threads and between its hosts.
// A batch is parcels laid end to end.
namespace tidemesh::lab {

struct ParcelHeader {
  Duration due;
  uint32_t from_ip;
  uint32_t to_ip;
  uint16_t from_port;
  uint16_t to_port;
  uint16_t receiver;
  uint16_t size;
};

// With a parcel's header and the trunk's, this fits a 1,500-byte MTU.
inline constexpr size_t kMaxCarriedBytes = 1444;

inline void append_parcel(const Envelope& envelope, ByteView datagram, Bytes& batch) {
  const ParcelHeader header{envelope.due,
                            envelope.from.v4_ip(),
                            envelope.to.v4_ip(),
                            envelope.from.port,
                            envelope.to.port,
                            static_cast<uint16_t>(envelope.receiver),
                            static_cast<uint16_t>(datagram.size())};
  Writer out{batch};
  out.bytes({reinterpret_cast<const uint8_t*>(&header), sizeof header});
  out.bytes(datagram);
}

// Calls `visit(envelope, datagram)` for each whole parcel.
template <typename Visit>
void for_each_parcel(ByteView batch, Visit&& visit) {
  for (Reader in{batch}; !in.empty();) {
    ParcelHeader header{};
    in.fill({reinterpret_cast<uint8_t*>(&header), sizeof header});
    const ByteView datagram = in.bytes(header.size);
    if (!in.ok()) return;
    visit(Envelope{header.due, header.receiver, Address::v4(header.from_ip, header.from_port),
                   Address::v4(header.to_ip, header.to_port)},
          datagram);
  }
}

}  // namespace tidemesh::lab
