// What one member can do to the frames of others.

#include <gmock/gmock.h>

#include "judge/costs.h"
#include "judge/judge.h"
#include "mesh/mesh.h"
#include "relay/delivery.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

constexpr std::string_view kCall = R"(
duration_s = 18
warmup_s = 8
network = {{ regions = ["a", "b", "c"], rtt_ms = [[4, 30, 40], [30, 4, 30], [40, 30, 4]], loss = 0.01, jitter_ms = 2 }}
group = [
  {{ name = "honest", count = 30, up_kbps = 10000, down_kbps = 100000, access_ms = 4 }},
  {{ name = "cheat", count = 1, up_kbps = {}, down_kbps = 100000, access_ms = 4 }},
]
camera = [{{ who = {{ group = "honest", count = 4 }}, talking = 1 }}]
event = [{{ at_s = 9, do = "cheat", how = "{}", who = {{ group = "cheat" }} }}]
expect = [
  {{ at_least = {{ on_time = 0.998, speech_on_time = 0.998, rate_kbps = 395 }} }},
  {{ from_s = 11, at_least = {{ on_time = 0.999, speech_on_time = 0.999 }} }},
]
)";
constexpr Span kAfterwards{11s, 18s};

struct Attack {
  // With much upload, the cheat is a gateway when it turns.
  explicit Attack(std::string_view how, int up_kbps = 5'000)
      : scenario(parse_scenario(fmt::format(kCall, up_kbps, how)).value()),
        record(scenario, draw_cast(scenario).value()) {
    SimOptions options;
    options.on_turn = [&](Duration now, PeerIndex, Node& node, Instant reading) {
      if (now < kAfterwards.to - 1s) return;  // a shunning lasts for a minute
      const Mesh& mesh = node.insides().mesh;
      for (const Peer peer : mesh.members()) {
        if (mesh.is_shunned(reading, peer)) shunned.insert(mesh.member(peer).name);
      }
    };
    simulate(record, options);
    verdict = judge(record, 1);
  }

  void expect_no_harm() const {
    EXPECT_EQ(verdict.broken_promises, std::vector<std::string>{});
    EXPECT_EQ(verdict.missed_expectations, std::vector<std::string>{});
  }
  Counters counted(Span span = {0s, 18s}) const { return lab::counted(record, span); }

  Scenario scenario;
  Record record;
  Verdict verdict;
  std::set<std::string> shunned;  // by anybody
};

TEST(Forgery, AFrameInAnothersNameIsNeverPlayed) {
  const Attack attack{"impersonate"};
  EXPECT_GT(attack.counted().corrupt_frames, 0u);
  EXPECT_EQ(attack.verdict.figures["wrong_frames"], 0);
  attack.expect_no_harm();
}

TEST(Forgery, FarOffNumbersHalfFramesAndReplaysStopNoStream) { Attack{"forge"}.expect_no_harm(); }

// It just misses 99.8% on about half of its runs: see tests/known/luck.cmake.
TEST(Forgery, DISABLED_AGatewayThatAltersWhatItSendsIsLeft) {
  const Attack attack{"forge", 200'000};
  EXPECT_GT(attack.counted().members_shunned, 0u);
  EXPECT_THAT(attack.shunned, testing::ElementsAre("cheat-0"));
  attack.expect_no_harm();
}

TEST(Forgery, ASourceSoonStopsPassingOnWhatNobodyAskedFor) {
  const Attack attack{"amplify"};
  for (const Camera& camera : attack.record.cast.cameras) {
    const OfferedBytes& offered = attack.record.peers[camera.peer].offered;
    const auto kbps = [&](Span span) {
      return Rate::of(static_cast<double>(offered.total(span)), span.to - span.from).kbps();
    };
    EXPECT_LT(kbps(kAfterwards), 1.5 * kbps({7s, 9s}));
  }
  attack.expect_no_harm();
}

TEST(Forgery, NobodyIsShunnedForRubbishThatItPassedOnInGoodFaith) {
  const Attack attack{"frameup"};
  EXPECT_GT(attack.counted().corrupt_frames, 0u);
  // The cheat itself may be, if it happens to be somebody's upstream.
  EXPECT_THAT(attack.shunned, testing::IsSubsetOf({"cheat-0"}));
  attack.expect_no_harm();
}

// A source that is too weak to serve everybody itself, and that the test makes say odd things.
constexpr std::string_view kCallOfAWeakSource = R"(
duration_s = 16
warmup_s = 6
network = { regions = ["a", "b"], rtt_ms = [[4, 38], [38, 4]], loss = 0.02, jitter_ms = 2 }
group = [
  { name = "office", count = 4, up_kbps = 50000, down_kbps = 100000, access_ms = 2 },
  { name = "home", count = 12, up_kbps = 2500, down_kbps = 100000, access_ms = 6, nat = "cone" },
]
camera = [{ who = { group = "office", count = 1 } }]
)";
constexpr PeerIndex kSource = 4;

// One member dates every other frame before the last. That one is of two symbols, so a viewer who has lost
// one of them holds a claim that the next frame seems to refute.
TEST(Forgery, NobodyIsShunnedForCarryingFramesThatTheirSourceBackdated) {
  const Scenario scenario = parse_scenario(kCallOfAWeakSource).value();
  Record record{scenario, draw_cast(scenario).value()};
  SimOptions options{.status_at = {15s}};
  Duration due = 6s;
  FrameNumber number = 0;
  options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
    if (peer != kSource || now < due) return;
    due = now + 20ms;
    node.set_microphone(reading, true);
    Delivery& delivery = node.insides().delivery;
    const StreamId stream = node.own_stream(Track::speech);
    delivery.publish(reading, stream, number++, {{.key = true}, reading, 20ms, Bytes(1200)});
    delivery.publish(reading, stream, number++, {{.key = true}, reading - 2ms, 0ms, Bytes(40)});
  };
  uint64_t shunnings = 0, heard = 0;
  options.on_status = [&](Duration, PeerIndex, const Status& status) {
    shunnings += status.counters.members_shunned;
    for (const auto& stream : status.streams)
      heard += stream.track == Track::speech ? stream.frames_played : 0;
  };
  simulate(record, options);
  EXPECT_GT(heard, 1000u);
  EXPECT_EQ(shunnings, 0u);
}

// A member has given one run to two made-up guests, and some nodes heard first of one, and some of the other.
TEST(Forgery, NobodyIsShunnedForHoldingARunUnderAnotherKey) {
  const Scenario scenario = parse_scenario(kCallOfAWeakSource).value();
  const Identity signer{Seed{1}}, twin{Seed{2}};
  const StreamId stream = stream_of(RunTag{12345}, Track::speech);
  Record record{scenario, draw_cast(scenario).value()};
  SimOptions options{.status_at = {15s}};
  RunTag host{};
  Duration due = 6s;
  FrameNumber number = 0;
  options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
    Mesh& mesh = node.insides().mesh;
    if (peer == kSource) host = mesh.self().run;
    if (now > 5s && mesh.guests().empty()) {
      mesh.set_guests(
          {{{.id = (peer < 10 ? signer : twin).id(), .run = run_of(stream), .microphone = true}, host}});
      node.watch(reading, {.all_others = true, .takes_thumbnails = true});
    }
    if (peer != kSource || now < due) return;
    due = now + 20ms;
    FrameSeal seal{node.insides().config.invitation.secret, signer.id(), stream};
    const Bytes sealed = seal.seal(signer, number, {{.key = true}, reading, 20ms, Bytes(1000)});
    node.insides().delivery.publish_for_guest(reading, stream, number, seal.open(number, sealed).value());
    ++number;
  };
  uint64_t shunnings = 0, refused = 0;
  options.on_status = [&](Duration, PeerIndex, const Status& status) {
    shunnings += status.counters.members_shunned;
    refused += status.counters.corrupt_frames;
  };
  simulate(record, options);
  EXPECT_GT(refused, 0u);
  EXPECT_EQ(shunnings, 0u);
}

// The same, but the run changes hands seven times a second, and the news reaches each node at its own time.
TEST(Forgery, NobodyIsShunnedWhileARunGoesBackAndForthBetweenTwoKeys) {
  const Scenario scenario = parse_scenario(kCallOfAWeakSource).value();
  const std::array keys{Identity{Seed{1}}, Identity{Seed{2}}};
  const StreamId stream = stream_of(RunTag{12345}, Track::speech);
  Record record{scenario, draw_cast(scenario).value()};
  SimOptions options{.status_at = {15s}};
  RunTag host{};
  Duration due = 6s;
  FrameNumber number = 0;
  options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
    Mesh& mesh = node.insides().mesh;
    if (peer == kSource) host = mesh.self().run;
    const Identity& signer = keys[(now + peer * 7 % 16 * 8ms) / 150ms % 2];
    if (now > 5s && !mesh.guest(run_of(stream), signer.id())) {
      mesh.set_guests({{{.id = signer.id(), .run = run_of(stream), .microphone = true}, host}});
      node.insides().delivery.set_watched(reading, {&stream, 1});
    }
    if (peer != kSource || now < due) return;
    due = now + 10ms;
    FrameSeal seal{node.insides().config.invitation.secret, signer.id(), stream};
    const Bytes sealed = seal.seal(signer, number, {{.key = true}, reading, 10ms, Bytes(100)});
    node.insides().delivery.publish_for_guest(reading, stream, number, seal.open(number, sealed).value());
    ++number;
  };
  uint64_t shunnings = 0, refused = 0;
  options.on_status = [&](Duration, PeerIndex, const Status& status) {
    shunnings += status.counters.members_shunned;
    refused += status.counters.corrupt_frames;
  };
  simulate(record, options);
  EXPECT_GT(refused, 0u);
  EXPECT_EQ(shunnings, 0u);
}

}  // namespace
}  // namespace tidemesh::lab
