#include <gtest/gtest.h>

#include "mesh/messages.h"
#include "mesh/network.h"

namespace tidemesh::test {
namespace {

bool is_read(const std::string& name) {
  const Bytes bytes = encode(Announcement{.member = {.run = RunTag{1}, .name = name}});
  Reader in{bytes};
  return decode(in).has_value();
}

TEST(Names, OneThatATerminalWouldObeyIsRefused) {
  for (const char* name : {"x\x1b]0;title\x07", "two\nlines", "\x7f", "\xc2\x9b", "\x9b", "\xc0\x9b",
                           "\xe2\x80\xae", "cut\xe2\x82"})
    EXPECT_FALSE(is_read(name)) << testing::PrintToString(name);
  for (const char* name : {"", "Zoë O'Neill", "محمد", "李雷", "👩‍🚒"})
    EXPECT_TRUE(is_read(name)) << name;
}

TEST(Names, AUsersOwnLosesItsControlCharacters) {
  Network network;
  gather(network, 3, 1, 100ms);
  network[1].mesh->set_name(network.clock(1), "Zoë\x1b[2J");
  network.run_for(3s);
  EXPECT_EQ(network[0].mesh->member(network.peer(0, 1).value()).name, "Zoë?[2J");
}

}  // namespace
}  // namespace tidemesh::test
