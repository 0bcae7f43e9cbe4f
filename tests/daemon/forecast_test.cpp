// What "Will it work?" says while the meeting changes.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "node/gathering.h"
#include "session/overview_json.h"

namespace tidemesh::test {
namespace {

TEST(Forecasts, GiveNoYesForACallThatOnlyADeadMembersWordMakesFit) {
  for (size_t victim = 1; victim < 6; ++victim) {
    Gathering call{6};
    call.run_for(8s);
    const auto forecast = [&] {
      const std::string asked = R"({"expect":{"people":6,"guests":0,"cameras":1}})";
      return nlohmann::json::parse(
          answer_overview(call.now, call[0], call[0].id(), {asked}).value().json)["forecast"];
    };
    const nlohmann::json before = forecast();
    ASSERT_EQ(before["verdict"], "yes");
    call.machines[victim].side = 1;
    nlohmann::json now;
    for (int step = 0; step < 80; ++step, call.run_for(250ms)) {
      now = forecast();
      ASSERT_TRUE(now["upload_kbps"]["has"] <= before["upload_kbps"]["has"] || now["verdict"] != "yes")
          << victim;
    }
    EXPECT_EQ(now["verdict"], "yes");
  }
}

}  // namespace
}  // namespace tidemesh::test
