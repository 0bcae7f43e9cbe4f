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

TEST(AGuestsSearch, GoesOnUntilItsStandbyIsNearToo) {
  Choice choice{150ms, 1};
  const std::array<Duration, 3> rtts{20ms, 110ms, 25ms};
  for (const DoorId id : {0, 1}) choice.add_links_door({id, id, id});

  std::set<DoorId> open;
  for (Instant now{}; now < Instant{8s}; now += Choice::kTick) {
    if (now == Instant{4s}) choice.learn(0, std::array{Door{2, 2, 2}});
    std::vector<Reading> readings;
    readings.reserve(open.size());
    for (const DoorId id : open)
      readings.push_back({id, Reading::Stage::answers, now, now, id, id, rtts[id], 15ms, 3});
    for (const auto [kind, id] : choice.tick(now, readings, {})) {
      if (kind == Command::Kind::dial) open.insert(id);
      if (kind == Command::Kind::close) open.erase(id);
    }
  }
  EXPECT_EQ(open, (std::set<DoorId>{0, 2}));
}

TEST(AGuestsSearch, LeavesANearStandbyThatAFailureWouldOverfill) {
  Choice choice{150ms, 1};
  const std::array<Duration, 3> rtts{20ms, 22ms, 45ms}, standby_prices{0ms, 60ms, 0ms};
  for (const DoorId id : {0, 1}) choice.add_links_door({id, id, id});

  std::set<DoorId> open;
  for (Instant now{}; now < Instant{15s}; now += Choice::kTick) {
    if (now == Instant{4s}) choice.learn(0, std::array{Door{2, 2, 2}});
    std::vector<Reading> readings;
    for (const DoorId id : open) {
      readings.push_back({id, Reading::Stage::answers, now, now, id, id, rtts[id], 15ms, 3});
      readings.back().standby_price = standby_prices[id];
    }
    for (const auto [kind, id] : choice.tick(now, readings, {})) {
      if (kind == Command::Kind::dial) open.insert(id);
      if (kind == Command::Kind::close) open.erase(id);
      ASSERT_TRUE(kind != Command::Kind::move || id == 0);
    }
  }
  EXPECT_EQ(open, (std::set<DoorId>{0, 2}));
}

// A guest who sends has the first of two nodes for its host, and is told of the second at `told_at`.
bool sender_moves(std::array<Duration, 2> rtts, Duration told_at) {
  Choice choice{150ms, 1};
  choice.add_links_door({0, 0, 0});
  std::set<DoorId> open;
  for (Instant now{}; now < Instant{told_at + 10s}; now += Choice::kTick) {
    if (now == Instant{told_at}) choice.refer(0, std::array{Door{1, 1, 1}});
    std::vector<Reading> readings;
    readings.reserve(open.size());
    for (const DoorId id : open) {
      const Duration sway = now.time_since_epoch() % 1s < 200ms ? id * 5ms : 0ms;
      readings.push_back(
          {id, Reading::Stage::answers, now, now, id, id, rtts[id] + sway, 15ms + id * 12ms, 3});
    }
    for (const auto [kind, id] : choice.tick(now, readings, {.is_sending = true})) {
      if (kind == Command::Kind::dial) open.insert(id);
      if (kind == Command::Kind::close) open.erase(id);
      if (kind == Command::Kind::move && id == 1) return true;
    }
  }
  return false;
}

TEST(AGuestWhoSends, MovesForASmallGainOnlyAsANewcomer) {
  EXPECT_TRUE(sender_moves({70ms, 50ms}, 2s));
  EXPECT_FALSE(sender_moves({70ms, 50ms}, 20s));
}

TEST(AGuestWhoSends, MovesForALargeGainThoughItsStandbysRoundTripSways) {
  EXPECT_TRUE(sender_moves({70ms, 42ms}, 20s));
}

TEST(AGuestWhoSends, LeavesAHostThatIsTooFarToDateItsFramesWell) {
  EXPECT_TRUE(sender_moves({83ms, 63ms}, 20s));
}

TEST(AGuestsSearch, IsNotHeldUpByDoorsThatHaveGone) {
  constexpr DoorId kAlive = 11;
  Choice choice{150ms, 1};
  for (DoorId id = 0; id <= kAlive; ++id) choice.add_links_door({id, id, id});

  std::set<DoorId> open;
  for (Instant now{}; now < Instant{1500ms}; now += Choice::kTick) {
    std::vector<Reading> readings;
    readings.reserve(open.size());
    for (const DoorId id : open) readings.push_back({id});
    for (const auto [kind, id] : choice.tick(now, readings, {})) {
      if (kind == Command::Kind::dial) open.insert(id);
    }
  }
  EXPECT_TRUE(open.contains(kAlive));
}

TEST(AGuestsSearch, TellsItsHostAtOnceThatItPassesNoNat) {
  Choice choice{150ms, 1};
  choice.add_links_door({0, 0, 0});

  std::set<DoorId> open;
  for (Instant now{}; now < Instant{20s}; now += Choice::kTick) {
    if (now == Instant{4s})
      choice.refer(0, std::array{Door{1, 1, 1, true}, Door{2, 2, 2, true}, Door{3, 3, 3, true}});
    std::vector<Reading> readings;
    readings.reserve(open.size());
    for (const DoorId id : open)
      readings.push_back(id == 0 ? Reading{id, Reading::Stage::answers, now, now, id, id, 50ms, 15ms, 3}
                                 : Reading{id});
    bool has_greeted = false;
    for (const auto [kind, id] : choice.tick(now, readings, {})) {
      if (kind == Command::Kind::dial) open.insert(id);
      if (kind == Command::Kind::close) open.erase(id);
      has_greeted |= kind == Command::Kind::greet && id == 0;
    }
    if (!choice.is_open_only()) continue;
    EXPECT_TRUE(has_greeted);
    return;
  }
  FAIL() << "it never found out";
}

TEST(AGuestsSearch, SoonDialsNodesAnewThatHaveRestartedTogether) {
  constexpr Instant kRestart{5s};
  Choice choice{150ms, 1};
  for (const DoorId id : {0, 1}) choice.add_links_door({id, id, id});

  std::map<DoorId, Instant> dialled;
  Instant moved_at;
  for (Instant now{}; now < kRestart + 10s; now += Choice::kTick) {
    std::vector<Reading> readings;
    for (const auto& [id, at] : dialled) {
      const Instant heard = at < kRestart ? std::min(now, kRestart) : now;
      const uint32_t run = id + (at < kRestart ? 0 : 2);
      readings.push_back({id, Reading::Stage::answers, heard, heard, run, id, 20ms, 15ms, 2});
    }
    for (const auto [kind, id] : choice.tick(now, readings, {})) {
      if (kind == Command::Kind::dial) dialled[id] = now;
      if (kind == Command::Kind::close) dialled.erase(id);
      if (kind == Command::Kind::move) moved_at = now;
    }
  }
  EXPECT_GT(moved_at, kRestart);
  EXPECT_LT(moved_at, kRestart + 2500ms);
}

}  // namespace
}  // namespace tidemesh::roaming
