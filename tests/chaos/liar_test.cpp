// A member that spoils every symbol that it is given to pass on, and members who falsely say so of others.

#include <gmock/gmock.h>

#include <atomic>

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

INSTANTIATE_TEST_SUITE_P(Seeds, ARelayThatCorruptsSymbols, testing::Values(1, 2, 3, 4));

TEST(ARelayThatCorruptsOnlySpeech, IsDroppedToo) {
  std::string call{kCall};
  call.replace(call.find("talking = 1"), 11, "talking = 4");
  // Among fewer, gateways send nearly all speech themselves, and the liar has next to none to spoil.
  call.replace(call.find("count = 44"), 10, "count = 90");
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

// Tells all its links that an honest member spoils symbols. Each pair has its own victim, all in one region.
class Slanderer : public Overlay {
 public:
  Slanderer(const DeliveryContext& context, Instant now, int number)
      : Overlay(context, now),
        lent_(context),
        victim_(fmt::format("honest-{}", number / 2 * 3)),
        next_lie_(now + kLiesAfter) {}

  void handle_timeout(Instant now) override {
    Overlay::handle_timeout(now);
    if (now < next_lie_) return;
    next_lie_ = now + 1s;
    for (const Peer member : lent_.mesh.members()) {
      if (lent_.mesh.member(member).name != victim_) continue;
      Bytes lie;
      Writer out{lie};
      write_message(out, Barred{lent_.mesh.member(member).run});
      for (const Peer peer : lent_.mesh.linked()) lent_.uplink.send_control(now, peer, lie, 0ms);
    }
  }

 private:
  const DeliveryContext lent_;
  const std::string victim_;
  Instant next_lie_;
};

std::atomic<int> slander_hearers = 0;

class Hearer : public Overlay {
 public:
  using Overlay::Overlay;

  void handle_payload(Instant now, Instant arrived, Peer from, ByteView payload) override {
    for (Reader in{payload}; !has_heard_ && !in.empty() && in.rest().front() < kFirstRelayRecord;) {
      has_heard_ = std::holds_alternative<Barred>(read_message(in).value());
      slander_hearers += has_heard_;
    }
    Overlay::handle_payload(now, arrived, from, payload);
  }

 private:
  bool has_heard_ = false;
};

std::unique_ptr<Delivery> honest_or_slanderer(const DeliveryContext& context, Instant now) {
  const std::string& name = context.mesh.self().name;
  if (!name.starts_with("liar")) return std::make_unique<Hearer>(context, now);
  return std::make_unique<Slanderer>(context, now, std::stoi(name.substr(name.find('-') + 1)));
}

TEST(TwentySlanderers, TakeWorkFromFewRelaysAndFramesFromNobody) {
  std::string call{kCall};
  call.replace(call.find("count = 1,"), 10, "count = 20,");
  call.replace(call.find("count = 44"), 10, "count = 30");
  const Scenario scenario = parse_scenario(call).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {.design = honest_or_slanderer});
  const Verdict verdict = judge(record, 1);

  int idle_victims = 0;
  for (size_t victim = 0; victim < 30; victim += 3) {
    const OfferedBytes& offered = record.peers[victim].offered;
    idle_victims += offered.total({27s, 30s}) < offered.total({9s, 12s}) / 2;
  }
  EXPECT_EQ(slander_hearers.exchange(0), 30);
  EXPECT_LE(idle_victims, 4) << "a quarter of their region";
  EXPECT_GT(verdict.figures["on_time"], 0.999);
  EXPECT_THAT(verdict.broken_promises, testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::lab
