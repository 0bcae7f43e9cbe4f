// A node whose log has lost an order, and knows that it has lost something.

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

class ADamagedRemoval : public Room {
 protected:
  void SetUp() override {
    gather(ada, bo, mal);
    order(ada, Verb::remove, mal);
    const Signature signature = ada.log().find({kTopic<Certificate>, mal.id})->signature;
    pass(2s);
    stop_all();
    const auto saved = std::ranges::search(ada.disk, signature);
    ASSERT_FALSE(saved.empty());
    saved.front() ^= 1;
  }
  bool would_serve_mal() const {
    return ada.run->meeting.serves_guests() && ada.run->meeting.standing(mal.id) == Standing::admitted;
  }
};

TEST_F(ADamagedRemoval, HoldsOnceAMemberHasCome) {
  gather(bo, ada);
  EXPECT_FALSE(would_serve_mal());
}

TEST_F(ADamagedRemoval, HoldsWhileItsNodeIsAlone) {
  gather(ada);
  ASSERT_TRUE(ada.run->meeting.history().has_loss());
  EXPECT_FALSE(would_serve_mal());
}

TEST_F(ADamagedRemoval, KeepsGuestsWaitingOnlyUntilAMemberComes) {
  gather(ada);
  ASSERT_FALSE(ada.run->meeting.serves_guests());
  gather(bo);
  EXPECT_TRUE(ada.run->meeting.serves_guests());
}

TEST_F(ADamagedRemoval, KeepsGuestsWaitingOnlyUntilTheOrganiserCarriesOn) {
  gather(ada);
  ASSERT_FALSE(ada.run->meeting.serves_guests());
  disks_work = true;
  ASSERT_TRUE(ada.run->meeting.carry_on(now));
  pass(3s);
  EXPECT_TRUE(ada.run->meeting.serves_guests());
}

}  // namespace
}  // namespace tidemesh::meeting
