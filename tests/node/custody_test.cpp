#include <gmock/gmock.h>

#include "node/gathering.h"

namespace tidemesh::test {
namespace {

using testing::HasSubstr;
using Verb = meeting::Action::Verb;

void retitle(Gathering& call) {
  ASSERT_TRUE(call[0].meeting().act(call.now, {.verb = Verb::title, .text = "Storm"}));
}

void deafen_others(Gathering& call, bool deaf) {
  for (size_t i = 1; i < call.machines.size(); ++i) call.machines[i].deaf = deaf;
}

bool has_title(Node& node) { return node.meeting().log().find<meeting::Title>(); }

TEST(Leaving, WaitsUntilAnotherMemberHoldsTheOrders) {
  Gathering call{3};
  call[0].set_microphone(call.now, true);
  deafen_others(call, true);
  retitle(call);
  call[0].leave(call.now);
  call.run_for(2s);
  EXPECT_FALSE(call[0].has_left());
  EXPECT_FALSE(call[0].publish(call.now, call.now, Track::speech, {}, Bytes(40)));
  deafen_others(call, false);
  call.run_for(4s);
  EXPECT_TRUE(call[0].has_left());
  EXPECT_TRUE(call[0].check_orders_held());
  EXPECT_TRUE(has_title(call[1]) && has_title(call[2]));
}

TEST(Leaving, GivesUpAndSaysSoIfNobodyAnswers) {
  Gathering call{3};
  deafen_others(call, true);
  retitle(call);
  call[0].leave(call.now);
  call.run_for(17s);
  EXPECT_TRUE(call[0].has_left());
  EXPECT_FALSE(call[0].check_orders_held());
}

TEST(Leaving, IsNotHeldUpByOrdersThatHaveSpreadOrByAnEmptyMeeting) {
  Gathering call{3};
  retitle(call);
  call.run_for(2s);
  for (Gathering::Machine& machine : call.machines) machine.deaf = true;
  for (size_t i = 0; i < 3; ++i) call[i].leave(call.now);
  Gathering alone{1};
  retitle(alone);
  alone[0].leave(alone.now);
  for (Gathering* each : {&call, &alone}) {
    each->run_for(1s);
    for (Gathering::Machine& machine : each->machines)
      EXPECT_TRUE(machine.node->has_left() && machine.node->check_orders_held());
  }
}

TEST(Leaving, TheLastHolderOfAnothersOrderWaitsToo) {
  Gathering call{3};
  call.machines[2].deaf = true;
  retitle(call);
  call[0].leave(call.now);
  while (!call[0].has_left()) call.run_for(1ms);
  call.machines[2].deaf = false;
  call[1].leave(call.now);
  call.run_for(5s);
  EXPECT_TRUE(call[1].has_left());
  EXPECT_TRUE(has_title(call[2]));
}

TEST(Leaving, ADismissalIsNotLeftWithTheDismissedAlone) {
  Gathering call{3};
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::appoint, call[1].id().to_string()}));
  call.run_for(2s);
  call.machines[2].disk_works = false;
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::dismiss, call[1].id().to_string()}));
  call[0].leave(call.now);
  call.run_for(3s);
  EXPECT_FALSE(call[0].has_left());
  call.machines[2].disk_works = true;
  call.run_for(3s);
  EXPECT_TRUE(call[0].has_left() && call[0].check_orders_held());
}

}  // namespace
}  // namespace tidemesh::test
