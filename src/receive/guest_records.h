#pragma once

#include "receive/assembly.h"

// The records in the bundles that a host sends to a guest, as docs/protocol.md lays them out.
namespace tidemesh {

// When a frame was sent, on the host's clock, and for how long from then it may be played.
struct Lifetime {
  Instant sent_at;
  Duration lasts{};
};

// A symbol as members send it, but of the narrow cut. Its lifetime is all that differs from host to host.
struct DatedSymbol {
  Symbol symbol;
  Lifetime lifetime;
};

// Who signs a stream's frames.
struct Signer {
  StreamId stream{};
  PeerId id;
};

inline constexpr size_t kMostCopiesOfAnOrder = 11;

// To a guest who relays for its pod: pass this dated symbol on over these links. See receive/pod/words.h.
struct RelayOrder {
  struct Copy {
    uint16_t link;
    uint16_t number;
    uint32_t tag;
  };
  boost::container::static_vector<Copy, kMostCopiesOfAnOrder> copies;
  bool keeps = false;  // the relay watches that stream too
  Bytes record;
};

using GuestRecord = std::variant<DatedSymbol, Signer, RelayOrder>;

// A complete frame's records, which do for every guest. Both times are rounded down.
class DatedFrame {
 public:
  struct Sealed {
    FrameHeader header;
    ByteView bytes;
  };
  DatedFrame(const Sealed& frame, const Lifetime& lifetime);

  const Layout& layout() const { return frame_.layout(); }
  // The frame's own symbols.
  std::vector<SharedBytes> records() const;
  // Places beyond the generation's size are spares. Any that many different ones give it back.
  SharedBytes record(size_t generation, size_t place);

 private:
  Assembly frame_;
  Lifetime lifetime_;
  std::vector<std::vector<SharedBytes>> records_;  // by generation and place
};

// `order.record` is not read.
Bytes order_record(const RelayOrder& order, ByteView dated_symbol);
Bytes signer_record(const Signer& signer);
// Nothing at the end of a bundle, or if it is malformed. The result points into the reader's bytes.
std::optional<GuestRecord> read_guest_record(Reader& in, Instant hosts_now);

}  // namespace tidemesh
