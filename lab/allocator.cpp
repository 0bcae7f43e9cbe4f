// A simulation walks through hundreds of nodes' small objects in every window. With mimalloc, on huge pages,
// that takes about a seventh less time than with the C library's allocator: see journal/simulator.md.

#include <mimalloc.h>

namespace {

[[gnu::constructor]] void use_huge_pages() { mi_option_enable(mi_option_large_os_pages); }

}  // namespace
