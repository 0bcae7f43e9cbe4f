#include "command/command.h"

#include <sched.h>
#include <unistd.h>

#include "record/record_files.h"

namespace tidemesh::lab {
namespace {

Result<> shorten(Scenario& scenario, Duration duration) {
  if (duration <= scenario.warmup || duration > scenario.duration) {
    return fail("--duration must be above the warm-up of {} s and at most the scenario's {} s",
                to_seconds(scenario.warmup), to_seconds(scenario.duration));
  }
  scenario.duration = duration;
  std::erase_if(scenario.events, [&](const ScenarioEvent& event) { return event.at >= duration; });
  std::erase_if(scenario.expectations, [&](const Expectation& goal) { return goal.from >= duration; });
  for (Expectation& goal : scenario.expectations) goal.to = std::min(goal.to, duration);
  return {};
}

}  // namespace

void ScenarioFlags::add_to(CLI::App& parser) {
  parser.add_option("SCENARIO", file, "A scenario file: see docs/scenarios.md")->required();
  parser.add_option("--seed", seed, "Instead of the scenario's own");
  parser.add_option("--duration", duration_s, "Stop early, after this many seconds");
  parser
      .add_option("--consent", consent, "The share of guests who agree to pods, instead of each group's own")
      ->check(CLI::Range(0.0, 1.0));
}

Result<Record> ScenarioFlags::load() const {
  Result<Scenario> scenario = load_scenario(file);
  if (!scenario) return tl::unexpected{scenario.error()};
  scenario->seed = seed.value_or(scenario->seed);
  for (Group& group : scenario->groups) group.consent = consent.value_or(group.consent);
  if (duration_s) {
    if (const Result<> done = shorten(*scenario, from_seconds(*duration_s)); !done)
      return tl::unexpected{done.error()};
  }
  return draw_cast(*scenario).map([&](Cast cast) { return Record{std::move(*scenario), std::move(cast)}; });
}

void OutputFlags::add_to(CLI::App& parser) {
  parser.add_option("--json", report.json, "Write the figures and the verdict to this file");
  parser.add_option("--html", report.html, "Write a self-contained report to this file");
  parser.add_option("--record", record, "Write all that the judge saw to this folder");
  parser.add_flag("--detail", report.detail, "Also print the breakdowns that show where to look");
}

Result<> OutputFlags::check() const {
  for (const auto& file : {report.json, report.html}) {
    if (!file || access(file->c_str(), W_OK) == 0) continue;
    const std::filesystem::path folder = file->has_parent_path() ? file->parent_path() : ".";
    if (access(folder.c_str(), W_OK) != 0) {
      return fail("cannot write {}: choose a folder that exists and is writable", file->string());
    }
  }
  return {};
}

Result<int> OutputFlags::conclude(const Record& finished, unsigned threads) const {
  const Result<> written = record ? write_record(finished, *record) : Result<>{};
  return written.and_then([&] { return judge_and_report(finished, report, threads); });
}

void add_threads_flag(CLI::App& parser, unsigned& threads) {
  cpu_set_t allowed;
  threads =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? static_cast<unsigned>(CPU_COUNT(&allowed)) : 1;
  parser.add_option("--threads", threads, "Default: one for each core")->check(CLI::Range(1, 1024));
}

}  // namespace tidemesh::lab
