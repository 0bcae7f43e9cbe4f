#include "daemon/known_lines.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

TEST(KnownLines, EachNetworkKeepsItsOwnFigure) {
  KnownLines lines{""};
  EXPECT_TRUE(lines.note("home", Rate::from_kbps(20'000)));
  EXPECT_TRUE(lines.note("hotel", Rate::from_kbps(900)));
  EXPECT_FALSE(lines.note("home", Rate::from_kbps(20'500))) << "not worth a write";

  const KnownLines again{lines.to_text()};
  EXPECT_EQ(again.uplink("home"), Rate::from_kbps(20'000));
  EXPECT_EQ(again.uplink("hotel"), Rate::from_kbps(900));
  EXPECT_FALSE(again.uplink("office"));
}

TEST(KnownLines, DamagedRowsAreLeftOut) {
  const KnownLines lines{"a nan\nb -5\nc 1e300\nd\n\ne 1 2\nf 5000\n"};
  EXPECT_EQ(lines.to_text(), "f 5000\n");
}

}  // namespace
}  // namespace tidemesh
