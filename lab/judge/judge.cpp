#include "judge/judge.h"

#include "judge/parallel.h"

namespace tidemesh::lab {
namespace {

Span window_of(const Expectation& expectation, Span run) {
  const Duration from = std::clamp(expectation.from, run.from, run.to);
  return {from, std::clamp(expectation.to, from, run.to)};
}

// The whole scored run first, then each other window that an expectation names, once.
std::vector<Span> distinct_windows(const Evidence& evidence) {
  std::vector<Span> windows{evidence.scored_run()};
  for (const Expectation& expectation : evidence.record.scenario.expectations) {
    const Span window = window_of(expectation, evidence.scored_run());
    if (std::ranges::find(windows, window) == windows.end()) windows.push_back(window);
  }
  return windows;
}

Scorer score_everyone(const Evidence& evidence, const std::vector<Span>& windows, unsigned threads) {
  std::vector<Scorer> scorers(threads, Scorer{evidence, windows});
  for_each_in_parallel(evidence.record.peers.size(), threads, [&](size_t receiver, unsigned worker) {
    scorers[worker].score_receiver(static_cast<PeerIndex>(receiver));
  });
  for (unsigned worker = 1; worker < threads; ++worker) scorers.front().merge(scorers[worker]);
  scorers.front().score_sources();
  return std::move(scorers.front());
}

bool lab_kept_time(const Record& record) {
  Duration worst = record.lag.near_worst().value_or(0s);
  for (const HostLog& host : record.hosts) worst = std::max(worst, host.links.clock_uncertainty);
  return worst <= rules::kMostLabLag;
}

void list_broken_promises(const Record& record, const Breaches& breaches, Verdict& verdict) {
  for (size_t kind = 0; kind < kBreachKinds; ++kind) {
    const auto breach = static_cast<Breach>(kind);
    for (std::string& line : breaches.describe(breach)) {
      verdict.broken_promises.push_back(std::move(line));
      verdict.wrong_or_late |= breach <= Breach::unreported_miss;
    }
  }
  std::ranges::copy(record.deaths, std::back_inserter(verdict.broken_promises));
  verdict.wrong_or_late |= !record.deaths.empty();
}

}  // namespace

int Verdict::exit_code() const {
  if (wrong_or_late) return 1;
  if (!valid) return 3;
  return broken_promises.empty() && missed_expectations.empty() ? 0 : 1;
}

Verdict judge(const Record& record, unsigned threads) {
  threads = std::max(threads, 1u);
  const Evidence evidence{record, threads};
  const std::vector<Span> windows = distinct_windows(evidence);
  Scorer scorer = score_everyone(evidence, windows, threads);
  Scorer::Totals& totals = scorer.totals();
  evidence.targets.check_steadiness(totals.breaches);

  std::vector<Figures> figures;
  for (size_t i = 0; i < windows.size(); ++i) {
    figures.push_back(make_figures(evidence, windows[i], totals.windows[i], scorer.recovery(),
                                   totals.breaches, i == 0 ? Span{} : windows[i]));
  }
  Verdict verdict{.figures = figures.front(), .valid = lab_kept_time(record)};
  for (const Expectation& expectation : record.scenario.expectations) {
    const auto window = std::ranges::find(windows, window_of(expectation, evidence.scored_run()));
    verdict.windows.push_back({{expectation.from, expectation.to}, figures[window - windows.begin()]});
    std::ranges::move(check_expectation(expectation, verdict.windows.back().figures),
                      std::back_inserter(verdict.missed_expectations));
  }
  list_broken_promises(record, totals.breaches, verdict);
  verdict.detail = make_detail(evidence, std::move(totals));
  return verdict;
}

}  // namespace tidemesh::lab
