// Like queues at every member, which pass for longer paths. See journal/bug-stale-idle-vote.md.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "chaos/trial.h"

namespace tidemesh::lab {
namespace {

Trial with_latecomers(std::string_view event) {
  return try_scenario(fmt::format(R"(
duration_s = 48
warmup_s = 10
network = {{ regions = ["a"], rtt_ms = [[10]], loss = 0.02, jitter_ms = 2 }}
group = [
  {{ name = "early", count = 2, up_kbps = 500000, down_kbps = 500000, access_ms = 2, buffer_ms = 500, clock_offset_ms = [-2000, 2000] }},
  {{ name = "late", count = 2, start_s = 33, up_kbps = 300000, down_kbps = 300000, access_ms = 2, clock_offset_ms = [-2000, 2000], stall_ms = 120, stall_every_s = 2 }},
]
camera = [{{ who = {{ group = "late", count = 1 }}, talking = 1 }}, {{ who = {{ group = "early", count = 1 }} }}]
event = [{{ at_s = 15, who = {{ group = "early" }}, {} }}]
)",
                                  event));
}

TEST(LongerPaths, ThatAreQueuesMakeNothingLateOnLinksThatOpenAfterwards) {
  for (const char* direction : {"down", "up"}) {
    const Trial trial = with_latecomers(fmt::format("do = 'bulk', direction = '{}'", direction));
    EXPECT_FALSE(trial.wrong_or_late) << direction;
    ASSERT_TRUE(trial.margin);
    EXPECT_FALSE(trial.could_be_late()) << direction << ": " << trial.margin->where;
  }
}

}  // namespace
}  // namespace tidemesh::lab
