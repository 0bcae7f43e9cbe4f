#include <gtest/gtest.h>

#include "mesh/network.h"
#include "mesh/parts.h"

namespace tidemesh::test {
namespace {

constexpr auto kIn = DelaySample::Direction::in;

TEST(LoadProbe, LightensALoadAgainThatOverrunsTheLineTwice) {
  constexpr Duration kTolerance = 500us;
  LoadProbe::Lighter lighter{.peer = {}, .rate = Rate::from_kbps(2000)};
  EXPECT_FALSE(lighter.lighten(20ms, kTolerance));
  // One burst of other traffic is no reason.
  EXPECT_FALSE(lighter.lighten(1ms, kTolerance));
  EXPECT_FALSE(lighter.lighten(20ms, kTolerance));
  EXPECT_EQ(lighter.rate, Rate::from_kbps(2000));

  // By the lesser rise, to a load that would still show four tolerances.
  EXPECT_TRUE(lighter.lighten(8ms, kTolerance));
  EXPECT_EQ(lighter.rate, Rate::from_kbps(500));
}

// For minutes nobody can send a load that would tell.
TEST(LoadProbe, IsRepeatedUntilItCanTell) {
  Network network;
  network.jitter = 5ms;
  for (int i = 0; i < 3; ++i) network.add({.upload = Rate::from_kbps(400)});
  network.run_for(400s);
  const HiddenQueue& hidden = network[0].mesh->hidden_queue();
  ASSERT_TRUE(hidden.passed_inconclusively(kIn));
  ASSERT_GE(network[0].mesh->parts_->load_probe.tallies_[static_cast<size_t>(kIn)].tries, 24);

  network[0].wants = {network.add({.upload = Rate::from_kbps(100'000)})};
  network.run_until([&] { return !hidden.passed_inconclusively(kIn); }, 600s);
  EXPECT_FALSE(hidden.passed_inconclusively(kIn));
}

// A node whose downlink has passed a probe, and is then probed again.
struct AProbeAfterAPass : testing::Test {
  AProbeAfterAPass() {
    for (int i = 0; i < 3; ++i) network.add({});
    network.run_for(20s);
  }

  HiddenQueue& hidden() { return network[0].mesh->parts_->links.last_mile().hidden_queue(); }

  void probe(Duration rise) {
    LoadProbe& probe = network[0].mesh->parts_->load_probe;
    const Instant now = network.clock(0);
    LoadProbe::Trial& trial = probe.trial(kIn) = {.peer = network.peer(0, 1)};
    trial.floors.fill({0ms, LoadSender::kTimings, now - LoadSender::kPhase, now});
    trial.floors[Load::loaded].least = rise;
    probe.finish(now, kIn);
  }

  Network network;
};

// The links' floors are level all along, as on a transfer's plateau.
TEST_F(AProbeAfterAPass, TakesThePassBackIfItFailsWhileNoLinkWatches) {
  hidden().set_watched(kIn, false);
  ASSERT_TRUE(hidden().looks_idle(kIn));
  probe(2ms);
  EXPECT_FALSE(hidden().looks_idle(kIn));
  EXPECT_TRUE(hidden().needs_load_probe(network.clock(0), kIn));
  // A link that was shown idle by that pass meets its floor again.
  hidden().set_watched(kIn, true);
  EXPECT_GT(hidden().at_most(kIn), 0ms);

  hidden().set_probe(kIn, {.passed_at = network.clock(0), .nearest_rtt = hidden().nearest_rtt()});
  EXPECT_EQ(hidden().at_most(kIn), 0ms);
}

TEST_F(AProbeAfterAPass, LeavesThePassIfItFailsWhileLinksWatch) {
  probe(2ms);
  EXPECT_EQ(hidden().at_most(kIn), 0ms);
  hidden().set_watched(kIn, false);
  EXPECT_TRUE(hidden().looks_idle(kIn));
}

// Its members' probes are too light to tell by themselves, and only one of them can probe at a time.
struct ASiteUnderJitter : testing::Test {
  ASiteUnderJitter() {
    network.jitter = 10ms;
    for (int i = 0; i < 6; ++i) network.add({.upload = Rate::from_kbps(6000)});
    network.run_for(20s);
    first = network.add({.nat = Reach::cone});
    for (int more = 0; more < 9; ++more) network.add({.nat = Reach::cone, .lan_of = first});
  }

  Network network;
  size_t first = 0;
};

TEST_F(ASiteUnderJitter, TestsItsLineWithinSecondsOfItsStart) {
  const HiddenQueue& hidden = network[first].mesh->hidden_queue();
  const auto is_tested = [&] {
    return hidden.probed_at(kIn) != kLongAgo && !hidden.passed_inconclusively(kIn);
  };
  EXPECT_LT(to_seconds(network.run_until(is_tested, 60s)), 6.5);
}

TEST_F(ASiteUnderJitter, KeepsATallyWhenAColleaguesPassTellsNoMore) {
  LoadProbe& probe = network[first].mesh->parts_->load_probe;
  LoadTally& rises = probe.tallies_[static_cast<size_t>(kIn)].rises;
  network.run_for(3s);
  const Peer colleague = *network.peer(first, first + 1);
  rises.add(*network.peer(first, 0), 0ms, 1ms, 500us);
  probe.handle(network.clock(first), colleague, Probed{.direction = kIn});
  EXPECT_FALSE(rises.empty());
  probe.handle(network.clock(first), colleague, Probed{.direction = kIn, .conclusive = true});
  EXPECT_TRUE(rises.empty());
}

// A node whose downlink has yet to pass, and which is given the timings of each probe.
struct AnUntestedDownlink : testing::Test {
  static constexpr Rate kFullLoad = LoadSender::kMostRate;  // would raise a queue by 1 ms

  AnUntestedDownlink() {
    for (int i = 0; i < 4; ++i) network.add({});
    network.run_for(20s);
    hidden().set_probe(kIn, {});
    probe().trial(kIn) = {};
    probe().vouchers_ = {};
  }

  HiddenQueue& hidden() { return network[0].mesh->parts_->links.last_mile().hidden_queue(); }
  LoadProbe& probe() { return network[0].mesh->parts_->load_probe; }
  bool has_passed() { return hidden().probed_at(kIn) != kLongAgo; }

  void probe_with(size_t host, Rate load, Duration rise) {
    const Instant now = network.clock(0);
    LoadProbe::Trial& trial = probe().trial(kIn);
    trial.peer = network.peer(0, host);
    trial.lead = 100ms;
    trial.expected = load;
    trial.paddings = static_cast<size_t>(load.bytes_in(LoadSender::load_length(trial.lead))) /
                     LoadSender::kPaddingPacketBytes;
    trial.floors.fill({0ms, LoadSender::kTimings, now - LoadSender::kPhase, now});
    trial.floors[Load::loaded].least = rise;
    probe().finish(now, kIn);
  }

  Network network;
};

TEST_F(AnUntestedDownlink, DoesNotPassByRisesThatAreOnlyJustWithinTheTolerance) {
  for (const size_t host : {1, 2, 3}) probe_with(host, kFullLoad, 350us);
  ASSERT_LE(probe().trial(kIn).failures, 1) << "those rises are beyond the tolerance";
  EXPECT_FALSE(has_passed());
  for (const size_t host : {1, 2}) probe_with(host, kFullLoad, 100us);
  EXPECT_TRUE(has_passed());
}

TEST_F(AnUntestedDownlink, NeedsTwoPassesThatCouldTell) {
  probe_with(1, kFullLoad * 0.1, 0ms);
  probe_with(2, kFullLoad, 0ms);
  EXPECT_FALSE(has_passed());
  probe_with(3, kFullLoad, 0ms);
  EXPECT_TRUE(has_passed());
}

// Its links seem to jitter too much for any probe to tell.
struct AStallingDownlink : AnUntestedDownlink {
  AStallingDownlink() {
    network.jitter = 20ms;
    network.run_for(10s);
    hidden().set_probe(kIn, {});
    probe().trial(kIn) = {};
    probe().vouchers_ = {};
  }

  // A stall lets go of all that it held at once, so the delays of those are a millisecond apart.
  void probe_with_stall_in(Load::Phase held, size_t host, Duration rise) {
    const Instant now = network.clock(0);
    LoadProbe::Trial& trial = probe().trial(kIn);
    trial.peer = network.peer(0, host);
    trial.lead = 100ms;
    trial.expected = kFullLoad;
    trial.paddings = static_cast<size_t>(kFullLoad.bytes_in(LoadSender::load_length(trial.lead))) /
                     LoadSender::kPaddingPacketBytes;
    trial.floors = {};
    for (const Load::Phase phase : {Load::before, Load::loaded, Load::after}) {
      const Duration floor = phase == Load::loaded ? rise : 0ms;
      for (int i = 0; i < LoadSender::kTimings; ++i)
        trial.floors[phase].add(now + i * 1ms, floor + (phase == held ? 15ms + i * 1ms : i * 50us));
    }
    probe().finish(now, kIn);
  }
};

TEST_F(AStallingDownlink, PassesByThePhasesThatNoStallHasHeld) {
  probe_with_stall_in(Load::before, 1, 0ms);
  probe_with_stall_in(Load::after, 2, 0ms);
  EXPECT_TRUE(has_passed());
  EXPECT_FALSE(hidden().passed_inconclusively(kIn));
}

TEST_F(AStallingDownlink, DoesNotPassIfThosePhasesShowARise) {
  for (const size_t host : {1, 2, 3, 1, 2, 3}) probe_with_stall_in(Load::after, host, 1ms);
  EXPECT_FALSE(has_passed());
}

TEST_F(AStallingDownlink, IsSoonProbedAgainHoweverOftenAStallSpoilsThat) {
  for (int i = 0; i < 8; ++i) probe_with_stall_in(Load::loaded, 1, 0ms);
  EXPECT_FALSE(has_passed());
  EXPECT_LT(probe().trial(kIn).next_at, network.clock(0) + 1s);
}

// By then a standing queue may have given way, and would seem not to have risen.
TEST_F(AnUntestedDownlink, SendsNoTimingThatAStallHasPartedFromItsLoad) {
  const auto sent_after_load = [&](Duration stall) {
    LoadSender sender{network[0].mesh->parts_->links, probe().sender_.budgets_};
    const auto send_at = [&](Instant at) {
      sender.handle_timeout(at);
      int count = 0;
      for (Datagram out; sender.poll_transmit(at, out);) ++count;
      return count;
    };
    Instant now = network.clock(0);
    const Instant load_ends = now + LoadSender::kPhase + LoadSender::load_length(100ms);
    sender.plan(now, *network.peer(0, 1), {100ms, kFullLoad}, false);
    for (; now <= load_ends; now += 1ms) send_at(now);
    int count = 0;
    for (now += stall; now < load_ends + 100ms; now += 1ms) count += send_at(now);
    return count;
  };
  EXPECT_EQ(sent_after_load(5ms), LoadSender::kTimings / 2 - 1);
  EXPECT_EQ(sent_after_load(40ms), 0);
}

TEST_F(ASiteUnderJitter, MustMakeUpForAColleaguesFailure) {
  network.run_for(30s);
  const LoadProbe::Trial& colleagues = network[first + 1].mesh->parts_->load_probe.trial(kIn);
  const int owed = colleagues.failures;
  LoadProbe& probe = network[first].mesh->parts_->load_probe;
  const Instant now = network.clock(first);
  LoadProbe::Trial& trial = probe.trial(kIn) = {.peer = network.peer(first, 0)};
  trial.floors.fill({0ms, LoadSender::kTimings, now - LoadSender::kPhase, now});
  trial.floors[Load::loaded].least = 3ms;
  probe.finish(now, kIn);
  network.run_for(200ms);
  EXPECT_EQ(colleagues.failures, owed + 1);
}

}  // namespace
}  // namespace tidemesh::test
