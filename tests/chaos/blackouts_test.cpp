// Small, ordinary meetings in which a first choice of upstream fails, and must not be kept.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "chaos/trial.h"

namespace tidemesh::lab {
namespace {

using testing::IsEmpty;

TEST(Blackouts, ASlowDirectPathIsGoneRoundWhereTheSourceServesAll) {
  const Trial trial = try_scenario(R"(
duration_s = 25
warmup_s = 8
network = { regions = ["a", "b", "c"], rtt_ms = [[4, 340, 26], [340, 4, 26], [26, 26, 26]], loss = 0.005 }
group = [
  { name = "source", count = 1, regions = { a = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
  { name = "viewer", count = 2, regions = { b = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
  { name = "other", count = 5, regions = { c = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
]
camera = [{ who = { group = "source" }, talking = 1 }]
)");
  EXPECT_THAT(trial.broken_promises, IsEmpty());
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

TEST(Blackouts, AlsoByAViewerWhoIsFarFromEverybody) {
  const Trial trial = try_scenario(R"(
duration_s = 25
warmup_s = 12
network = { regions = ["a", "b", "c"], rtt_ms = [[4, 340, 26], [340, 4, 80], [26, 80, 26]], loss = 0.005 }
group = [
  { name = "source", count = 1, regions = { a = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
  { name = "viewer", count = 1, regions = { b = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
  { name = "other", count = 5, regions = { c = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
]
camera = [{ who = { group = "source" }, talking = 1 }]
)");
  EXPECT_THAT(trial.broken_promises, IsEmpty());
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

// The source's nearest neighbours have as slow a path to the viewer as it has.
TEST(Blackouts, AlsoByItsOnlyViewer) {
  const Trial trial = try_scenario(R"(
duration_s = 25
warmup_s = 12
network = { regions = ["a", "b", "c"], rtt_ms = [[4, 340, 26], [340, 4, 26], [26, 26, 26]], loss = 0.005 }
group = [
  { name = "source", count = 1, regions = { a = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
  { name = "beside", count = 2, regions = { a = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1, watch = 0 },
  { name = "viewer", count = 1, regions = { b = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
  { name = "other", count = 3, regions = { c = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1, watch = 0 },
]
camera = [{ who = { group = "source" } }]
)");
  EXPECT_THAT(trial.broken_promises, IsEmpty());
  EXPECT_EQ(trial.figures["served_pairs"], 1);
}

// Only the idle members in c are near both the source and the viewers.
Trial behind_a_slow_path(int rtt_ms, int watched_beside, int viewers, std::string_view events = "") {
  return try_scenario(fmt::format(R"(
duration_s = 25
warmup_s = 12
network = {{ regions = ["a", "b", "c"], rtt_ms = [[4, {0}, 26], [{0}, 4, 26], [26, 26, 26]], loss = 0.005 }}
group = [
  {{ name = "source", count = 1, regions = {{ a = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1 }},
  {{ name = "beside", count = 2, regions = {{ a = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1, watch = {1} }},
  {{ name = "viewer", count = {2}, regions = {{ b = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1 }},
  {{ name = "other", count = 3, regions = {{ c = 1 }}, up_kbps = 20000, down_kbps = 100000, access_ms = 1, watch = 0 }},
]
camera = [{{ who = {{ group = "source" }} }}]
{3}
)",
                                  rtt_ms, watched_beside, viewers, events));
}

TEST(Blackouts, AlsoByTwoViewersWhosePathsAreBothSlow) {
  for (const int rtt_ms : {280, 340})
    EXPECT_THAT(behind_a_slow_path(rtt_ms, 0, 2).broken_promises, IsEmpty()) << rtt_ms;
}

TEST(Blackouts, AlsoWhereTheOtherViewersAreNoNearerThanTheSource) {
  EXPECT_THAT(behind_a_slow_path(340, 1, 1).broken_promises, IsEmpty());
}

TEST(Blackouts, AGoBetweenThatDiesIsSoonReplaced) {
  const Trial trial = behind_a_slow_path(
      500, 0, 1,
      R"(event = [{ at_s = 16, do = "crash", who = { group = "other", role = "relay", pick = "busiest", count = 1 } }])");
  EXPECT_THAT(trial.broken_promises, IsEmpty());
  EXPECT_LT(trial.figures["freeze_ms"], 2000);
}

// Its own camera and speech fill the thin line, and the bucket hides short probes.
TEST(Blackouts, ACameraThatADipHadStarvedIsSoonWholeAgain) {
  const Trial trial = try_scenario(R"(
duration_s = 47
warmup_s = 37
network = { regions = ["a"], rtt_ms = [[26]] }
group = [
  { name = "viewer", count = 7, up_kbps = 20000, down_kbps = 100000, access_ms = 1 },
  { name = "source", count = 1, up_kbps = 20000, down_kbps = 100000, access_ms = 1, nat = "cone", buffer_ms = 100, burst_kb = 4 },
]
camera = [{ who = { group = "source" }, talking = 1 }]
event = [{ at_s = 15, do = "set", who = { group = "source" }, up_kbps = 200, for_s = 12, told = false }]
)");
  EXPECT_THAT(trial.broken_promises, IsEmpty());
  EXPECT_GT(trial.figures["rate_kbps"], 380);
}

TEST(Blackouts, AWalledCameraLeavesAnAnchorThatHasLoweredItsCap) {
  const Trial trial = try_scenario(R"(
duration_s = 45
warmup_s = 25
network = { regions = ["a", "b"], rtt_ms = [[6, 26], [26, 26]], loss = 0.005 }
group = [
  { name = "other", count = 8, regions = { b = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1, nat = "none" },
  { name = "near", count = 1, regions = { a = 1 }, up_kbps = 20000, down_kbps = 100000, access_ms = 1, nat = "none" },
  { name = "source", count = 1, regions = { a = 1 }, up_kbps = 3000, down_kbps = 100000, access_ms = 1, nat = "symmetric" },
]
camera = [{ who = { group = "source" }, talking = 1 }]
event = [{ at_s = 12, do = "set", who = { group = "near" }, up_kbps = 1000 }]
)");
  EXPECT_THAT(trial.broken_promises, IsEmpty());
  EXPECT_GT(trial.figures["rate_kbps"], 380);
}

}  // namespace
}  // namespace tidemesh::lab
