#pragma once

#include "base/result.h"
#include "client/messages.h"

namespace tidemesh::api {

inline constexpr size_t kMaxRequestBytes = kMaxFrameBytes + 64;
inline constexpr size_t kMaxNoticeBytes = 4 << 20;  // room for a list of 10,000 members

// Each appends one message, with its length in front.
void encode(const Request& request, Bytes& out);
void encode(const Notice& notice, Bytes& out);
// The same bytes as for a Frame, without first copying the frame into a Notice.
void encode_frame(const PlayFrame& frame, Bytes& out);

// Each takes one message from a Splitter, and checks every range. A Publish points into `message`.
Result<Request> decode_request(ByteView message);
Result<Notice> decode_notice(ByteView message);

// Cuts a stream of bytes into messages.
class Splitter {
 public:
  explicit Splitter(size_t max_message_bytes) : max_message_bytes_(max_message_bytes) {}

  // Where to read up to `count` more bytes to, followed by how many came. Voids what next() gave.
  MutableBytes prepare(size_t count);
  void commit(size_t count) { end_ += count; }
  void append(ByteView bytes);

  // The next whole message, without its length.
  std::optional<ByteView> next();
  // A length was out of range, so nothing after it can be trusted.
  bool broken() const { return broken_; }

 private:
  size_t max_message_bytes_;
  Bytes buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  bool broken_ = false;
};

}  // namespace tidemesh::api
