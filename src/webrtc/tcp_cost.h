#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace tidemesh::webrtc {

// TCP's header with its options, and a packet's length, beyond UDP's header.
inline constexpr size_t kTcpExtraBytes = 26;
// What the system holds back would be late, and would then leave all at once, beside the pace.
inline constexpr size_t kMostUnsentTcpBytes = 1200;

// A packet counts against the cap as it is handed to TCP. This finds what one stream sends besides: its
// acknowledgements and its resends.
class TcpCost {
 public:
  void hand_over(size_t packet_bytes) { counted_ += packet_bytes + kUdpBytes + kTcpExtraBytes; }
  // `sent` is all that the stream has ever put on the line, with headers, and all that it still holds back.
  // What is found has left already, so it counts twice, which keeps room under the cap for the next.
  size_t take_uncounted(uint64_t sent) {
    return sent > counted_ ? 2 * (sent - std::exchange(counted_, sent)) : 0;
  }

 private:
  static constexpr size_t kUdpBytes = 28;

  uint64_t counted_ = 0;
};

}  // namespace tidemesh::webrtc
