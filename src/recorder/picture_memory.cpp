#include "recorder/picture_memory.h"

#include <atomic>

namespace tidemesh::recorder {
namespace {

// Ten pictures of 1920 by 1080.
constexpr int64_t kOwnBytes = 32 << 20;
std::atomic<int64_t> stock = 1 << 30;

}  // namespace

PictureMemory::~PictureMemory() { stock += from_stock_; }

bool PictureMemory::claim(int64_t bytes) {
  const int64_t more = bytes - kOwnBytes - from_stock_;
  if (more <= 0) return true;
  for (int64_t left = stock; left >= more;) {
    if (!stock.compare_exchange_weak(left, left - more)) continue;
    from_stock_ += more;
    return true;
  }
  return false;
}

}  // namespace tidemesh::recorder
