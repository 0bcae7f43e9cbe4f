#include "field/post.h"

namespace tidemesh::field {
namespace {

constexpr size_t kHeaderBytes = 5;
constexpr size_t kMostMessageBytes = 256 << 10;
// A piece is charged as one message, however many it holds. A page's come far more slowly than this.
constexpr Duration kMessageSpacing = 5ms;
constexpr Duration kLongestBurst = 1s;

}  // namespace

void Post::add(ByteView piece) {
  is_spoilt_ |= unread_.size() + piece.size() > kMostMessageBytes;
  if (!is_spoilt_) Writer{unread_}.bytes(piece);
}

std::optional<webrtc::Message> Post::poll(Instant now) {
  Reader in{unread_};
  const uint8_t channel = in.u8();
  const ByteView bytes = in.bytes(in.u32());
  if (!in.ok() || !allowance_.has(now)) return std::nullopt;
  allowance_.spend(now, kMessageSpacing, kLongestBurst);
  webrtc::Message message{channel, {bytes.begin(), bytes.end()}};
  unread_.erase(unread_.begin(), unread_.begin() + static_cast<ptrdiff_t>(kHeaderBytes + bytes.size()));
  return message;
}

}  // namespace tidemesh::field
