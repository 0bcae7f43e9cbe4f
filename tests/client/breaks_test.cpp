#include "client/breaks.h"

#include <gmock/gmock.h>

namespace tidemesh {
namespace {

using Kind = Break::Kind;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class AConnector : public testing::Test {
 protected:
  // With no status, the node is paused.
  void run_for(Duration time, const std::optional<Status>& status) {
    for (const Instant end = now + time; now < end; now += 100ms) {
      is_asked |= breaks.take_turn(now);
      if (status && std::exchange(is_asked, false)) breaks.note_status(now, *status);
      while (const std::optional<Break> news = breaks.poll()) {
        if (news->is_over()) ended.emplace_back(news->kind, (news->to - news->from) / 1s);
      }
    }
  }

  const Status well{.joined = true, .members = 3, .links = 2, .links_lost = 4};
  Instant now{100s};
  Breaks breaks{now};
  bool is_asked = false;
  std::vector<std::pair<Kind, int>> ended;  // with their seconds
};

TEST_F(AConnector, FindsNoBreakInACallThatOthersComeToAndLeave) {
  run_for(500ms, Status{.links_lost = 4});
  run_for(1min, well);
  run_for(1min, Status{.members = 5, .links_lost = 4});
  run_for(1min, well);
  EXPECT_THAT(ended, IsEmpty());
}

TEST_F(AConnector, TellsItsOwnPauseFromItsNodes) {
  run_for(10s, well);
  run_for(3s, std::nullopt);
  EXPECT_TRUE(breaks.is_on(Kind::node_silent));
  run_for(10s, well);
  run_for(1s, std::nullopt);
  now += 20s;
  run_for(100ms, well);
  EXPECT_TRUE(breaks.has_backlog()) << "that answer is from before the pause";
  run_for(10s, well);
  EXPECT_FALSE(breaks.has_backlog());
  EXPECT_THAT(ended, ElementsAre(Pair(Kind::node_silent, 4), Pair(Kind::held_up, 20)));
}

TEST_F(AConnector, IsCutOffUntilALinkIsBackThoughItsNodeGivesTheOthersUp) {
  run_for(10s, well);
  run_for(20s, Status{.joined = true, .members = 3, .out_of_touch = 2, .links_lost = 6});
  run_for(100s, Status{.joined = true, .members = 1, .links_lost = 6});
  run_for(10s, Status{.joined = true, .members = 3, .links = 1, .links_lost = 6});
  EXPECT_THAT(ended, ElementsAre(Pair(Kind::cut_off, 123)));
}

}  // namespace
}  // namespace tidemesh
