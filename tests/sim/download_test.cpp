#include <gtest/gtest.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// The camera that is behind one is a known bug, which must not hide what becomes of the others.
TEST(DownloadsThatCameFirst, CostTheOtherCamerasNothing) {
  Scenario scenario = load_scenario(TIDEMESH_SOURCE_DIR "/scenarios/lines/download-first.toml").value();
  scenario.duration = 40s;
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  const Verdict verdict = judge(record, 1);
  Tally frames;
  for (const Camera& camera : record.cast.cameras) {
    if (!record.cast.peers[camera.peer].name.starts_with("busy"))
      frames += verdict.detail.by_source[camera.peer].eligible.frames;
  }
  EXPECT_GE(frames.share(), 0.998);
  for (const std::string& breach : verdict.broken_promises)
    EXPECT_TRUE(breach.find("busy-camera-0's") != breach.npos || breach.ends_with(" more")) << breach;
}

}  // namespace
}  // namespace tidemesh::lab
