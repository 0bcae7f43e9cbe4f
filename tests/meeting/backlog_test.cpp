#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// Of 800 kB, on a line of 2 Mbit/s.
struct ABacklog : Room {
  Rate pace_of_holder() {
    gather(ada, bo);
    for (uint64_t number = 0; number < 1000; ++number) {
      const Post post{RunTag{1}, number, 0, "Di", std::string(700, 'x')};
      EXPECT_TRUE(give(ada.run->meeting, signed_by(di, today() - 60'000 + number, post)));
    }
    pass(6s);
    const uint64_t before = ada.run->counters.meeting_bytes_sent;
    pass(2s);
    return Rate::from_kbps(static_cast<double>(ada.run->counters.meeting_bytes_sent - before) * 8 / 2000);
  }
};

TEST_F(ABacklog, TakesLittleOfAnUplinkThatCarriesMedia) { EXPECT_NEAR(pace_of_holder().kbps(), 80, 10); }

TEST_F(ABacklog, AndTwoFifthsOfOneThatDoesNot) {
  ada.sends_media = false;
  EXPECT_NEAR(pace_of_holder().kbps(), 800, 50);
}

// Cy has gone, and the second of its three batches has reached nobody.
struct AMissingBatch : Room {
  void SetUp() override {
    gather(ada, bo);
    for (const uint64_t number : {1, 3}) ASSERT_TRUE(give(ada.run->meeting, batch(number)));
  }
  Entry batch(uint64_t number) const {
    return signed_by(cy, kToday + number, GuestVisits{RunTag{7}, number, 0, {}, {{number, kToday}}});
  }
  std::vector<PeerId> missed_at(const Laptop& at) const {
    return at.run->meeting.view(now).attendance_missed;
  }
};

TEST_F(AMissingBatch, IsWaitedForAndThenToldOfUntilItComes) {
  EXPECT_FALSE(ada.run->meeting.view(now).attendance_complete);
  EXPECT_THAT(missed_at(ada), testing::IsEmpty());
  gather(di);
  pass(10s);
  for (const Laptop* at : {&ada, &bo, &di}) EXPECT_EQ(missed_at(*at), std::vector{cy.id}) << at->name;
  ASSERT_TRUE(give(bo.run->meeting, batch(2)));
  pass(20s);
  for (const Laptop* at : {&ada, &bo, &di}) {
    EXPECT_THAT(missed_at(*at), testing::IsEmpty()) << at->name;
    EXPECT_TRUE(at->run->meeting.view(now).attendance_complete) << at->name;
  }
}

TEST_F(AMissingBatch, AlsoByANodeThatIsAloneWithItsDisk) {
  stop_all();
  gather(ada);
  EXPECT_EQ(missed_at(ada), std::vector{cy.id});
}

TEST_F(AMissingBatch, ButNotOnceItsHostIsRemoved) {
  order(ada, Verb::remove, cy);
  pass(10s);
  EXPECT_THAT(missed_at(ada), testing::IsEmpty());
  EXPECT_TRUE(ada.run->meeting.view(now).attendance_complete);
}

}  // namespace
}  // namespace tidemesh::meeting
