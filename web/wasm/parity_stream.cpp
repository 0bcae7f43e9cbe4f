// For web/src/field/channels.ts.

#include "coding/parity_stream.h"

#include "exports.h"

namespace tidemesh::parity_stream {

struct Ends {
  Sender sender;
  Receiver receiver;
};

TM_EXPORT(create_parity_stream) Ends* create_parity_stream() { return new Ends; }
TM_EXPORT(destroy_parity_stream) void destroy_parity_stream(const Ends* ends) { delete ends; }

// Gives the packet, and says whether parity is still owed.
TM_EXPORT(pack) bool pack(Ends* ends, bool with_parity) {
  wasm::output() = ends->sender.pack(wasm::input(), with_parity);
  return ends->sender.owes_parity();
}

// Gives each frame after its number and its length.
TM_EXPORT(unpack) void unpack(Ends* ends) {
  Writer out{wasm::output() = {}};
  for (const auto& [number, bytes] : ends->receiver.unpack(wasm::input())) {
    out.u32(number);
    out.varint(bytes.size());
    out.bytes(bytes);
  }
}

}  // namespace tidemesh::parity_stream
