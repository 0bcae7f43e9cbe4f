#include "relay/site_report.h"

#include <gtest/gtest.h>

#include "mesh/mesh.h"

namespace tidemesh {
namespace {

SiteReport full_report(Track size = Track::video) {
  const Rate fast = Rate::from_kbps(1e8);
  SiteReport report{RunTag{7}, true, fast, fast, fast};
  report.line = {fast, fast, fast, 10s};
  for (uint32_t camera = 1; camera <= 500; ++camera) {
    report.wanted.push_back(stream_of(RunTag{camera}, size));
    report.shed[report.wanted.back()] = 1;
  }
  return report;
}

TEST(SiteReport, FitsOneDatagramHoweverManyCamerasThereAre) {
  const Bytes payload = full_report().encode();
  EXPECT_LE(payload.size(), kMaxPayloadBytes);
  const SiteReport read = SiteReport::decode(payload).value();
  EXPECT_EQ(read.wanted.size(), kMaxReportedCameras);
  EXPECT_EQ(read.encode(), payload);

  const Bytes of_thumbnails = full_report(Track::thumbnail).encode();
  EXPECT_LE(of_thumbnails.size(), kMaxPayloadBytes);
  EXPECT_EQ(SiteReport::decode(of_thumbnails).value().encode(), of_thumbnails);
}

TEST(SiteReport, IsRefusedIfCutShort) {
  const Bytes payload = full_report().encode();
  for (size_t size = 1; size < 4 * kMaxReportedCameras; ++size)
    EXPECT_FALSE(SiteReport::decode({payload.data(), size}));
}

TEST(SiteReport, CannotShedSpeech) {
  EXPECT_TRUE(SiteReport::decode(full_report(Track::speech).encode()).value().shed.empty());
}

}  // namespace
}  // namespace tidemesh
