#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using OrderReceipts = Room;

TEST_F(OrderReceipts, OneMembersWordIsNotEnoughWhileAnotherIsWithinReach) {
  gather(ada, bo, mal);
  order(ada, {.verb = Verb::title, .text = "Ours"});
  OrderCustody& custody = ada.run->meeting.order_custody();
  OrderCustody::Wait wait = custody.begin_wait(now);
  // Nobody's disk has it yet.
  for (int again = 0; again < 3; ++again, pass(200ms))
    mal.run->mesh.post(*mal.run->mesh.find(ada.id), encode(Receipts{wait.orders}));
  EXPECT_FALSE(custody.check(wait));
  bo.run->meeting.confirm_saved(bo.run->meeting.take_unsaved().version);
  pass(2s);
  EXPECT_TRUE(custody.check(wait));
}

TEST_F(OrderReceipts, DISABLED_OfThreeLiarsSaveNothing) {
  gather(ada, bo, cy, mal);
  order(ada, {.verb = Verb::title, .text = "Ours"});
  OrderCustody& custody = ada.run->meeting.order_custody();
  OrderCustody::Wait wait = custody.wait_for_own(now);
  // Nobody's disk has it yet.
  for (Laptop* liar : {&bo, &cy, &mal})
    liar->run->mesh.post(*liar->run->mesh.find(ada.id), encode(Receipts{wait.orders}));
  pass(1s);
  EXPECT_NE(custody.copies(wait), Custody::kCopies);
}

class SavedOrders : public Room {
 protected:
  // Only these members' disks work.
  Result<> wait_while_saving(const std::vector<Laptop*>& savers) {
    OrderCustody& custody = ada.run->meeting.order_custody();
    OrderCustody::Wait wait = custody.begin_wait(now);
    for (const Instant began = now;; pass(20ms)) {
      for (Laptop* each : savers) each->run->meeting.confirm_saved(each->run->meeting.take_unsaved().version);
      waited = now - began;
      if (const std::optional<Result<>> outcome = custody.outcome(now, wait)) return *outcome;
    }
  }
  void retitle() { ASSERT_TRUE(act(ada, {.verb = Verb::title, .text = std::to_string(today())})); }

  Duration waited{};
};

TEST_F(SavedOrders, AreConfirmedAtOnceAmongTwoOrThreeAndSoonIfOneHasDied) {
  gather(ada, bo);
  retitle();
  EXPECT_TRUE(wait_while_saving({&bo}));
  EXPECT_LT(waited, 500ms);
  gather(cy);
  retitle();
  EXPECT_TRUE(wait_while_saving({&bo, &cy}));
  EXPECT_LT(waited, 500ms);
  stop(cy);
  retitle();
  EXPECT_TRUE(wait_while_saving({&bo}));
  EXPECT_LT(waited, 5s);
}

TEST_F(SavedOrders, ThatOneHasConfirmedAreNotSaidToBeConfirmedByNobody) {
  gather(ada, bo, cy);
  retitle();
  const Result<> outcome = wait_while_saving({&bo});
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, testing::HasSubstr("only one other member"));
}

}  // namespace
}  // namespace tidemesh::meeting
