#pragma once

#include "receive/assembly.h"

// The records in the bundles that a host sends to a guest, as docs/protocol.md lays them out.
namespace tidemesh {

// When a frame was sent, on the host's clock, and for how long from then it may be played.
struct Lifetime {
  Instant sent_at;
  Duration lasts{};
};

// A symbol as members send it. Its lifetime is all that differs from host to host.
struct DatedSymbol {
  Symbol symbol;
  Lifetime lifetime;
};

// Who signs a stream's frames.
struct Signer {
  StreamId stream{};
  PeerId id;
};

using GuestRecord = std::variant<DatedSymbol, Signer>;

// A complete frame's own symbols, which do for every guest. Both times are rounded down.
std::vector<Bytes> dated_records(const Assembly& frame, const Lifetime& lifetime);
Bytes signer_record(const Signer& signer);
// Nothing at the end of a bundle, or if it is malformed. The result points into the reader's bytes.
std::optional<GuestRecord> read_guest_record(Reader& in, Instant hosts_now);

}  // namespace tidemesh
