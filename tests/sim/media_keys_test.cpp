#include "keys/media_keys.h"

#include <gmock/gmock.h>

#include "judge/judge.h"
#include "sim/chaired_call.h"

namespace tidemesh::lab {
namespace {

using meeting::DoorMode;
using Verb = meeting::Action::Verb;

// Two regions at 2% loss, and too many for a source to serve itself. The slow have no time to ask for repair,
// and so live on mixes.
constexpr std::string_view kCall = R"(
name = "keyed"
seed = {}
duration_s = 24
warmup_s = 8
[network]
regions = ["east", "west"]
rtt_ms = [[4, 70], [70, 4]]
loss = 0.02
jitter_ms = 2
[[group]]
name = "office"
count = 6
up_kbps = 50000
down_kbps = 100000
access_ms = 2
clock_offset_ms = [-2000, 2000]
[[group]]
name = "cable"
count = 30
up_kbps = 20000
down_kbps = 100000
access_ms = 6
nat = "cone"
clock_offset_ms = [-2000, 2000]
[[group]]
name = "slow"
count = 4
up_kbps = 1500
down_kbps = 30000
access_ms = 22
nat = "cone"
[[group]]
name = "guest"
count = 4
guest = true
up_kbps = 5000
down_kbps = 30000
access_ms = 6
nat = "cone"
[[camera]]
who = {{ group = "cable", count = 3 }}
max_kbps = 300
talking = 1
[[camera]]
who = {{ group = "guest", count = 1 }}
max_kbps = 300
talking = 1
{}
)";

constexpr Duration kLastLook = 23500ms;

class KeyedCall : public ChairedCall {
 public:
  explicit KeyedCall(uint64_t seed, std::string_view more = "")
      : ChairedCall(parse_scenario(fmt::format(kCall, seed, more)).value()) {}

  std::vector<PeerIndex> group(std::string_view name, bool with_camera = false) const {
    std::vector<PeerIndex> found = guests(with_camera);
    std::erase_if(found, [&](PeerIndex peer) { return !record.cast.peers[peer].name.starts_with(name); });
    return found;
  }
  // Of somebody who is not in the call, so that all who are can be judged.
  void remove_stranger(Duration time) {
    const PeerId stranger = Identity{Seed{++strangers_, 99}}.id();
    act(time, organiser(), {Verb::remove, stranger.to_string()});
  }
  size_t played(PeerIndex viewer, Duration from, Duration to) const {
    return std::ranges::count_if(record.peers[viewer].played,
                                 [&](const PlayedFrame& frame) { return frame.at >= from && frame.at < to; });
  }

  Verdict play() {
    for (PeerIndex peer = 0; peer < peers.size(); ++peer) {
      at(kLastLook, peer, [this](Node& node, Instant) {
        const MediaKeys& keys = node.insides().keys;
        lost += keys.tally().lost;
        for (const Member* source : node.meeting().present()) {
          if (const KeyRing::Source* held = keys.ring().find(source->id, source->run))
            highest_key[source->id] = std::max(highest_key[source->id], held->newest().number);
        }
      });
    }
    run();
    EXPECT_EQ(peers[organiser()].refused, 0);
    const Verdict verdict = judge(record, 1);
    for (const char* breach : {"wrong_frames", "misordered_frames", "late_frames", "cap_breaches"})
      EXPECT_EQ(verdict.figures[breach], 0) << breach;
    return verdict;
  }

  size_t lost = 0;  // by nodes, for want of a key
  std::map<PeerId, KeyNumber> highest_key;

 private:
  uint8_t strangers_ = 0;
};

auto each_source_drew(KeyNumber at_least) {
  return testing::AllOf(testing::SizeIs(testing::Ge(4)),
                        testing::Each(testing::Pair(testing::_, testing::Ge(at_least))));
}

class MediaKeysSeed : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, MediaKeysSeed, testing::Range<uint64_t>(1, 4));

// Neither it nor the relays believe any new order, so they go on feeding it, and it keeps every key.
TEST_P(MediaKeysSeed, SomebodyWhoIsRemovedOpensNothingThatRelaysWhoMissedItStillSend) {
  KeyedCall call{GetParam()};
  const PeerIndex outcast = call.group("cable").front();
  call.remove_stranger(9s);
  call.deafen(11s, outcast);
  for (PeerIndex peer = 0; peer < call.peers.size(); ++peer) {
    if (call.record.cast.peers[peer].name.starts_with("office") && peer != call.organiser())
      call.deafen(11s, peer);
  }
  call.act(12s, call.organiser(), {Verb::remove}, outcast);
  size_t unopened = 0;
  call.at(kLastLook, outcast, [&](Node& node, Instant) { unopened = node.insides().keys.tally().lost; });
  call.play();

  EXPECT_GT(unopened, 300) << "nobody went on feeding it";
  EXPECT_EQ(call.lost - unopened, 0) << "by the honest, whose gateways those relays are too";
  for (const PeerIndex source : call.group("cable", true)) {
    Duration heard_at{};
    for (const meeting::EntryId order : call.peers[call.organiser()].written) {
      const auto got = call.peers[source].got_at.find(order);
      if (got != call.peers[source].got_at.end() && got->second < 20s)
        heard_at = std::max(heard_at, got->second);
    }
    ASSERT_GE(heard_at, 12s);
    EXPECT_GT(call.frames(source, outcast, Track::video, 11s, 12s), 20);
    for (const Track track : kTracks) EXPECT_EQ(call.frames(source, outcast, track, heard_at + 1s, 24s), 0);
  }
}

TEST_P(MediaKeysSeed, NobodyLosesAFrameToAnOrderEverySecond) {
  KeyedCall call{GetParam()};
  for (Duration time = 9s; time < 21s; time += 1s) call.remove_stranger(time);
  call.act(15500ms, call.organiser(), {.verb = Verb::door, .door = DoorMode::locked});
  call.act(18500ms, call.organiser(), {.verb = Verb::door, .door = DoorMode::open});
  const Verdict verdict = call.play();
  EXPECT_THAT(call.highest_key, each_source_drew(14));
  EXPECT_EQ(call.lost, 0);
  EXPECT_GE(verdict.figures["on_time"], 0.999);
}

TEST_P(MediaKeysSeed, NorToAFloodOfThem) {
  KeyedCall call{GetParam()};
  for (Duration time = 10s; time < 15s; time += 50ms) call.remove_stranger(time);
  const Verdict verdict = call.play();
  EXPECT_THAT(call.highest_key, each_source_drew(12));
  EXPECT_EQ(call.lost, 0);
  EXPECT_GE(verdict.figures["on_time"], 0.999);
}

TEST_P(MediaKeysSeed, NorWhenTheBusiestGatewayCrashesWhileAKeyIsOnItsWay) {
  KeyedCall call{
      GetParam(),
      "[[event]]\nat_s = 14\ndo = 'crash'\nwho = { group = 'office', pick = 'busiest', count = 1 }"};
  for (const Duration time : {13400ms, 13980ms}) call.remove_stranger(time);
  call.play();
  EXPECT_THAT(call.highest_key, each_source_drew(1));
  EXPECT_EQ(call.lost, 0);
}

TEST_P(MediaKeysSeed, ANewcomerHasEachKeyByItsFirstFrame) {
  KeyedCall call{GetParam(),
                 "[[group]]\nname = 'late'\ncount = 4\nstart_s = 14\nup_kbps = 20000\ndown_kbps = 100000\n"
                 "access_ms = 6\nnat = 'cone'"};
  call.remove_stranger(10s);
  for (const PeerIndex newcomer : call.group("late"))
    call.at(23s, newcomer, [](Node& node, Instant) { EXPECT_EQ(node.insides().keys.tally().waited, 0); });
  call.play();
  for (const PeerIndex newcomer : call.group("late")) EXPECT_GT(call.played(newcomer, 17s, 18s), 110);
}

TEST(MediaKeys, AMeetingThatShutsNobodyOutDrawsNone) {
  KeyedCall call{1};
  call.play();
  EXPECT_THAT(call.highest_key, testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::lab
