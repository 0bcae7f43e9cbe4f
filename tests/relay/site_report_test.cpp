#include "relay/site_report.h"

#include <gtest/gtest.h>

#include "mesh/mesh.h"

namespace tidemesh {
namespace {

SiteReport full_report() {
  const Rate fast = Rate::from_kbps(1e8);
  SiteReport report{RunTag{7}, true, fast, fast, fast};
  report.line = {fast, fast, fast, 10s};
  for (uint32_t camera = 0; camera < 500; ++camera) {
    report.wanted.push_back(StreamId{camera});
    report.shed[StreamId{camera}] = 1;
  }
  return report;
}

TEST(SiteReport, FitsOneDatagramHoweverManyCamerasThereAre) {
  const Bytes payload = full_report().encode();
  EXPECT_LE(payload.size(), kMaxPayloadBytes);
  const SiteReport read = SiteReport::decode(payload).value();
  EXPECT_EQ(read.wanted.size(), kMaxReportedCameras);
  EXPECT_EQ(read.encode(), payload);
}

TEST(SiteReport, IsRefusedIfCutShort) {
  const Bytes payload = full_report().encode();
  for (size_t size = 1; size < 4 * kMaxReportedCameras; ++size)
    EXPECT_FALSE(SiteReport::decode({payload.data(), size}));
}

}  // namespace
}  // namespace tidemesh
