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
      silences.note_status(now += 1s, {.out_of_touch = silent.size(), .silent = silent}, present);
  }

  Instant now{};
  std::map<PeerId, std::string> present{{kAda.id, "Ada"}, {kBo.id, "Bo"}};
  Silences silences;
};

TEST_F(WhoFallsSilent, IsNamedUntilItIsBack) {
  for (const SilentMember& each : {kAda, kBo, kAda}) {
    pass({each});
    EXPECT_EQ(silences.names_of_the_absent(), each.name);
    pass({});
    EXPECT_EQ(silences.names_of_the_absent(), "");
  }
}

TEST_F(WhoFallsSilent, IsNotBackForHavingBeenGivenUp) {
  pass({kAda});
  silences.note_status(now, {}, present);
  present.erase(kAda.id);
  pass({});
  EXPECT_EQ(silences.names_of_the_absent(), "Ada");
}

}  // namespace
}  // namespace tidemesh::recorder
