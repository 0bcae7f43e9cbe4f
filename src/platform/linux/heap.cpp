#include "platform/heap.h"

#ifdef TIDEMESH_MIMALLOC  // the sanitizers bring their own allocator

#include <mimalloc.h>
#include <sys/mman.h>

namespace tidemesh {
namespace {

// What a relay in the daily call uses.
constexpr size_t kHugeBytes = 8 << 20;
// Only addresses, until they are used. It is far more than all of a node's bounds add up to.
constexpr size_t kHeapBytes = size_t{16} << 30;

}  // namespace

void move_heap_to_huge_pages() {
  mi_arena_id_t arena;
  if (mi_reserve_os_memory_ex(kHeapBytes, /*commit=*/true, /*allow_large=*/false, /*exclusive=*/true,
                              &arena) != 0)
    return;
  size_t size;
  void* const start = mi_arena_area(arena, &size);
  // All at once, since the first touch of a huge page can take milliseconds, which a call would feel.
  madvise(start, kHugeBytes, MADV_HUGEPAGE);
  madvise(start, kHugeBytes, MADV_POPULATE_WRITE);
  // Giving back part of a huge page would break it up.
  mi_option_disable(mi_option_allow_decommit);
  mi_heap_set_default(mi_heap_new_in_arena(arena));
}

}  // namespace tidemesh

#else

void tidemesh::move_heap_to_huge_pages() {}

#endif
