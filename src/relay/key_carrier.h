#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "mesh/peer.h"

namespace tidemesh {

inline constexpr uint8_t kFirstKeyRecord = 0x48;
inline constexpr uint8_t kKindsOfKeyRecord = 7;

constexpr bool is_key_record(uint8_t first) {
  return first >= kFirstKeyRecord && first < kFirstKeyRecord + kKindsOfKeyRecord;
}

// All that a delivery knows of media keys. It checks, codes and repairs frames without being able to read
// them.
class KeyCarrier {
 public:
  virtual ~KeyCarrier() = default;
  // False if it is malformed.
  virtual bool handle_record(Instant now, Peer from, Reader& in) = 0;
  // No frame is taken before its feed, so a key that shares the feed's datagram costs a newcomer no time.
  virtual void precede_feed(Instant now, Peer to, StreamId stream, Duration may_wait) = 0;
};

}  // namespace tidemesh
