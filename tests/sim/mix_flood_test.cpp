#include <gtest/gtest.h>

#include "receive/mix.h"
#include "relay/delivery.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// The phones have so little time to ask for repair that they take guardians.
constexpr std::string_view kCall = R"(
duration_s = 12
warmup_s = 8
network = { regions = ["a", "b", "c"], rtt_ms = [[10, 50, 80], [50, 10, 40], [80, 40, 10]], loss = 0.01, jitter_ms = 2 }
group = [
  { name = "office", count = 24, up_kbps = [10000, 40000], down_kbps = 300000, access_ms = [1, 3], nat = "none" },
  { name = "phone", count = 9, up_kbps = 1500, down_kbps = 30000, access_ms = 24, loss = 0.03, nat = "none" },
]
camera = [{ who = { group = "office", count = 12 } }]
)";

// As many copies as fit of a mix of one false frame, which any of them is enough to work out.
Bytes false_mixes(StreamId stream, Instant sent_at) {
  Mix mix;
  Bytes sum, payload;
  add_part(mix, sum, 0, {FrameHeader{stream, 200, 1, Stamp::of(sent_at)}, Bytes(1)});
  mix.sum = sum;
  for (Writer out{payload}; payload.size() + 20 < kMaxPayloadBytes;) write_mix(out, mix);
  return payload;
}

// Solving costs as much for a mix of ten bytes as for a full one, and so does checking what it gives.
TEST(MixFlood, ADatagramOfAHundredMixesIsSolvedThreeTimesAtMost) {
  const Scenario scenario = parse_scenario(kCall).value();
  Record record{scenario, draw_cast(scenario).value()};
  std::map<StreamId, Duration> clocks;  // how far each source's is ahead
  std::set<PeerIndex> flooded;
  uint64_t most_checks = 0;
  SimOptions options;
  options.on_turn = [&](Duration now, PeerIndex index, Node& node, Instant reading) {
    clocks[stream_of(node.insides().mesh.self().run, Track::video)] = reading.time_since_epoch() - now;
    if (now < 11s || most_checks > 0 || !flooded.insert(index).second) return;
    // It is not known here who its guardians are, nor which stream has the first seat.
    for (const Peer peer : node.insides().mesh.linked()) {
      for (const auto& [stream, ahead] : clocks) {
        const uint64_t before = node.status(reading).counters.corrupt_frames;
        const Bytes flood = false_mixes(stream, Instant{now + ahead});
        node.insides().delivery.handle_payload(reading, reading, peer, flood);
        most_checks = std::max(most_checks, node.status(reading).counters.corrupt_frames - before);
      }
    }
  };
  simulate(record, options);
  EXPECT_GT(most_checks, 0);
  EXPECT_LE(most_checks, 3);
}

}  // namespace
}  // namespace tidemesh::lab
