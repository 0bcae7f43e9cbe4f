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

}  // namespace
}  // namespace tidemesh::meeting
