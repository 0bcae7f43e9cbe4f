// How long a recording's end waits for the tallies of a simulated call, and what they cost its frames.
// Two members record from the end of the warm-up, and each ends a recording every 5 s.
//
//   bench_tallies_in_a_call scenarios/daily-call.toml SEED THREADS SECONDS

#include <algorithm>

#include "judge/judge.h"
#include "node/node.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kEndsApart = 5s;
constexpr Duration kLongestWait = 4s;
constexpr Duration kLookEvery = 100ms;

struct Recorder {
  PeerIndex peer;
  Duration end_at;
  bool has_begun = false;
  std::optional<Instant> end{};
  Instant look_at = kLongAgo;

  void take_turn(Duration now, Node& node, Instant reading) {
    if (!has_begun && now >= end_at - kEndsApart) {
      has_begun = true;
      node.keep_speech(reading, true);
    }
    if (now < end_at || reading < look_at) return;
    look_at = reading + kLookEvery;
    end = end.value_or(reading);
    const std::vector<UnknownSpan> spans = node.unknown_speech(reading, end);
    if (reading < *end + kLongestWait && std::ranges::any_of(spans, &UnknownSpan::is_awaited)) return;
    fmt::print("member {} at {} s: waited {} ms; {} unknown, of whom {} were overdue before\n", peer,
               end_at / 1s, (reading - *end) / 1ms, spans.size(), node.unknown_speech(reading).size());
    end.reset();
    end_at += kEndsApart;
  }
};

void play(Scenario scenario, uint64_t seed, unsigned threads, Duration length) {
  scenario.seed = seed;
  scenario.duration = scenario.warmup + length;
  Record record{scenario, draw_cast(scenario).value()};
  Random random{seed};
  const auto anybody = [&] { return static_cast<PeerIndex>(random.below(record.cast.peers.size())); };
  std::array recorders{Recorder{anybody(), scenario.warmup + kEndsApart},
                       Recorder{anybody(), scenario.warmup + kEndsApart}};
  SimOptions options{.threads = threads};
  options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
    for (Recorder& recorder : recorders) {
      if (recorder.peer == peer) recorder.take_turn(now, node, reading);
    }
  };
  simulate(record, options);
  const Verdict verdict = judge(record, threads);
  for (const char* figure : {"served_pairs", "on_time"})
    fmt::print("{}: {}\n", figure, verdict.figures[figure].value_or(0));
}

}  // namespace
}  // namespace tidemesh::lab

int main(int count, char** words) {
  using namespace tidemesh;
  const Result<lab::Scenario> scenario =
      count == 5 ? lab::load_scenario(words[1])
                 : fail("usage: bench_tallies_in_a_call SCENARIO SEED THREADS SECONDS");
  if (!scenario) {
    fmt::print(stderr, "{}\n", scenario.error().message);
    return 2;
  }
  lab::play(*scenario, std::strtoull(words[2], nullptr, 10),
            static_cast<unsigned>(std::max(std::atoi(words[3]), 1)),
            std::clamp(std::atoi(words[4]), 1, 3600) * 1s);
}
