#pragma once

#include "meeting/meeting.h"

namespace tidemesh::fuzz {

// A mesh and a meeting, which send all that they have to one other such.
struct Host {
  Host(const Seed& identity, const Invitation& invitation, meeting::Config config, Instant now)
      : address(Address::v4(0xc6120000u + identity[0], 7400)),
        mesh({identity, identity, invitation, "name", {address}}, counters, now),
        meeting(identity, invitation, std::move(config), mesh, counters, now) {}

  void take_turn(Instant now, Host& other) {
    mesh.handle_timeout(now);
    while (const std::optional<MeshEvent> event = mesh.poll_event()) meeting.handle(now, *event);
    meeting.handle_timeout(now);
    for (Datagram out; mesh.poll_transmit(now, out);) {
      other.mesh.handle_datagram(now, now, address, MutableBytes{out.bytes}.first(out.size));
      other.meeting.handle_letters(now);
    }
  }

  Address address;
  Counters counters;
  Mesh mesh;
  meeting::Meeting meeting;
};

}  // namespace tidemesh::fuzz
