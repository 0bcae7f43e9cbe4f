#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "judge/feeds.h"
#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using testing::IsEmpty;

// The cameras' traces have a key frame every 2 s.
constexpr std::string_view kCall = R"(
duration_s = {duration_s}
warmup_s = 12
spotlight_every_s = {spotlight_every_s}
[network]
regions = ["miami", "chicago", "london"]
rtt_ms = [[4, 38, 110], [38, 4, 99], [110, 99, 4]]
loss = {loss}
jitter_ms = 2
[[group]]
name = "office"
count = 30
up_kbps = 30000
down_kbps = 100000
access_ms = [2, 6]
large = 1
[[group]]
name = "last"
count = {site}
site = {site}
regions = {{ miami = 1 }}
up_kbps = 2000
down_kbps = {down_kbps}
access_ms = 6
large = {large}
[[camera]]
who = {{ group = "office", count = 8 }}
thumbnail_kbps = 60
trace = "constant"
)";

Record play(const std::string& toml) {
  const Scenario scenario = parse_scenario(toml).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  return record;
}

TEST(Thumbnails, ANewSpotlightIsSharpWithinHalfASecondForOneKeyFrameAndNeverStops) {
  using namespace fmt::literals;
  const Record record = play(fmt::format(kCall, "duration_s"_a = 30, "spotlight_every_s"_a = 3.1,
                                         "loss"_a = 0, "site"_a = 1, "down_kbps"_a = 100000, "large"_a = 1));
  const Verdict verdict = judge(record, 1);
  EXPECT_THAT(verdict.broken_promises, IsEmpty());
  EXPECT_EQ(verdict.figures["served_pairs"], 1);
  EXPECT_LE(verdict.figures["switch_s"].value(), 0.5);

  const PeerLog& viewer = record.peers.back();
  for (const WatchChange& watch : viewer.watches) {
    if (watch.at < record.scenario.warmup) continue;
    // One that comes sooner than the trace's own was asked for.
    size_t asked_for = 0;
    Duration key_at{};
    const std::vector<SentFrame>& sent = record.peers[watch.cameras.front()].sent;
    for (const SentFrame& frame : sent) {
      if (!frame.key || track_of(frame.stream) != Track::video) continue;
      asked_for += Span{watch.at, watch.at + 3s}.contains(frame.at) && frame.at - key_at < 1990ms;
      key_at = frame.at;
    }
    EXPECT_LE(asked_for, 1);
  }

  // As a page does, it shows each camera in the size that last gave a key frame.
  struct Tile {
    StreamId stream{};
    Duration painted_at{};
  };
  std::map<RunTag, Tile> tiles;
  const Feeds feeds{record};
  for (const PlayedFrame& frame : viewer.played) {
    const Feeds::Stream& stream = *feeds.find(frame.stream);
    Tile& tile = tiles[run_of(frame.stream)];
    if (feeds.all()[stream.feed].frames[stream.between(frame.number, frame.number)[0].place].key)
      tile.stream = frame.stream;
    if (tile.stream != frame.stream) continue;
    EXPECT_TRUE(frame.at < record.scenario.warmup || frame.at - tile.painted_at < 150ms)
        << to_seconds(frame.at);
    tile.painted_at = frame.at;
  }
}

TEST(Thumbnails, AShortDownlinkKeepsEveryCameraAndSomeInFull) {
  using namespace fmt::literals;
  for (const int site : {1, 3}) {
    const Record record =
        play(fmt::format(kCall, "duration_s"_a = 30, "spotlight_every_s"_a = 6000, "loss"_a = 0.02,
                         "site"_a = site, "down_kbps"_a = 3200, "large"_a = 8));
    std::map<StreamId, int> played;
    for (const PlayedFrame& frame : record.peers.back().played) played[frame.stream] += frame.at >= 25s;
    std::set<RunTag> moving;
    size_t in_full = 0;
    for (const auto& [stream, frames] : played) {
      const bool full = track_of(stream) == Track::video;
      if (frames < 0.95 * 5 * (full ? 30 : 15)) continue;
      moving.insert(run_of(stream));
      in_full += full;
    }
    EXPECT_EQ(moving.size(), 8) << site;
    EXPECT_GE(in_full, 1) << site;
  }
}

}  // namespace
}  // namespace tidemesh::lab
