// How long saving and whole answers take during a simulated call, and what that costs its frames.
// After the warm-up, some members write and some read. Then all vote within 5 s, and then all read at once.
//
//   bench_record_in_a_call scenarios/daily-call.toml SEED THREADS

#include <algorithm>
#include <map>

#include "judge/judge.h"
#include "meeting/meeting.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using Verb = meeting::Action::Verb;

enum class Deed : uint8_t { message, answer, ballot, crowds_answer };
constexpr std::array kNames{"saving a message", "a whole answer", "saving a ballot, as all vote",
                            "a whole answer, as all ask"};
constexpr std::array<Duration, 4> kLimits{1s, 2s, 1s, 2s};
constexpr size_t kWriters = 20;
constexpr Duration kPhase = 5s;

struct Errand {
  Deed deed;
  Duration due;
  std::optional<Instant> begun{};
  meeting::EntryId entry = 0;
  bool is_over = false;
  std::optional<Duration> took{};  // nothing if it was refused, was not whole, or never ended

  void pursue(Duration now, meeting::Meeting& meeting, Instant reading) {
    if (is_over || now < due) return;
    const bool writes = deed == Deed::message || deed == Deed::ballot;
    if (!begun && writes) {
      const Verb verb = deed == Deed::message ? Verb::say : Verb::vote;
      entry = meeting.act(reading, {.verb = verb, .text = "Yes"}).value_or(0);
      is_over = entry == 0;
    }
    begun = begun.value_or(reading);
    if (writes) {
      if (meeting.history().holdings().is_saved(entry)) end(reading - *begun);
    } else if (const auto verdict = meeting.verdict(meeting::Matter::chat, *begun, reading)) {
      end(verdict->is_whole() && !verdict->as_of ? std::optional{reading - *begun} : std::nullopt);
    }
  }

  void end(std::optional<Duration> time) {
    is_over = true;
    took = time;
  }
};

std::vector<std::vector<Errand>> draw_errands(const Record& record) {
  Random random{record.scenario.seed};
  const Duration start = record.scenario.warmup;
  const auto within_phase = [&] { return Duration{1ms * random.below(kPhase / 1ms)}; };
  std::vector<std::vector<Errand>> errands(record.cast.peers.size());
  for (size_t count = 0; count < kWriters; ++count) {
    for (const Deed deed : {Deed::message, Deed::answer})
      errands[random.below(errands.size())].push_back({deed, start + within_phase()});
  }
  for (std::vector<Errand>& own : errands) {
    own.push_back({Deed::ballot, start + kPhase + within_phase()});
    own.push_back({Deed::crowds_answer, start + 3 * kPhase});
  }
  return errands;
}

void report(const std::vector<std::vector<Errand>>& errands) {
  std::map<Deed, std::vector<Duration>> times;
  std::map<Deed, size_t> failures;
  for (const Errand& errand : errands | std::views::join) {
    if (errand.took) times[errand.deed].push_back(*errand.took);
    failures[errand.deed] += errand.begun && !errand.took ? 1 : 0;
  }
  for (auto& [deed, all] : times) {
    std::ranges::sort(all);
    const auto place = static_cast<size_t>(deed);
    fmt::print("{}: median {} ms, p90 {}, longest {}; {} of {} over the limit, and {} more failed\n",
               kNames[place], all[all.size() / 2] / 1ms, all[all.size() * 9 / 10] / 1ms, all.back() / 1ms,
               all.end() - std::ranges::lower_bound(all, kLimits[place]), all.size(), failures[deed]);
  }
}

void play(Scenario scenario, uint64_t seed, unsigned threads) {
  scenario.seed = seed;
  scenario.duration = scenario.warmup + 4 * kPhase;
  Record record{scenario, draw_cast(scenario).value()};
  std::vector<std::vector<Errand>> errands = draw_errands(record);
  bool has_asked = false;
  SimOptions options{.threads = threads};
  options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
    if (peer == record.cast.doors.front() && now >= scenario.warmup && !has_asked)
      has_asked = node.meeting().act(reading, {.verb = Verb::ask, .text = "Move?"}).has_value();
    for (Errand& errand : errands[peer]) errand.pursue(now, node.meeting(), reading);
  };
  simulate(record, options);
  report(errands);
  const Verdict verdict = judge(record, threads);
  for (const char* figure : {"served_pairs", "on_time"})
    fmt::print("{}: {}\n", figure, verdict.figures[figure].value_or(0));
}

}  // namespace
}  // namespace tidemesh::lab

int main(int count, char** words) {
  using namespace tidemesh;
  const Result<lab::Scenario> scenario =
      count == 4 ? lab::load_scenario(words[1]) : fail("usage: bench_record_in_a_call SCENARIO SEED THREADS");
  if (!scenario) {
    fmt::print(stderr, "{}\n", scenario.error().message);
    return 2;
  }
  lab::play(*scenario, std::strtoull(words[2], nullptr, 10),
            static_cast<unsigned>(std::max(std::atoi(words[3]), 1)));
}
