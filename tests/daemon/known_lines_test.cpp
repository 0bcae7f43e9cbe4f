#include "daemon/store/known_lines.h"

#include <gtest/gtest.h>

#include "base/status.h"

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

TEST(KnownLines, ALowFigureIsForgottenOnceAHigherCapIsBelieved) {
  KnownLines lines{"home 300\n"};
  const auto note = [&](std::optional<Rate> cap) {
    Status status;
    status.cap = cap;
    return lines.note("home", uplink_to_remember(status, lines.uplink("home")));
  };
  EXPECT_FALSE(note(std::nullopt));
  EXPECT_FALSE(note(Rate::from_kbps(200)));
  EXPECT_TRUE(note(Rate::from_kbps(10'000)));
  EXPECT_EQ(lines.to_text(), "");
  EXPECT_FALSE(note(Rate::from_kbps(10'000))) << "not worth a write";
}

TEST(KnownLines, DamagedRowsAreLeftOut) {
  const KnownLines lines{"a nan\nb -5\nc 1e300\nd\n\ne 1 2\nf 5000\n"};
  EXPECT_EQ(lines.to_text(), "f 5000\n");
}

}  // namespace
}  // namespace tidemesh
