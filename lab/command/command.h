#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/result.h"
#include "report/report.h"

// The subcommands of tidemesh-lab, a file each, and what they have in common.
namespace tidemesh::lab {

inline constexpr int kExitBadInput = 2;

struct Command {
  CLI::App* parser;
  std::function<Result<int>()> run;  // once its flags are parsed; gives the exit code
};

Command add_sim_command(CLI::App& app);
Command add_run_command(CLI::App& app);
Command add_chaos_command(CLI::App& app);
Command add_judge_command(CLI::App& app);

// Which scenario to play.
struct ScenarioFlags {
  std::filesystem::path file;
  std::optional<uint64_t> seed;
  std::optional<double> duration_s;
  std::optional<double> consent;

  void add_to(CLI::App& parser);
  // The scenario and its cast, in an otherwise empty record.
  Result<Record> load() const;
};

// What to do with a finished record.
struct OutputFlags {
  ReportOptions report;
  std::optional<std::filesystem::path> record;

  void add_to(CLI::App& parser);
  // So that a mistyped path shows before the run and not after it.
  Result<> check() const;
  Result<int> conclude(const Record& finished, unsigned threads) const;
};

// `threads` starts as the number of cores that this process may use.
void add_threads_flag(CLI::App& parser, unsigned& threads);

}  // namespace tidemesh::lab
