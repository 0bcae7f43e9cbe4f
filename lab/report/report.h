#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "record/record.h"

namespace tidemesh::lab {

struct ReportOptions {
  std::optional<std::filesystem::path> json;
  std::optional<std::filesystem::path> html;
  bool detail = false;  // also print the breakdowns that show where to look
};

// Judges a record, prints the table, writes the files asked for, and gives the command's exit code.
Result<int> judge_and_report(const Record& record, const ReportOptions& options, unsigned threads);

}  // namespace tidemesh::lab
