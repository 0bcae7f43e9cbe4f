#include <gmock/gmock.h>

#include "meeting/admission.h"
#include "meeting/history_rig.h"
#include "mesh/mesh.h"
#include "sim/chaired_call.h"

namespace tidemesh::lab {
namespace {

using namespace meeting;
using Verb = meeting::Action::Verb;

std::string group(std::string_view name, int count, int up_kbps = 20000, std::string_view more = "") {
  return fmt::format(
      "[[group]]\nname = '{}'\ncount = {}\nup_kbps = {}\ndown_kbps = 50000\naccess_ms = [1, 8]\nnat = "
      "'none'\n{}\n",
      name, count, up_kbps, more);
}

std::string event(double at_s, std::string_view what, std::string_view who, double for_s,
                  std::string_view more = "") {
  return fmt::format("[[event]]\nat_s = {}\ndo = '{}'\nwho = {{ group = {} }}\nfor_s = {}\n{}\n", at_s, what,
                     who, for_s, more);
}

std::string camera(std::string_view who) {
  return fmt::format(
      "[[camera]]\nwho = {{ group = '{}' }}\nstart_s = 3\nmax_kbps = 200\nmin_kbps = 100\nfps = 30\ntrace = "
      "'mixed'\n",
      who);
}

// The three of `main` are there from the start, and the organiser is one of them.
Scenario scenario(uint64_t seed, int duration_s, const std::string& rest, int main_kbps = 20000) {
  return parse_scenario(
             fmt::format("name = 'catching-up'\nseed = {}\nduration_s = {}\nwarmup_s = 4\n"
                         "[network]\nregions = ['a', 'b']\nrtt_ms = [[4, 60], [60, 4]]\nloss = 0.01\n",
                         seed, duration_s) +
             group("main", 3, main_kbps) + rest)
      .value();
}

std::vector<PeerIndex> in_group(const ChairedCall& call, std::string_view name) {
  std::vector<PeerIndex> found;
  for (PeerIndex peer = 0; peer < call.peers.size(); ++peer) {
    if (call.record.cast.peers[peer].name.starts_with(name)) found.push_back(peer);
  }
  return found;
}

PeerId stranger(int number) { return {derive_key({}, std::to_string(number))}; }
Log& log_of(Node& node) { return const_cast<Log&>(node.meeting().log()); }

constexpr size_t kVouched = 600;
constexpr size_t kRemoved = 20;

// Straight into the logs of `main`, as if from earlier days.
void give_history(ChairedCall& call, size_t messages = 0, size_t visits = 0) {
  const auto history = std::make_shared<std::vector<Entry>>();
  call.at(2s, call.organiser(), [=](Node& node, Instant) {
    const Identity chair{node.insides().config.identity};
    const Log& log = node.meeting().log();
    const Date today = node.meeting().attendance().front().arrived;
    const auto add = [&](const Identity& author, Body body) {
      history->push_back(Entry::sign(author, log.key(), today + history->size(), std::move(body)));
    };
    for (size_t number = 0; number < kVouched; ++number)
      add(chair, Certificate{stranger(number), "Somebody Else", today + kDay});
    for (size_t number = 0; number < kRemoved; ++number) add(chair, Removal{stranger(1000 + number), "Gone"});
    for (size_t number = 0; number < messages; ++number) add(chair, Chat{today, "", std::string(80, 'x')});
    for (size_t number = 0; number < visits; ++number)
      add(chair, Visit{RunTag{static_cast<uint32_t>(number)}, "Ada", today, today + 1});
  });
  for (const PeerIndex peer : in_group(call, "main")) {
    call.at(2500ms, peer, [=](Node& node, Instant) {
      for (const Entry& entry : *history) {
        if (is_history(entry.section())) give(node.meeting(), entry);
        if (!is_history(entry.section())) log_of(node).add(entry);
      }
    });
  }
}

void every_so_often(ChairedCall& call, PeerIndex peer, Duration from, Duration to,
                    std::function<void(Duration, Node&, Instant)> look) {
  for (Duration at = from; at < to; at += 20ms) call.at(at, peer, std::bind_front(look, at));
}

struct Waits {
  Duration for_removals{};
  Duration to_be_admitted{};
};

// The longest of the newcomers'.
Waits join_six_hundred(uint64_t seed, int newcomers, int kbps, int duration_s) {
  constexpr Duration kJoinAt = 5s;
  ChairedCall call{scenario(seed, duration_s, group("new", newcomers, kbps, "start_s = 5"), kbps)};
  give_history(call);
  Waits waits;
  for (const PeerIndex peer : in_group(call, "new")) {
    every_so_often(call, peer, kJoinAt, duration_s * 1s, [&](Duration at, Node& node, Instant reading) {
      const Log& log = node.meeting().log();
      const auto orders = log.all<Certificate>();
      if (static_cast<size_t>(std::ranges::count_if(orders, &Entry::as<Removal>)) < kRemoved)
        waits.for_removals = std::max(waits.for_removals, at - kJoinAt);
      if (node.meeting().standing(reading) != Standing::admitted) {
        waits.to_be_admitted = std::max(waits.to_be_admitted, at - kJoinAt);
      } else if (log.by_id(Section::orders).size() < kVouched + kRemoved) {
        ADD_FAILURE_AT(__FILE__, __LINE__)
            << "admitted with " << log.by_id(Section::orders).size() << " orders";
      }
    });
  }
  call.run();
  fmt::print("{} at {} kbit/s: the removals after {:.1f} s, admitted after {:.1f} s\n", newcomers, kbps,
             to_seconds(waits.for_removals), to_seconds(waits.to_be_admitted));
  return waits;
}

class CatchingUp : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Of, CatchingUp, testing::Values(1, 2));

TEST_P(CatchingUp, ACrowdWaitsForAllOfSixHundredOrdersAndGetsTheRemovalsFirst) {
  const Waits waits = join_six_hundred(GetParam(), 12, 3000, 40);
  EXPECT_LT(waits.for_removals, 5s);
  EXPECT_LT(waits.to_be_admitted, 33s);
}

TEST_P(CatchingUp, OneNewcomerToSixHundredWaitsAFewSeconds) {
  EXPECT_LT(join_six_hundred(GetParam(), 1, 3000, 14).to_be_admitted, 6s);
  EXPECT_LT(join_six_hundred(GetParam(), 1, 20000, 10).to_be_admitted, 3s);
}

// How long after a removal somebody of a crowd, which comes at 5 s, still serves without having heard of it.
Duration served_unawares(uint64_t seed, int newcomers, int door_kbps, Duration removed_at, int duration_s) {
  ChairedCall call{scenario(
      seed, duration_s, group("outcast", 1) + group("new", newcomers, 20000, "start_s = 5") + camera("main"),
      door_kbps)};
  const PeerIndex outcast = in_group(call, "outcast").front();
  call.deafen(4s, outcast);
  call.act(removed_at, call.organiser(), {Verb::remove}, outcast);
  Duration unaware_at = removed_at;
  for (const PeerIndex peer : in_group(call, "new")) {
    every_so_often(call, peer, removed_at, duration_s * 1s, [&](Duration at, Node& node, Instant reading) {
      if (node.meeting().standing(reading) == Standing::admitted &&
          standing_of(node.meeting().log(), call.peers[outcast].id, 0) != Standing::removed)
        unaware_at = std::max(unaware_at, at);
    });
  }
  call.run();
  fmt::print("served unawares for {:.2f} s\n", to_seconds(unaware_at - removed_at));
  return unaware_at - removed_at;
}

// The newcomers can have all that their thin doors first showed from each other, and that lacks the removal.
TEST_P(CatchingUp, ACrowdAtThinDoorsHearsOfARemovalThatIsGivenAsItComesIn) {
  for (const Duration removed_at : {5300ms, 5600ms})
    EXPECT_LT(served_unawares(GetParam(), 20, 1500, removed_at, 10), 2s);
}

TEST(ACrowdAtOverrunDoors, HearsOfARemovalWithinTwoSeconds) {
  for (uint64_t seed = 1; seed <= 6; ++seed) ASSERT_LT(served_unawares(seed, 60, 600, 8s, 14), 2s) << seed;
}

// Here answers that were written before the removal still wait in the mesh's queue, or a push is missed.
TEST(ACrowdAtOverrunDoors, IsNotLetInByAnswersFromBeforeARemoval) {
  EXPECT_LT(served_unawares(18, 60, 600, 10s, 14), 2s);
  EXPECT_LT(served_unawares(37, 60, 600, 8s, 14), 2s);
}

TEST_P(CatchingUp, AChairsRollOfSixHundredGoesOutWholeAtOnce) {
  ChairedCall call{scenario(GetParam(), 9, "", 2000)};
  give_history(call);
  call.at(4s, call.organiser(), [](Node& node, Instant reading) {
    ASSERT_TRUE(node.meeting().act(reading, {Verb::new_link}));
    ASSERT_TRUE(node.meeting().act(reading, {.verb = Verb::door, .door = DoorMode::locked}));
  });
  call.run();
  for (const ChairedCall::Peer& peer : call.peers)
    EXPECT_EQ(peer.hashes[0], call.peers[call.organiser()].hashes[0]);
}

TEST_P(CatchingUp, ANodeThatWasPausedOrCutOffServesNobodyWhoWasRemovedMeanwhile) {
  for (const char* fault : {"pause", "cut"}) {
    // For a moment afterwards, only the one who was removed answers.
    ChairedCall call{scenario(GetParam(), 18,
                              group("away", 1) + group("outcast", 1) + camera("away") +
                                  event(8, fault, "'away'", 4) +
                                  event(11, "cut", "'away'", 2, "from = { group = 'main' }"))};
    const PeerIndex away = in_group(call, "away").front(), outcast = in_group(call, "outcast").front();
    call.deafen(7s, outcast);
    call.act(9s, call.organiser(), {Verb::remove}, outcast);
    call.run();
    EXPECT_GT(call.frames(away, outcast, Track::video, 6s, 8s), 0u);
    EXPECT_EQ(call.frames(away, outcast, Track::video, 9s, 18s), 0u) << fault;
    EXPECT_GE(call.frames(away, call.organiser(), Track::video, 16s, 17s), 29u) << fault;
  }
}

TEST_P(CatchingUp, ANodeWithAnOldDiskTakesNoFrameAndPassesOnNoChatBeforeItKnows) {
  ChairedCall call{scenario(GetParam(), 18,
                            group("late", 1) + group("outcast", 1) +
                                event(7, "cut", "['late', 'outcast']", 5.5, "from = { group = 'main' }") +
                                event(7.1, "crash", "['late', 'outcast']", 3.9, "disk = 'keep'"))};
  const PeerIndex late = in_group(call, "late").front(), outcast = in_group(call, "outcast").front();
  call.act(7500ms, call.organiser(), {Verb::remove}, outcast);
  for (Duration at = 11300ms; at < 12s; at += 100ms)
    call.act(at, late, {.verb = Verb::say, .text = "not for all"});
  call.at(12s, late, [](Node& node, Instant reading) {
    EXPECT_EQ(node.status(reading).links, 1u);
    node.set_microphone(reading, true);
    EXPECT_FALSE(node.publish(reading, reading, Track::speech, {}, Bytes(40)));
  });
  call.run();
  EXPECT_EQ(call.peers[call.organiser()].chat.size(), 7u);
  EXPECT_THAT(call.peers[outcast].chat, testing::IsEmpty());
}

TEST_P(CatchingUp, WhenAPartitionHealsSomebodyWhoWasRemovedGetsNoChatFromTheSideThatHadNotHeard) {
  ChairedCall call{
      scenario(GetParam(), 22, group("island", 6) + group("outcast", 1) + event(7, "cut", "'island'", 6))};
  const PeerIndex outcast = in_group(call, "outcast").front();
  call.act(8s, call.organiser(), {Verb::remove}, outcast);
  const std::vector<PeerIndex> island = in_group(call, "island");
  size_t said = 0;
  for (Duration at = 9s; at < 17s; at += 50ms)
    call.act(at, island[said++ % island.size()], {.verb = Verb::say, .text = "not for all"});
  call.run();
  EXPECT_EQ(call.peers[call.organiser()].chat.size(), said);
  EXPECT_THAT(call.peers[outcast].chat, testing::IsEmpty());
}

// Both sides of a partition have a chair, who gives orders. Returns the longest that any node then served
// nobody although it had the removal.
Duration stall_after_healing(uint64_t seed, int island_kbps) {
  const Scenario healing =
      parse_scenario(
          fmt::format(
              "name = 'catching-up'\nseed = {}\nduration_s = 18\nwarmup_s = 4\n[network]\nloss = 0.02\n"
              "regions = ['a', 'b', 'c']\nrtt_ms = [[10, 60, 90], [60, 10, 120], [90, 120, 10]]\n",
              seed) +
          group("main", 3) + group("more", 17, 5000) + group("island", 10, island_kbps) +
          event(7, "cut", "'island'", 8))
          .value();
  ChairedCall call{healing};
  std::vector<PeerIndex> island = in_group(call, "island");
  const PeerIndex outcast = island.back();
  island.pop_back();
  call.act(5s, call.organiser(), {Verb::appoint}, island[0]);
  call.act(8s, seed % 2 ? call.organiser() : island[0], {Verb::remove}, outcast);
  for (const PeerIndex chair : {call.organiser(), island[0]}) {
    call.act(chair == island[0] ? 9s : 9300ms, chair, {.verb = Verb::title, .text = std::to_string(chair)});
    call.act(chair == island[0] ? 9300ms : 9s, chair, {Verb::mute}, island[chair == island[0] ? 1 : 2]);
  }
  std::map<PeerIndex, Duration> stalls;
  for (PeerIndex peer = 0; peer < call.peers.size(); ++peer) {
    every_so_often(call, peer, 15s, 18s, [&, peer](Duration, Node& node, Instant reading) {
      const Meeting& meeting = node.meeting();
      if (meeting.standing(reading) == Standing::catching_up &&
          standing_of(meeting.log(), call.peers[outcast].id, 0) == Standing::removed)
        stalls[peer] += 20ms;
    });
  }
  call.run();
  Duration longest{};
  for (const auto& [peer, stall] : stalls) longest = std::max(longest, stall);
  return longest;
}

// The rest of the 2 s in which a call must recover is for the links, the orders and the streams.
constexpr double kLongestStallS = 1.2;

TEST(AHealedPartition, KeepsNobodyWhoHasTheOrdersFromServingForLong) {
  for (uint64_t seed = 305; seed < 311; ++seed)
    EXPECT_LT(to_seconds(stall_after_healing(seed, 1000)), kLongestStallS) << seed;
}

class AHealedThinPartition : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AHealedThinPartition, testing::Range<uint64_t>(401, 431));

TEST_P(AHealedThinPartition, KeepsNobodyWhoHasTheOrdersFromServingForLong) {
  EXPECT_LT(to_seconds(stall_after_healing(GetParam(), 600)), kLongestStallS);
}

TEST_P(CatchingUp, SomebodyWhoWasRemovedTakesNoChatFromAMemberWhoSendsItAllTheSame) {
  ChairedCall call{scenario(GetParam(), 9, group("outcast", 1))};
  const PeerIndex outcast = in_group(call, "outcast").front();
  call.act(5s, call.organiser(), {Verb::remove}, outcast);
  call.act(5500ms, call.organiser(), {.verb = Verb::say, .text = "not for all"});
  for (Duration at = 6s; at < 7s; at += 200ms) {
    call.at(at, call.organiser(), [](Node& node, Instant) {
      Mesh& mesh = node.insides().mesh;
      ASSERT_EQ(mesh.outsiders().size(), 1u);
      const History& own = node.meeting().history();
      for (const Transcript::Place& place : own.transcript().order())
        mesh.post(mesh.outsiders().front(), encode(Message{Pushed{*own.archive().find(place.id)}}));
    });
  }
  call.run();
  EXPECT_THAT(call.peers[outcast].chat, testing::IsEmpty());
}

TEST_P(CatchingUp, AMemberWhoClaimsOrdersThatItCannotShowHoldsNobodyUpForLong) {
  ChairedCall call{scenario(GetParam(), 12, group("new", 1, 20000, "start_s = 6"))};
  const PeerIndex liar = call.record.cast.doors.back();
  call.at(4s, liar, [](Node& node, Instant) {
    const Identity own{node.insides().config.identity};
    Entry forged = Entry::sign(own, log_of(node).key(), 5, Removal{stranger(1)});
    forged.author = *log_of(node).organiser();
    log_of(node).add(forged);
  });
  call.at(10s, in_group(call, "new").front(), [](Node& node, Instant reading) {
    EXPECT_EQ(node.meeting().standing(reading), Standing::admitted);
  });
  call.run();
}

TEST_P(CatchingUp, AnOrderThatAllOthersHoldAndANewcomerRefusesKeepsNeitherItNorTheChatOut) {
  ChairedCall call{scenario(GetParam(), 14, group("new", 1, 20000, "start_s = 6"))};
  for (const PeerIndex peer : in_group(call, "main")) {
    call.at(4s, peer, [](Node& node, Instant) {
      log_of(node).add(Entry::sign(Identity{Seed{7}}, log_of(node).key(), 5, Title{"by nobody"}));
    });
  }
  call.act(5s, call.organiser(), {.verb = Verb::say, .text = "hello"});
  const PeerIndex newcomer = in_group(call, "new").front();
  call.at(8s, newcomer, [](Node& node, Instant reading) {
    EXPECT_EQ(node.meeting().standing(reading), Standing::admitted);
  });
  call.run();
  EXPECT_EQ(call.peers[newcomer].chat.size(), 1u);
}

TEST_P(CatchingUp, NewcomersCallChatAndAttendanceCompleteOnlyWhenTheyAre) {
  constexpr size_t kEach = 900;
  ChairedCall call{scenario(GetParam(), 45, group("new", 4, 10000, "start_s = 5"), 10000)};
  give_history(call, kEach, kEach);
  for (const PeerIndex peer : in_group(call, "new")) {
    every_so_often(call, peer, 5s, 45s, [&](Duration at, Node& node, Instant reading) {
      for (const Section section : {Section::chat, Section::visits}) {
        const bool complete = node.meeting().is_complete(section, reading);
        ASSERT_TRUE(!complete || node.meeting().history().archive().size(section) >= kEach) << to_seconds(at);
        ASSERT_TRUE(complete || at < 44s);
      }
    });
  }
  call.run();
}

TEST_P(CatchingUp, WhenAllStartAgainTogetherTheirRecordIsSoonComplete) {
  ChairedCall call{scenario(GetParam(), 19,
                            group("more", 21) + event(8, "crash", "['main', 'more']", 1, "disk = 'keep'"))};
  for (PeerIndex peer = 0; peer < call.peers.size(); ++peer) {
    call.at(18s, peer, [](Node& node, Instant reading) {
      EXPECT_TRUE(node.meeting().is_complete(Section::chat, reading));
      EXPECT_TRUE(node.meeting().is_complete(Section::visits, reading));
    });
  }
  call.run();
}

}  // namespace
}  // namespace tidemesh::lab
