#include "director/performer.h"

#include <gtest/gtest.h>

namespace tidemesh::lab {
namespace {

struct Made {
  size_t largest = 0;
  double bytes = 0;
};

Made made_under_a_limit(uint32_t limit, bool obeys) {
  Camera camera;
  camera.rates = {Rate::from_kbps(1200), Rate::from_kbps(1200)};
  camera.fps = 30;
  camera.trace = find_traces("handheld-vp8", {}, camera.fps).value().front();
  camera.limits_frame_size = obeys;
  Performer performer{camera, 1};
  performer.start(0s);
  performer.limit_frame_size(limit);
  Made made;
  while (performer.next_at() < 59s) {
    const size_t bytes = performer.capture().value().data.size();
    made = {std::max(made.largest, bytes), made.bytes + static_cast<double>(bytes)};
  }
  return made;
}

TEST(APerformer, ThatObeysAFrameSizeLimitKeepsItsRateAndAnyOtherKeepsItsTrace) {
  const Made obeying = made_under_a_limit(15'000, true);
  const Made other = made_under_a_limit(15'000, false);
  EXPECT_EQ(obeying.largest, 15'000U);
  EXPECT_GT(other.largest, 40'000U);
  EXPECT_NEAR(obeying.bytes / other.bytes, 1, 0.002);
}

}  // namespace
}  // namespace tidemesh::lab
