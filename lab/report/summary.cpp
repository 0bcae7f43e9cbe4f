#include "report/summary.h"

#include "report/table.h"

namespace tidemesh::lab {
namespace {

std::string counted_noun(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

// Two columns, read downwards.
std::string figures_text(const Figures& figures) {
  std::vector<std::string> cells;
  for (const Figures::Figure& figure : figures.list) {
    if (figure.value) cells.push_back(fmt::format("  {:<22}{:>10}", figure.key, format_figure(figure)));
  }
  std::string text;
  const size_t rows = (cells.size() + 1) / 2;
  for (size_t row = 0; row < rows; ++row) {
    text += cells[row] + (row + rows < cells.size() ? "    " + cells[row + rows] : "") + '\n';
  }
  return text;
}

}  // namespace

std::string describe_run(const Record& record) {
  return fmt::format("{}, {}, {:g} s, seed {}, {}{}", counted_noun(record.peers.size(), "peer"),
                     counted_noun(record.cast.cameras.size(), "camera"), to_seconds(record.scenario.duration),
                     record.scenario.seed, record.real_processes ? "real processes" : "simulated",
                     record.design == "tidemesh" ? "" : ", design " + record.design);
}

std::string describe_outcome(const Verdict& verdict) {
  if (verdict.exit_code() == 0) return "Every promise and expectation held.";
  if (verdict.exit_code() == 3) return "Not valid: this host was too slow for the timing to count.";
  if (verdict.broken_promises.empty()) return "Every promise held, but an expectation was missed.";
  return verdict.valid ? "A promise was broken." : "A promise was broken that a slow host does not excuse.";
}

std::string format_figure(const Figures::Figure& figure) {
  const auto ends = [&](auto... suffixes) { return (figure.key.ends_with(suffixes) || ...); };
  if (ends("_frames", "_misses", "_breaches")) return format_number(figure.value, 0);
  if (ends("_ms", "_kbps", "_mb")) return format_number(figure.value, 1);
  if (ends("_s")) return format_number(figure.value, 2);
  if (ends("_useful", "cores", "_peer", "_load", "fairness")) return format_number(figure.value, 3);
  return format_number(figure.value, 5);
}

std::string summary_text(const Record& record, const Verdict& verdict) {
  std::string text =
      fmt::format("{}: {}\n{}", record.scenario.name, describe_run(record), figures_text(verdict.figures));
  for (const std::string& line : record.remarks) text += "NOTE " + line + '\n';
  for (const std::string& line : verdict.broken_promises) text += "BROKEN " + line + '\n';
  for (const std::string& line : verdict.missed_expectations) text += "MISSED " + line + '\n';
  return text + describe_outcome(verdict) + '\n';
}

}  // namespace tidemesh::lab
