#include <fmt/core.h>
#include <gmock/gmock.h>

#include "chaos/trial.h"

namespace tidemesh::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::Optional;

// The three doors are open, and the others are behind NATs.
Trial meeting_with(std::string_view events, std::string_view more_groups = "") {
  return try_scenario(fmt::format(R"(
duration_s = 26
warmup_s = 8
event = [{}]
group = [{{ name = "cable", count = 8, up_kbps = 20000, down_kbps = 100000, access_ms = 6, nat = "cone" }}{}]
camera = [{{ who = {{ role = "invite", count = 1 }} }}, {{ who = {{ group = "cable", count = 3 }} }}]
network = {{ regions = ["a"], rtt_ms = [[4]], loss = 0.01, jitter_ms = 2 }}
)",
                                  events, more_groups));
}

constexpr std::string_view kDoorsMove = R"({ at_s = 10, do = "move", who = { role = "invite" } })";

TEST(Explanation, NobodyCanFindTheOnlyOpenPeersIfTheyAllMoveAtOnce) {
  const Trial trial = meeting_with(kDoorsMove);
  EXPECT_THAT(trial.broken_promises, Not(IsEmpty()));
  EXPECT_THAT(trial.explanation, Optional(HasSubstr("from 10.0")));
}

TEST(Explanation, ThoseWhoComeAfterEveryDoorHasDiedCannotJoin) {
  const Trial trial = meeting_with(R"({ at_s = 1.5, do = "crash", who = { role = "invite" } })");
  EXPECT_THAT(trial.explanation, Optional(HasSubstr("no address")));
}

TEST(Explanation, AnInvitationIsOfNoUseIfAllWhomItsGiverKnowsAreBehindNats) {
  const Trial trial = meeting_with(R"({ at_s = 6, do = "crash", who = { role = "invite" } })", R"(,
    { name = "late", count = 4, up_kbps = 20000, down_kbps = 100000, access_ms = 6, start_s = 8 })");
  EXPECT_THAT(trial.explanation, Optional(HasSubstr("no address")));
}

TEST(Explanation, OneOpenPeerThatStaysIsEnoughForThoseWhoMove) {
  const Trial trial = meeting_with(
      kDoorsMove, R"(, { name = "open", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 6 })");
  EXPECT_THAT(trial.broken_promises, IsEmpty());
  EXPECT_EQ(trial.explanation, std::nullopt);
}

TEST(Explanation, AnotherCauseInTheSameRunLeavesItUnexplained) {
  const Trial trial = meeting_with(fmt::format(R"({},
    {{ at_s = 9, do = "flood", who = {{ group = "cable" }}, pps = 4000 }},
    {{ at_s = 1, do = "set", who = {{ group = "cable" }}, down_kbps = 5000 }})",
                                               kDoorsMove));
  EXPECT_THAT(trial.broken_promises, Not(IsEmpty()));
  EXPECT_EQ(trial.explanation, std::nullopt);
}

}  // namespace
}  // namespace tidemesh::lab
