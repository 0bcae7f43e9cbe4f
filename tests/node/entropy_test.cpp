#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>

#include "node/node.h"

namespace tidemesh {
namespace {

// Whoever later read it from memory could make all the keys that have been thrown away.
TEST(Node, DoesNotKeepTheSeedOfItsKeys) {
  Seed identity;
  Seed entropy;
  identity.fill(0x5a);
  entropy.fill(0xa5);
  const Node node{{.identity = identity, .entropy = entropy}, Instant{1s}};
  uint8_t* parts = nullptr;
  static_assert(sizeof node == sizeof parts);
  std::memcpy(&parts, static_cast<const void*>(&node), sizeof parts);
  const ByteView memory{parts, malloc_usable_size(parts)};
  ASSERT_FALSE(std::ranges::search(memory, identity).empty());
  EXPECT_TRUE(std::ranges::search(memory, entropy).empty());
}

}  // namespace
}  // namespace tidemesh
