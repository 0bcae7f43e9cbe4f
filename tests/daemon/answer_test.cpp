#include "daemon/api/answer.h"

#include <gmock/gmock.h>

#include "node/gathering.h"

namespace tidemesh::test {
namespace {

using Verb = meeting::Action::Verb;

Result<std::string> spread(Gathering& call, size_t index) {
  ActionReply answer = ActionReply::once_orders_are_held(call.now, call[index].meeting());
  for (;; call.run_for(10ms)) {
    if (const auto outcome = answer.poll(call.now, call[index].meeting())) return *outcome;
  }
}

TEST(Spreading, AnOrderThatADismissalHasMadeVoidIsNotConfirmed) {
  Gathering call{3};
  const std::string deputy = call[1].id().to_string();
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::appoint, deputy}));
  ASSERT_TRUE(spread(call, 0));
  call.run_for(1s);
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::dismiss, deputy}));
  ASSERT_TRUE(call[1].meeting().act(call.now, {.verb = Verb::door, .door = meeting::DoorMode::locked}));
  const Result<std::string> outcome = spread(call, 1);
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, testing::HasSubstr("dismissed"));
}

}  // namespace
}  // namespace tidemesh::test
