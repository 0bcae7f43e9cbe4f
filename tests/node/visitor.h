#pragma once

#include "guest/guests.h"
#include "node/node.h"

namespace tidemesh::test {

// Does what the guests' page does, with no WebRTC between it and its host.
struct Visitor {
  Visitor(const Seed& meeting_secret, uint8_t number)
      : secret(meeting_secret), identity(Seed{number, 77}), id(number), connection{number} {}

  // Its host must have no other notice waiting.
  guest::Arrive greet(Instant now, Node& node) {
    host = &node;
    node.guests().connect(id += 256, connection);
    guest::Hello hello = guest::hello_for(secret, connection);
    hello.extension = extension;
    send(now, hello);
    const auto greeting = std::get<guest::Greeting>(node.guests().poll_notice().value().notice);
    doors = greeting.doors;
    pass = {identity.id(), greeting.run, greeting.host_run, pass.since + 1, "Visitor"};
    pass.signature = identity.sign(pass.signed_part(node.meeting().log().key(), greeting.host));
    return {pass, identity.sign(guest::proof_of_arrival(connection, pass.run))};
  }

  guest::Publish frame(Instant sent_at, Track track, FrameNumber number, Bytes data) const {
    FrameSeal seal{secret, identity.id(), stream_of(pass.run, track)};
    return {track, number, seal.seal(identity, number, {{.key = true}, sent_at, 40ms, std::move(data)})};
  }

  guest::Submit entry(Instant now, meeting::Body body) const {
    return {meeting::Entry::sign(identity, host->meeting().log().key(), host->meeting().next_stamp(now),
                                 std::move(body))};
  }

  void send(Instant now, const guest::Request& request) const {
    host->guests().handle(now, id, guest::decode_request(guest::encode(request)).value());
  }

  Seed secret;
  Identity identity;
  guest::GuestId id;
  Key connection;
  Node* host = nullptr;
  Duration extension{};
  meeting::Pass pass;
  std::vector<guest::Door> doors;  // in its last greeting
};

}  // namespace tidemesh::test
