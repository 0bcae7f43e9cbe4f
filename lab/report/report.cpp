#include "report/report.h"

#include <cstring>
#include <fstream>

#include "report/breakdowns.h"
#include "report/hosts_table.h"
#include "report/html_report.h"
#include "report/json_report.h"
#include "report/summary.h"

namespace tidemesh::lab {
namespace {

Result<> write_file(const std::filesystem::path& file, const std::string& text) {
  if ((std::ofstream{file} << text).flush()) return {};
  return fail("cannot write {}: {}", file.string(), std::strerror(errno));
}

}  // namespace

Result<int> judge_and_report(const Record& record, const ReportOptions& options, unsigned threads) {
  const Verdict verdict = judge(record, threads);
  std::vector<Table> breakdowns = make_breakdowns(record, verdict.detail);
  for (const Table& table : breakdowns) {
    if (options.detail || table.key == "by_machine") fmt::print("{}\n", to_text(table));
  }
  if (!record.hosts.empty()) fmt::print("{}\n", to_text(breakdowns.emplace_back(hosts_table(record))));
  fmt::print("{}", summary_text(record, verdict));

  Result<> written;
  if (options.json) written = write_file(*options.json, json_report(record, verdict, breakdowns));
  if (options.html && written) written = write_file(*options.html, html_report(record, verdict, breakdowns));
  return written.map([&] { return verdict.exit_code(); });
}

}  // namespace tidemesh::lab
