#pragma once

#include "base/datagram.h"
#include "wire/noise.h"
#include "wire/renewed_aead.h"
#include "wire/replay_window.h"

namespace tidemesh {

// The first two bytes of a sealed datagram: the receiver's own name for the session.
// Values below kFirstSlot mark the datagrams of a handshake instead.
enum class Slot : uint16_t {};
inline constexpr uint16_t kFirstSlot = 4;

// The keys and counters that one handshake gave. A sealed datagram is
//   slot (2) | 27 bits of the counter, five flags (4) | body | padding | timing or stamp | tag (16),
// of which the two before the tag are there only if flagged. Padding is zeros, and then its own length (2).
class Session {
 public:
  static constexpr size_t kHeaderBytes = 6;
  static constexpr size_t kOverheadBytes = kHeaderBytes + Aead::kTagBytes;
  static constexpr size_t kTimingBytes = 12;
  static constexpr size_t kStampBytes = 2;
  static constexpr size_t kLeastPaddingBytes = 2;

  struct Contents {
    bool for_mesh = false;  // the body is for the mesh itself, not for the layers above
    ByteView body;
    ByteView timing;              // empty, kStampBytes or kTimingBytes
    bool padded = false;          // to kWideDatagramBytes
    bool padded_arrived = false;  // at the sender, since its last timing
  };

  enum class Order : uint8_t { newest, overtaken, repeated };
  struct Opened {
    Contents contents;
    Order order;  // a repeat is authentic, but must not be acted on
  };

  Session(const LinkKeys& keys, Slot remote_slot);

  // The contents must fit in a datagram.
  void seal(const Contents& contents, Datagram& out);
  // Works in place. Nothing if the datagram is not authentic.
  std::optional<Opened> open(MutableBytes datagram);

  // Hints: see base/prefetch.h.
  void expect_to_seal() const { sending_.prefetch(); }
  void expect_to_open() const { receiving_.prefetch(); }

  const ReplayWindow& received() const { return received_; }

 private:
  RenewedAead sending_;
  RenewedAead receiving_;
  Slot remote_slot_;
  uint64_t next_counter_ = 0;
  ReplayWindow received_;
};

// What a sealed datagram costs on the link beyond its body, for estimates of load.
inline constexpr size_t kPacketOverheadBytes = kIpv4UdpBytes + Session::kOverheadBytes;

}  // namespace tidemesh
