#pragma once

#include <optional>

#include "mesh/allowance.h"
#include "webrtc/sctp_chunk.h"

namespace tidemesh::field {

// All that a page has to send beside speech and pings. A browser would send a message at once and whole, so
// the page writes them into one stream, each after its channel and its length, and sends that piece by piece.
class Post {
 public:
  void add(ByteView piece);
  std::optional<webrtc::Message> poll(Instant now);

 private:
  Bytes unread_;
  Allowance allowance_;
  bool is_spoilt_ = false;  // no page sends such a stream, so the rest is not read
};

}  // namespace tidemesh::field
