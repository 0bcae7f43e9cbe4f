// All that a browser, or a stranger, can send below the guests' messages: any packets to a node's port,
// before and after a good check, and any SCTP on an association that has frames in flight.

#include "target.h"
#include "webrtc/endpoint.h"
#include "webrtc/records.h"
#include "webrtc/stun.h"

namespace tidemesh::fuzz {
namespace {

using namespace webrtc;

const Seed kSecret{1};

Bytes good_check() { return write_check({"ours:theirs"}, Endpoint::password_of(kSecret)); }

void at_the_port(ByteView input) {
  static Endpoint endpoint{kSecret, 1};
  static Instant now{1000s};
  const Path path{Address::v4(1, 1)};
  endpoint.handle_packet(now, path, input);
  endpoint.handle_packet(now, path, good_check());
  for (Reader in{input}; !in.empty();) endpoint.handle_packet(now, path, read_piece(in));
  while (const auto packet = endpoint.poll_packet(now, [](const Path&) { return true; }))
    TM_CHECK(packet->bytes.size() <= kMaxDatagramBytes);
  endpoint.handle_timeout(now += 1min);
  TM_CHECK(endpoint.is_idle() && !endpoint.poll_event());
}

// Forged checks have taken every opening, and time stands still.
void in_the_lobby(ByteView input) {
  static Endpoint endpoint{kSecret, 1};
  static uint32_t visitors = 0;
  const Instant now{1000s};
  const auto drain = [&] {
    while (endpoint.poll_packet(now, [](const Path&) { return true; })) continue;
  };
  Path path;
  do {
    path = {Address::v4(++visitors << 8, 1)};
    endpoint.handle_packet(now, path,
                           write_check({std::to_string(visitors)}, Endpoint::password_of(kSecret)));
    drain();
  } while (endpoint.has_connection(path));
  endpoint.handle_packet(now, path, input);
  drain();
}

// As if its cookie had been right.
void in_a_handshake(ByteView input) {
  static const Certificate certificate{kSecret};
  for (const Dtls::Role role : {Dtls::Role::server, Dtls::Role::client}) {
    Dtls dtls{certificate, role};
    dtls.open(input);
    for (Reader in{input}; !in.empty();) dtls.open(read_piece(in));
  }
  RecordLayer after_it{{}, true};
  for (Reader in{input}; !in.empty();) {
    const Record record = read_record(in);
    Bytes body(record.body.begin(), record.body.end());
    TM_CHECK(!in.ok() || !after_it.open(record, body));
  }
}

// Returns the last packet that the host sent.
Bytes take_turn(Instant now, Sctp& host, size_t size) {
  host.send({0, Bytes(size, 1)});
  host.send({1, Bytes(size, 2), now + 150ms, size % 2 == 0});
  Bytes last;
  for (Bytes packet; !(packet = host.poll_packet(now)).empty(); last = packet)
    TM_CHECK(packet.size() <= kMaxPacketBytes);
  while (host.poll_message()) {
  }
  return last;
}

void on_an_association(ByteView input) {
  Sctp host{1};
  Instant now{1000s};
  for (Reader in{input}; !in.empty();) {
    const uint8_t step = in.u8();
    host.handle_packet(now += 1ms * step, read_piece(in));
    take_turn(now, host, step * 9u);
  }
}

}  // namespace

void run(ByteView input) {
  at_the_port(input);
  in_the_lobby(input);
  in_a_handshake(input);
  on_an_association(input);
}

std::vector<Bytes> seeds() {
  Bytes conversation;
  Writer out{conversation};
  Sctp host{1};
  Sctp guest{2};
  Instant now{1000s};
  guest.connect();
  for (uint8_t step = 10; step < 30; ++step) {
    guest.send({static_cast<uint16_t>(step % 2), Bytes(step), step % 2 ? now + 100ms : kNever});
    const Bytes packet = guest.poll_packet(now);
    if (step % 5 == 4 || packet.size() > UINT8_MAX) continue;
    out.u8(step);
    write_piece(out, packet);
    host.handle_packet(now += 1ms * step, packet);
    guest.handle_packet(now, host.poll_packet(now));
    guest.handle_packet(now, take_turn(now, host, step * 9u));
  }
  const Certificate certificate{Seed{2}};
  Bytes hello;
  Writer writer{hello};
  write_piece(writer, Dtls{certificate, Dtls::Role::client}.poll_handshake());
  Dtls asked{certificate, Dtls::Role::client};
  const Bytes first = asked.poll_handshake();
  asked.open(write_hello_verify_request(read_client_hello(first).value(), Mac{}));
  return {conversation, good_check(), hello, first, asked.poll_handshake()};
}

}  // namespace tidemesh::fuzz
