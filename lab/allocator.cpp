// A simulation walks through hundreds of nodes' small objects in every window. With mimalloc, on huge pages,
// that takes about a seventh less time than with the C library's allocator: see journal/simulator.md.
//
// mimalloc hands a freed block out again only after it has left the cache. So each thread keeps the blocks
// that it freed last, and uses them first, which saves another seventh.

#include <mimalloc.h>

#include <array>
#include <new>
#include <string_view>

namespace {

// Not for real processes: the first touch of a huge page can stall a core for milliseconds, and their record
// keeps growing. The C library passes a constructor the same arguments as main().
[[gnu::constructor]] void use_huge_pages(int count, char** words) {
  if (count < 2 || std::string_view{words[1]} != "run") mi_option_enable(mi_option_large_os_pages);
}

constexpr size_t kStepBytes = 16;
constexpr size_t kLargestKept = 2048;  // a datagram fits
constexpr size_t kMostKept = 31;       // of each size

struct FreedBlocks {
  size_t count;
  std::array<void*, kMostKept> blocks;
};
constinit thread_local std::array<FreedBlocks, kLargestKept / kStepBytes + 1> freed_by_size{};

size_t steps_in(size_t bytes) { return (bytes + kStepBytes - 1) / kStepBytes; }

}  // namespace

void* operator new(size_t bytes) {
  if (bytes > kLargestKept) return mi_new(bytes);
  FreedBlocks& freed = freed_by_size[steps_in(bytes)];
  return freed.count > 0 ? freed.blocks[--freed.count] : mi_new(steps_in(bytes) * kStepBytes);
}

// Its blocks may be kept too, so they must be of whole steps.
void* operator new(size_t bytes, const std::nothrow_t&) noexcept {
  return mi_new_nothrow(bytes > kLargestKept ? bytes : steps_in(bytes) * kStepBytes);
}

void operator delete(void* block) noexcept { mi_free(block); }

void operator delete(void* block, size_t bytes) noexcept {
  if (!block || bytes > kLargestKept) return mi_free(block);
  FreedBlocks& freed = freed_by_size[steps_in(bytes)];
  if (freed.count == kMostKept) return mi_free(block);
  freed.blocks[freed.count++] = block;
}
