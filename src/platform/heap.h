#pragma once

namespace tidemesh {

// From now on this thread allocates from memory that begins with huge pages, if the system has any. A node's
// data has left the processor's address cache by its next turn, and fewer pages mean fewer misses there.
void move_heap_to_huge_pages();

}  // namespace tidemesh
