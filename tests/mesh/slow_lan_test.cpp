#include <gtest/gtest.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

TEST(APathInsideAnOffice, IsLeftWhileItIsTooSlowForAnyFrame) {
  Network network;
  for (int i = 0; i < 4; ++i) network.add({});
  const size_t first = network.add({.nat = Reach::cone});
  const size_t second = network.add({.nat = Reach::cone, .lan_of = first});
  const auto ends_on_site_with = [&](Duration delay) {
    network.lan_delay = delay;
    network.run_for(10s);
    return network.link(first, second).on_site + network.link(second, first).on_site;
  };
  EXPECT_EQ(ends_on_site_with(300us), 2);
  EXPECT_EQ(ends_on_site_with(60ms), 2);
  EXPECT_EQ(ends_on_site_with(170ms), 0);
  EXPECT_EQ(ends_on_site_with(300us), 2);
}

}  // namespace
}  // namespace tidemesh::test
