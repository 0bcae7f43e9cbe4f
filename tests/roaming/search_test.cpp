#include <gtest/gtest.h>

#include "roaming/choice.h"

namespace tidemesh::roaming {
namespace {

TEST(AGuestsSearch, NeverDialsADoorThatItHasToldItsCallerToForget) {
  Choice choice{150ms, 1};
  std::vector<Door> doors;
  for (DoorId id = 0; id < 250; ++id) doors.push_back({id, id, id});
  choice.learn(0, doors);

  std::set<DoorId> forgotten;
  std::vector<Reading> dialled;
  for (Instant now{}; now < Instant{20s}; now += Choice::kTick) {
    const std::vector<Command> commands = choice.tick(now, dialled, {});
    // A node names them again, in the very tick in which they are given up.
    if (forgotten.empty()) choice.refer(0, std::span{doors}.first(50));
    for (const auto [kind, id] : commands) {
      ASSERT_FALSE(forgotten.contains(id));
      if (kind == Command::Kind::forget) forgotten.insert(id);
      if (kind == Command::Kind::dial) dialled.push_back({id, Reading::Stage::dialling, now, now});
    }
  }
  EXPECT_EQ(forgotten.size(), 50);
  EXPECT_GT(dialled.size(), 12);
}

}  // namespace
}  // namespace tidemesh::roaming
