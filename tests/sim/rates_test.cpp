#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/algorithms.h"
#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::IsEmpty;
using testing::Lt;

constexpr std::string_view kCall = R"(
name = "rates"
duration_s = 40
warmup_s = 8
event = [{{ at_s = 10, for_s = 20, do = "set", {accident} }}]
[network]
regions = ["east", "west"]
rtt_ms = [[4, 30], [30, 4]]
loss = 0.02
jitter_ms = 2
[[group]]
name = "speakers"
count = {speakers}
up_kbps = 12000
down_kbps = 50000
access_ms = [2, 5]
buffer_ms = 400
[[group]]
name = "listeners"
count = {listeners}
up_kbps = 12000
down_kbps = 50000
access_ms = [2, 5]
buffer_ms = 400
[[camera]]
who = {{ group = "speakers", count = {speakers} }}
max_kbps = 400
min_kbps = 100
fps = 30
trace = "mixed"
talking = 1
)";

// A meeting with one accident from 10 to 30 s, and every node's status in each second.
class Meeting {
 public:
  Meeting(size_t speakers, size_t listeners, std::string_view accident, SimOptions options = {}) {
    const Scenario scenario =
        parse_scenario(fmt::format(kCall, fmt::arg("accident", accident), fmt::arg("speakers", speakers),
                                   fmt::arg("listeners", listeners)))
            .value();
    Record record{scenario, draw_cast(scenario).value()};
    for (Duration at = 8s; at < 40s; at += 1s) options.status_at.insert(at);
    options.on_status = [&](Duration now, PeerIndex, const Status& status) {
      statuses_.emplace(now, status);
    };
    simulate(record, options);
    verdict_ = judge(record, 1);
    for (const PeerLog& log : record.peers) {
      obedient_.push_back(log.counters.back().counters.policed_frames == 0);
      for (const auto& frame : log.sent) {
        if (frame.number && frame.at >= 10s) accepted_ = accepted_ + Rate::of(frame.bytes, 30s);
      }
    }
  }

  const Verdict& verdict() const { return verdict_; }

  // The share of frames played on time, over the cameras that no node had to police.
  double played_of_obedient_cameras() const {
    Tally frames;
    for (size_t peer = 0; peer < obedient_.size(); ++peer) {
      if (obedient_[peer]) frames += verdict_.detail.by_source[peer].eligible.frames;
    }
    return frames.share().value();
  }

  // All frames that nodes took from their applications, speech included.
  Rate accepted() const { return accepted_; }

  // What `read` finds in each status of that stretch, if anything.
  std::vector<double> collect(Duration from, Duration to, const auto& read) const {
    std::vector<double> values;
    for (auto each = statuses_.lower_bound(from); each != statuses_.lower_bound(to); ++each) {
      if (const std::optional<double> value = read(each->second)) values.push_back(*value);
    }
    EXPECT_FALSE(values.empty());
    return values;
  }

  std::vector<double> targets(Duration from, Duration to) const {
    return collect(from, to, [](const Status& status) {
      return status.target > Rate{} ? std::optional{status.target.kbps()} : std::nullopt;
    });
  }

  // How many streams are in that state at each node.
  std::vector<double> count(StreamState state, Duration from, Duration to) const {
    return collect(from, to, [&](const Status& status) {
      return static_cast<double>(std::ranges::count(status.streams, state, &StreamStatus::state));
    });
  }

 private:
  std::multimap<Duration, Status> statuses_;
  Rate accepted_;
  Verdict verdict_;
  std::vector<bool> obedient_;  // by peer
};

double spread(const std::vector<double>& values) {
  return std::ranges::max(values) / std::ranges::min(values);
}
double policed(const Status& status) { return static_cast<double>(status.counters.policed_frames); }

double upload_kbps(const Status& status) { return status.upload.kbps(); }
double capacity_kbps(const Status& status) { return status.capacity.kbps(); }

double speech_playing(const Status& status) {
  return std::ranges::all_of(status.streams, [](const StreamStatus& stream) {
    return stream.track != Track::speech || stream.state == StreamState::playing;
  });
}

// Whether, from the most wanted camera to the least, none is better off than the one before, and none is
// shed while another keeps its top layer.
double sheds_in_order(const Status& status) {
  std::vector<StreamState> states;
  for (const StreamStatus& stream : status.streams) {
    if (stream.track == Track::video) states.push_back(stream.state);
  }
  const bool too_soon = contains(states, StreamState::shed) && contains(states, StreamState::playing);
  return std::ranges::is_sorted(states) && !too_soon;
}

constexpr std::string_view kUntoldShortage = "up_kbps = 5000, told = false";

TEST(Rates, DISABLED_AnUntoldShortageIsSharedEquallyAndRatesReturnAfterIt) {
  const Meeting meeting{10, 14, kUntoldShortage};
  EXPECT_THAT(meeting.targets(8s, 10s), Each(400));
  EXPECT_THAT(meeting.targets(20s, 30s), Each(AllOf(Gt(130), Lt(330))));
  EXPECT_LT(spread(meeting.targets(20s, 30s)), 1.2);
  EXPECT_THAT(meeting.targets(36s, 40s), Each(400));
  EXPECT_THAT(meeting.verdict().broken_promises, IsEmpty());
}

TEST(Rates, DISABLED_AnEncoderThatIsLateAndOvershootsSettlesAndIsNeverPoliced) {
  const Meeting meeting{10, 14, kUntoldShortage, {.encoder{.lag = 1s, .overshoot = 1.2}}};
  EXPECT_LT(spread(meeting.targets(20s, 30s)), 1.2);
  EXPECT_THAT(meeting.collect(39s, 40s, policed), Each(0));
  EXPECT_THAT(meeting.verdict().broken_promises, IsEmpty());
}

TEST(Rates, DISABLED_WithNoCapsEachNodeFindsWhatItsLinkCanSpareAndFindsItAgainWhenThatChanges) {
  const Meeting meeting{8, 16, "up_kbps = 6000", {.caps_told = false}};
  const auto spares_part_of = [](double link_kbps) {
    return Each(AllOf(Gt(0.75 * link_kbps), Lt(0.85 * link_kbps)));
  };
  EXPECT_THAT(meeting.collect(8s, 10s, capacity_kbps), spares_part_of(12'000));
  EXPECT_THAT(meeting.collect(20s, 30s, upload_kbps), Each(Lt(0.85 * 6000)));
  EXPECT_THAT(meeting.collect(36s, 40s, capacity_kbps), spares_part_of(12'000));
  EXPECT_THAT(meeting.targets(20s, 30s), Each(Lt(330)));
  EXPECT_THAT(meeting.targets(37s, 40s), Each(400));
  EXPECT_THAT(meeting.verdict().broken_promises, IsEmpty());
}

TEST(Rates, ACameraOnAThinUplinkSendsOnceAndKeepsItsFullRate) {
  const Meeting meeting{1, 30, R"(who = { group = "speakers" }, up_kbps = 1400)"};
  EXPECT_THAT(meeting.targets(20s, 30s), Each(400));
  const auto copies = [](const Status& status) {
    return status.target > Rate{} ? std::optional{status.upload / status.target} : std::nullopt;
  };
  EXPECT_THAT(meeting.collect(20s, 30s, copies), Each(Lt(3)));
  EXPECT_THAT(meeting.verdict().broken_promises, IsEmpty());
}

TEST(Rates, AnApplicationThatIgnoresItsTargetIsPolicedAtItsOwnNode) {
  const Meeting meeting{1, 5, "loss = 0.01", {.encoder{.overshoot = 5}}};
  EXPECT_GT(std::ranges::max(meeting.collect(39s, 40s, policed)), 500);
  EXPECT_THAT(meeting.accepted().kbps(), AllOf(Gt(400), Lt(650)));
}

TEST(Rates, AnApplicationThatIgnoresItsTargetInAShortageCostsTheOthersLittleRateAndNoFrames) {
  const EncoderHabits deaf{.lag = 1h, .overshoot = 20};
  const Meeting fair{10, 14, kUntoldShortage};
  const Meeting abused{10, 14, kUntoldShortage, {.odd_encoders{{0, deaf}}}};
  EXPECT_GT(std::ranges::min(abused.targets(20s, 30s)), 0.85 * std::ranges::min(fair.targets(20s, 30s)));
  EXPECT_THAT(abused.collect(39s, 40s, policed), testing::Contains(Gt(0)).Times(1));
  EXPECT_GT(abused.played_of_obedient_cameras(), fair.played_of_obedient_cameras() - 0.01);
}

TEST(Rates, AShortDownlinkKeepsSpeechThenShedsTopLayersThenTheLeastWantedCameras) {
  const Meeting meeting{
      8, 6, R"(who = { group = "listeners", count = 1 }, down_kbps = 3000)", {.encoder{.layered = true}}};
  EXPECT_GT(std::ranges::max(meeting.count(StreamState::thinned, 20s, 30s)), 2);
  EXPECT_GT(std::ranges::max(meeting.count(StreamState::shed, 20s, 30s)), 0);
  EXPECT_THAT(meeting.collect(20s, 30s, sheds_in_order), Each(1));
  EXPECT_THAT(meeting.collect(14s, 30s, speech_playing), Each(1));
  EXPECT_THAT(meeting.count(StreamState::thinned, 35s, 40s), Each(0));
}

TEST(Rates, ADownlinkThatIsALittleShortLosesTopLayersAndNoCamera) {
  const Meeting meeting{
      8, 6, R"(who = { group = "listeners", count = 1 }, down_kbps = 3600)", {.encoder{.layered = true}}};
  EXPECT_GT(std::ranges::max(meeting.count(StreamState::thinned, 20s, 30s)), 0);
  EXPECT_THAT(meeting.count(StreamState::shed, 20s, 30s), Each(0));
  EXPECT_THAT(meeting.collect(20s, 30s, sheds_in_order), Each(1));
}

TEST(Rates, ADownlinkThatIsFarTooShortKeepsSpeechAndThinsTheCamerasThatItKeeps) {
  const Meeting meeting{
      8, 6, R"(who = { group = "listeners", count = 1 }, down_kbps = 2000)", {.encoder{.layered = true}}};
  EXPECT_GT(std::ranges::max(meeting.count(StreamState::thinned, 20s, 30s)), 2);
  EXPECT_GT(std::ranges::max(meeting.count(StreamState::shed, 20s, 30s)), 2);
  EXPECT_THAT(meeting.collect(20s, 30s, sheds_in_order), Each(1));
  EXPECT_THAT(meeting.collect(14s, 30s, speech_playing), Each(1));
}

TEST(Rates, AShortDownlinkShedsCamerasDragsNobodyDownAndGetsThemBack) {
  const Meeting meeting{8, 6, R"(who = { group = "listeners", count = 1 }, down_kbps = 2000)"};
  EXPECT_THAT(meeting.targets(8s, 40s), Each(400));
  const std::vector<double> shed = meeting.count(StreamState::shed, 20s, 21s);
  EXPECT_EQ(std::ranges::count(shed, 0), 13);
  EXPECT_THAT(std::ranges::max(shed), AllOf(Gt(4), Lt(8)));
  EXPECT_THAT(meeting.count(StreamState::playing, 16s, 30s), Each(Gt(1)));
  EXPECT_THAT(meeting.count(StreamState::shed, 34s, 40s), Each(0));
}

TEST(Rates, BetweenTwoPeopleAShortDownlinkSlowsTheCameraInstead) {
  const Meeting meeting{1, 1, R"(who = { group = "listeners" }, down_kbps = 400)"};
  EXPECT_THAT(meeting.targets(20s, 30s), testing::Contains(Lt(300)).Times(Gt(7)));
  EXPECT_THAT(meeting.count(StreamState::shed, 8s, 40s), Each(0));
  EXPECT_THAT(meeting.targets(37s, 40s), Each(400));
}

}  // namespace
}  // namespace tidemesh::lab
