#pragma once

#include <map>
#include <optional>

#include "base/bytes.h"

// A streaming code of rate 2/3, for a line that is too long to ask again and too thin for packets of parity.
// Each packet has a frame, and the sum of the last frame's first half and the second half of the one before.
// So a lost frame is whole again two packets later.
namespace tidemesh::parity_stream {

inline constexpr uint32_t kRepairSpan = 2;
inline constexpr size_t kMostFrameBytes = 700;

class Sender {
 public:
  // A frame may be empty. One that is too long is sent as that. Without parity, the packet repairs nothing.
  Bytes pack(ByteView frame, bool with_parity = true);
  // The latest frames cannot be repaired until more packets follow.
  bool owes_parity() const { return !last_.empty() || !before_last_.empty(); }

 private:
  uint32_t next_ = 0;
  Bytes last_;
  Bytes before_last_;
};

class Receiver {
 public:
  struct Frame {
    uint32_t number;
    Bytes bytes;
  };

  // The frames that are now due, in order. Those after a gap wait until it is filled, or cannot be.
  std::vector<Frame> unpack(ByteView packet);

 private:
  struct Packet {
    Bytes frame;
    Bytes parity;
  };

  std::optional<Bytes> repair_next() const;

  std::map<uint32_t, Packet> waiting_;
  uint32_t next_ = 0;
  std::optional<Bytes> last_ = Bytes{};  // the frame before next_, unless that is lost
};

}  // namespace tidemesh::parity_stream
