#pragma once

#include <cstddef>

namespace tidemesh {

// A node comes back to any one link or stream so seldom that it has left the cache, and most of a node's own
// time is spent waiting for memory. Lines that are asked for together come together: see journal/cpu.md.
inline void prefetch(const void* start, size_t bytes) {
  constexpr size_t kCacheLine = 64;
  const char* const first = static_cast<const char*>(start);
  for (size_t at = 0; at < bytes; at += kCacheLine) __builtin_prefetch(first + at);
  if (bytes > 0) __builtin_prefetch(first + bytes - 1);
  asm volatile("");  // or GCC finds that a caller which does nothing else has no effect, and drops it
}

template <typename T>
void prefetch(const T& object) {
  prefetch(&object, sizeof object);
}

}  // namespace tidemesh
