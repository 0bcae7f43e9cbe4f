// A rival is only worth beating if it works.

#include "rivals/rivals.h"

#include <gtest/gtest.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// Everyone watching everything takes 17 Mbit/s, and the best link has `best_kbps`.
std::string call(int best_kbps, std::string_view events = "") {
  return fmt::format(R"(
    name = "rivals"
    duration_s = 16
    warmup_s = 11
    {}
    network = {{ regions = ["east", "west"], rtt_ms = [[4, 30], [30, 4]], loss = 0.02, jitter_ms = 2 }}
    group = [
      {{ name = "best", count = 1, up_kbps = {}, down_kbps = 100000, access_ms = 2, nat = "none" }},
      {{ name = "home", count = 14, up_kbps = 8000, down_kbps = 100000, access_ms = 5, nat = "cone", clock_offset_ms = [-900, 900] }},
    ]
    camera = [{{ who = {{ group = "home", count = 3 }}, max_kbps = 400, min_kbps = 400, fps = 30, trace = "mixed", talking = 1 }}]
  )",
                     events, best_kbps);
}

Figures play(const std::string& design_name, const std::string& toml) {
  const Scenario scenario = parse_scenario(toml).value();
  Record record{scenario, draw_cast(scenario).value()};
  const Design& design = kDesigns.at(design_name);
  if (design.prepare) design.prepare(record);
  simulate(record, {.threads = 1, .design = design.delivery});
  const Verdict verdict = judge(record, 1);
  EXPECT_FALSE(verdict.wrong_or_late);
  EXPECT_EQ(verdict.figures["cap_breaches"], 0);
  return verdict.figures;
}

TEST(Rivals, TheTextbookMeshCarriesASmallCallButWastesCombinations) {
  const Figures figures = play("textbook", call(10'000));
  EXPECT_GT(figures["on_time"], 0.98);
  EXPECT_GT(figures["useless_share"], 0.1);
}

TEST(Rivals, TheTextbookMeshFindsNewParentsAfterACrash) {
  const std::string crash =
      R"(event = [{ at_s = 7, do = "crash", who = { role = "relay", pick = "busiest", count = 2 } }])";
  EXPECT_GT(play("textbook", call(10'000, crash))["on_time"], 0.98);
}

TEST(Rivals, AServerWithRoomRepairsNearlyEveryLoss) {
  EXPECT_GT(play("sfu", call(100'000))["on_time"], 0.995);
}

TEST(Rivals, AServerWithoutRoomServesSomeViewersAndTurnsTheRestAway) {
  const Figures figures = play("sfu", call(12'000));
  EXPECT_GT(figures["served_pairs"], 0.1);
  EXPECT_LT(figures["on_time"], 0.7);
}

TEST(Rivals, ADataCentreNeedsNoStrongParticipant) {
  EXPECT_GT(play("sfu-datacentre", call(12'000))["on_time"], 0.995);
}

}  // namespace
}  // namespace tidemesh::lab
