// A member that spoils every symbol that it is given to pass on.

#include <gmock/gmock.h>

#include "judge/judge.h"
#include "overview/digest.h"
#include "relay/overlay.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

constexpr std::string_view kCall = R"(
duration_s = 30
warmup_s = 8
network = { regions = ["a", "b", "c"], rtt_ms = [[4, 30, 40], [30, 4, 30], [40, 30, 4]], loss = 0.01, jitter_ms = 2 }
group = [
  { name = "honest", count = 44, up_kbps = 6000, down_kbps = 100000, access_ms = 4, nat = "cone" },
  { name = "liar", count = 1, up_kbps = 6000, down_kbps = 100000, access_ms = 3, nat = "cone" },
]
camera = [{ who = { group = "honest", count = 4 }, talking = 1 }]
)";
constexpr Duration kLiesAfter = 8s;

class Liar : public Overlay {
 public:
  Liar(const DeliveryContext& context, Instant now, std::optional<Track> only)
      : Overlay(context, now), lies_from_(now + kLiesAfter), only_(only) {}

  void handle_payload(Instant now, Instant arrived, Peer from, ByteView payload) override {
    Bytes spoilt{payload.begin(), payload.end()};
    const std::optional<Forward> order = forward_in(payload);
    if (order && now >= lies_from_ && (!only_ || only_ == track_of(order->symbol.frame.stream))) {
      // It keeps the true symbol for itself, or it would be the first to break off with its distributor.
      Overlay::handle_payload(now, arrived, from, order->symbol_record);
      spoilt[order->symbol.payload.data() - payload.data()] ^= 0x55;
    }
    Overlay::handle_payload(now, arrived, from, spoilt);
  }

 private:
  static std::optional<Forward> forward_in(ByteView payload) {
    Reader in{payload};
    while (!in.empty() && (in.rest().front() < kFirstRelayRecord || in.rest().front() == kDigestRecord)) {
      if (in.rest().front() == kDigestRecord)
        overview::read_digest(in).value();
      else
        read_message(in).value();
    }
    if (in.empty()) return std::nullopt;
    const MediaRecord record = read_media_record(in).value();
    const Forward* order = std::get_if<Forward>(&record);
    return order ? std::optional{*order} : std::nullopt;
  }

  const Instant lies_from_;
  const std::optional<Track> only_;
};

template <Track... only>
std::unique_ptr<Delivery> honest_or_liar(const DeliveryContext& context, Instant now) {
  if (context.mesh.self().name.starts_with("liar"))
    return std::make_unique<Liar>(context, now, std::optional<Track>{only...});
  return std::make_unique<Overlay>(context, now);
}

uint64_t frames_spoilt_by(const Record& record, Duration time) {
  uint64_t total = 0;
  for (const PeerLog& log : record.peers) {
    uint64_t count = 0;
    for (const CounterSample& sample : log.counters) {
      if (sample.at <= time) count = sample.counters.corrupt_frames;
    }
    total += count;
  }
  return total;
}

class ARelayThatCorruptsSymbols : public testing::TestWithParam<uint64_t> {};

TEST_P(ARelayThatCorruptsSymbols, GetsNoWrongFramePlayedAndIsDropped) {
  Scenario scenario = parse_scenario(kCall).value();
  scenario.seed = GetParam();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {.design = honest_or_liar<>});
  const Verdict verdict = judge(record, 1);

  EXPECT_FALSE(verdict.wrong_or_late);
  EXPECT_GT(frames_spoilt_by(record, 20s), 0u);
  EXPECT_EQ(frames_spoilt_by(record, 30s), frames_spoilt_by(record, 20s));
  EXPECT_GT(verdict.figures["on_time"], 0.99);
  EXPECT_THAT(verdict.broken_promises, testing::Each(testing::HasSubstr("liar")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ARelayThatCorruptsSymbols, testing::Values(1, 2, 3));
INSTANTIATE_TEST_SUITE_P(DISABLED_Late, ARelayThatCorruptsSymbols, testing::Values(4));

TEST(ARelayThatCorruptsOnlySpeech, IsDroppedToo) {
  std::string call{kCall};
  call.replace(call.find("talking = 1"), 11, "talking = 4");
  const Scenario scenario = parse_scenario(call).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {.design = honest_or_liar<Track::speech>});
  const Verdict verdict = judge(record, 1);

  EXPECT_GT(frames_spoilt_by(record, 20s), 0u);
  EXPECT_EQ(frames_spoilt_by(record, 30s), frames_spoilt_by(record, 20s));
  EXPECT_GT(verdict.figures["speech_on_time"], 0.99);
  EXPECT_FALSE(verdict.wrong_or_late);
  EXPECT_THAT(verdict.broken_promises, testing::Each(testing::HasSubstr("liar")));
}

}  // namespace
}  // namespace tidemesh::lab
