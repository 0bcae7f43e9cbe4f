#include "https/budget.h"

#include <algorithm>

#include "base/check.h"

namespace tidemesh::https {
namespace {

// For the opening of a WebSocket, its pongs, and goodbyes.
constexpr size_t kUnannouncedBytes = 1024;

// TLS adds up to 29 bytes to a record, which the other end may keep to 512.
size_t with_framing(size_t bytes) { return bytes + bytes / 16 + 64; }

}  // namespace

void Budget::announce_write(size_t bytes) {
  left_to_write_ = std::min(left_to_write_, kUnannouncedBytes) + with_framing(bytes);
}

size_t Budget::available_read_bytes() const {
  // One byte too many shows that the other end has more to say.
  return std::min(left_in_this_second_, std::max<size_t>(left_to_read_, 1));
}

void Budget::transfer_read_bytes(size_t bytes) {
  left_in_this_second_ -= std::min(left_in_this_second_, bytes);
  spend(left_to_read_, bytes);
}

void Budget::spend(size_t& left, size_t bytes) {
  TM_CHECK(socket_ != nullptr);
  is_exceeded_ |= bytes > left;
  left -= std::min(left, bytes);
  if (ErrorCode ignored; is_exceeded_) std::ignore = socket_->close(ignored);
}

}  // namespace tidemesh::https
