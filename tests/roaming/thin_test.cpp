#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "roaming/choice.h"

namespace tidemesh::roaming {
namespace {

using Kind = Command::Kind;
using Stage = Reading::Stage;

// Forty nodes beyond a satellite, which loses a ping or its answer one time in 25.
class AThinLine : public testing::TestWithParam<uint64_t> {
 protected:
  AThinLine() {
    choice.add_links_door({0, 0, 0});
    for (DoorId id = 1; id < 40; ++id) choice.learn(0, std::array{Door{id, id, id}});
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += Choice::kTick) {
      std::vector<Reading> readings;
      readings.reserve(lines.size());
      for (auto& [id, line] : lines) readings.push_back(read(line));
      for (const auto [kind, id] : choice.tick(now, readings, {.is_thin = true})) {
        ++counts[kind];
        if (kind == Kind::dial) lines[id] = {{id, Stage::dialling, now, now, id, id, rtt, 15ms, 40}, now, {}};
        if (kind == Kind::close) lines.erase(id);
        if (kind == Kind::move) host = id;
        if (kind == Kind::ping && !random.chance(0.04)) lines.at(id).pongs.insert(now + rtt);
      }
    }
  }

  struct Far {
    Reading reading;
    Instant dialled_at;
    std::set<Instant> pongs;
  };
  Reading read(Far& line) const {
    Reading& reading = line.reading;
    if (reading.door == dead) return reading;
    const Duration age = now - line.dialled_at;
    reading.stage = age < rtt ? Stage::dialling : age < handshake ? Stage::reached : Stage::answers;
    if (line.pongs.erase(now) > 0 || age == handshake) reading.answered_at = reading.received_at = now;
    if (reading.door == host && age % 350ms == 0ms) reading.received_at = now;
    return reading;
  }

  Choice choice{150ms, GetParam()};
  Random random{GetParam()};
  Instant now;
  Duration rtt = 600ms;
  Duration handshake = 4500ms;
  std::map<DoorId, Far> lines;
  std::optional<DoorId> host, dead;
  std::map<Kind, int> counts;
};

TEST_P(AThinLine, KeepsItsHostAndOneStandbyForUnderTwoPingsASecond) {
  run_for(30s);
  counts.clear();
  run_for(300s);
  EXPECT_EQ(lines.size(), 2U);
  EXPECT_EQ(counts[Kind::move] + counts[Kind::lose] + counts[Kind::restart], 0);
  EXPECT_LE(counts[Kind::dial], 3);
  EXPECT_LT(counts[Kind::ping], 600);
}

TEST_P(AThinLine, LeavesEachDeadHostWithinTwoSeconds) {
  for (int round = 0; round < 3; ++round) {
    run_for(30s + Choice::kTick * static_cast<int>(random() % 40));
    dead = host;
    run_for(2s);
    EXPECT_NE(host, dead);
  }
}

TEST_P(AThinLine, ShakesHandsWithOneNodeAtATime) {
  for (int tick = 0; tick < 1200; ++tick) {
    run_for(Choice::kTick);
    ASSERT_LE(std::ranges::count_if(
                  lines, [&](const auto& each) { return now < each.second.dialled_at + handshake; }),
              1);
  }
  EXPECT_EQ(lines.size(), 2U);
}

TEST_P(AThinLine, GivesUpADeadStandbyBeforeTheBrowserFloodsIt) {
  run_for(30s);
  dead = lines.begin()->first == host ? lines.rbegin()->first : lines.begin()->first;
  run_for(3700ms);
  EXPECT_FALSE(lines.contains(*dead));
}

TEST_P(AThinLine, WaitsForAHandshakeThatHasLostPackets) {
  handshake = 8s;
  run_for(12s);
  EXPECT_TRUE(host);
}

TEST_P(AThinLine, WaitsLongerForAHandshakeOnALongerLine) {
  rtt = 1800ms;
  handshake = 7 * rtt;
  run_for(20s);
  EXPECT_TRUE(host);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AThinLine, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tidemesh::roaming
