#include "recorder/silences.h"

#include <gtest/gtest.h>

namespace tidemesh::recorder {
namespace {

const SilentMember kAda{PeerId{{1}}, "Ada"};
const SilentMember kBo{PeerId{{2}}, "Bo"};

class WhoFallsSilent : public testing::Test {
 protected:
  WhoFallsSilent() { pass({}); }
  void pass(const std::vector<SilentMember>& silent) {
    for (int count = 0; count < 3; ++count)
      silences.note_status(
          now += 1s, {.out_of_touch = silent.size(), .links_lost = links_lost, .silent = silent}, present);
  }

  Instant now{};
  uint64_t links_lost = 0;
  std::map<PeerId, std::string> present{{kAda.id, "Ada"}, {kBo.id, "Bo"}};
  Silences silences;
};

TEST_F(WhoFallsSilent, AloneLeavesADoubtOnlyUntilItIsBack) {
  for (const SilentMember& each : {kAda, kBo, kAda}) {
    ++links_lost;
    pass({each});
    EXPECT_TRUE(silences.leave_doubt());
    EXPECT_EQ(silences.names_of_the_absent(), each.name);
    pass({});
    EXPECT_FALSE(silences.leave_doubt());
  }
}

TEST_F(WhoFallsSilent, IsNotBackForHavingBeenGivenUp) {
  pass({kAda});
  silences.note_status(now, {}, present);
  present.erase(kAda.id);
  pass({});
  EXPECT_TRUE(silences.leave_doubt());
  EXPECT_EQ(silences.names_of_the_absent(), "Ada");
}

TEST_F(WhoFallsSilent, WithOthersOrGuestsOrOnTheAirLeavesOneForGood) {
  using Some = std::vector<SilentMember>;
  for (const Some& some : {Some{kAda, kBo}, Some{{.id = kAda.id, .was_sending = true}},
                           Some{{.id = kAda.id, .has_guests = true}}}) {
    silences = {};
    pass(some);
    pass({});
    EXPECT_TRUE(silences.leave_doubt());
    EXPECT_EQ(silences.names_of_the_absent(), "");
  }
}

TEST_F(WhoFallsSilent, SoDoesOneWhomNoStatusNames) {
  ++links_lost;
  pass({});
  EXPECT_TRUE(silences.leave_doubt());
}

}  // namespace
}  // namespace tidemesh::recorder
