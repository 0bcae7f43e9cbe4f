#include "node/guests_rig.h"
#include "overview/overseer.h"

namespace tidemesh::test {
namespace {

TEST_F(Guests, WhoChairLeaveNoReportWithAHostWhoDoesNot) {
  Guest& deputy = add(1, true);
  order(Verb::appoint, deputy);
  overview::Overseer& host = nodes[1]->overseer();
  for (int second = 0; second < 10; ++second) {
    ASSERT_TRUE(host.picture_for(now, deputy.identity.id()));
    run_for(1s);
  }
  EXPECT_FALSE(host.timeline_to_report().samples.empty());
  EXPECT_TRUE(host.timeline().samples.empty());
}

}  // namespace
}  // namespace tidemesh::test
