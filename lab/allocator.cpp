// A simulation walks through hundreds of nodes' small objects in every window. With mimalloc, on huge pages,
// that takes about a seventh less time than with the C library's allocator: see journal/simulator.md.

#include <mimalloc.h>

#include <string_view>

namespace {

// Not for real processes: the first touch of a huge page can stall a core for milliseconds, and their record
// keeps growing. The C library passes a constructor the same arguments as main().
[[gnu::constructor]] void use_huge_pages(int count, char** words) {
  if (count < 2 || std::string_view{words[1]} != "run") mi_option_enable(mi_option_large_os_pages);
}

}  // namespace
