#include "scenario/csv.h"

#include <charconv>
#include <fstream>
#include <sstream>

namespace tidemesh::lab {
namespace {

std::string trimmed(const std::string& cell) {
  constexpr const char* kPadding = " \t\r\"";
  const size_t first = cell.find_first_not_of(kPadding);
  if (first == std::string::npos) return {};
  return cell.substr(first, cell.find_last_not_of(kPadding) - first + 1);
}

}  // namespace

std::vector<CsvRow> split_csv(std::string_view text) {
  std::vector<CsvRow> rows;
  std::istringstream lines{std::string{text}};
  for (std::string line; std::getline(lines, line);) {
    if (trimmed(line).empty()) continue;
    std::istringstream cells{line};
    rows.emplace_back();
    for (std::string cell; std::getline(cells, cell, ',');) rows.back().push_back(trimmed(cell));
  }
  return rows;
}

std::optional<double> to_number(std::string_view cell) {
  double value = 0;
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), value);
  if (error != std::errc{} || end != cell.end()) return std::nullopt;
  return value;
}

Result<std::string> read_text(const std::filesystem::path& file) {
  std::error_code ignored;
  std::ifstream in{file};
  if (!in || std::filesystem::is_directory(file, ignored)) {
    return fail("{}: cannot be read; check the path", file.string());
  }
  std::ostringstream text;
  text << in.rdbuf();
  return text.str();
}

}  // namespace tidemesh::lab
