#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "platform/descriptor.h"
#include "platform/overflow_watch.h"

namespace tidemesh::media {

// A UDP socket on 127.0.0.1 that never blocks. RTP is not encrypted, so it stays on this machine.
class LoopbackSocket {
 public:
  static constexpr int kReceiveBufferBytes = 2 << 20;  // the largest key frame comes as one burst of packets

  static Result<LoopbackSocket> listening_on(uint16_t port);
  static Result<LoopbackSocket> sending_to(uint16_t port);

  int fd() const { return fd_.get(); }
  // Inside `buffer`; nothing if none is waiting.
  std::optional<ByteView> receive(MutableBytes buffer);
  // In words for the user, if datagrams have been lost before they were read.
  std::optional<std::string> poll_overflow(Instant now) { return overflows_.poll(now, fd()); }
  // False if nobody listens, which on loopback is known at once.
  bool send(ByteView datagram);

 private:
  LoopbackSocket();

  Fd fd_;
  OverflowWatch overflows_{kReceiveBufferBytes};
};

}  // namespace tidemesh::media
