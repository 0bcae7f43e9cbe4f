// For web/src/guest/web_socket.ts: the node's own SCTP, as the page's end of a WebSocket. Times are in
// milliseconds.

#include <cmath>

#include "exports.h"
#include "webrtc/sctp.h"

namespace tidemesh::webrtc {

TM_EXPORT(create_channels) Sctp* create_channels(uint32_t random) {
  auto* sctp = new Sctp{random};
  sctp->connect();
  return sctp;
}

TM_EXPORT(destroy_channels) void destroy_channels(Sctp* sctp) { delete sctp; }

TM_EXPORT(send_message) void send_message(Sctp* sctp, uint16_t channel, double expires) {
  const ByteView bytes = wasm::input();
  sctp->send(
      {channel, {bytes.begin(), bytes.end()}, std::isfinite(expires) ? Instant{from_ms(expires)} : kNever});
}

// Takes a message of the WebSocket. Gives those that it completes, each after its channel and its length,
// and says whether the channels are open.
TM_EXPORT(take_packets) bool take_packets(Sctp* sctp, double now) {
  for (Reader in{wasm::input()}; !in.empty();) sctp->handle_packet(Instant{from_ms(now)}, in.bytes(in.u16()));
  if (!sctp->is_open()) sctp->connect();
  wasm::output().clear();
  Writer out{wasm::output()};
  while (const std::optional<Message> message = sctp->poll_message()) {
    out.u16(message->channel);
    out.u32(static_cast<uint32_t>(message->bytes.size()));
    out.bytes(message->bytes);
  }
  return sctp->is_open();
}

// Gives a message for the WebSocket, which stops with the packet that reaches that size.
TM_EXPORT(give_packets) void give_packets(Sctp* sctp, double now, size_t size) {
  wasm::output().clear();
  for (Writer out{wasm::output()}; out.size() < size;) {
    const Bytes packet = sctp->poll_packet(Instant{from_ms(now)});
    if (packet.empty()) return;
    out.u16(static_cast<uint16_t>(packet.size()));
    out.bytes(packet);
  }
}

}  // namespace tidemesh::webrtc
