#include "report/table.h"

#include <fmt/core.h>

namespace tidemesh::lab {

std::string format_number(std::optional<double> value, int decimals) {
  return value ? fmt::format("{:.{}f}", *value, decimals) : "-";
}

std::string Table::text_of(size_t row, size_t column) const {
  const Cell& cell = rows[row][column];
  if (const auto* text = std::get_if<std::string>(&cell)) return *text;
  return format_number(std::get<std::optional<double>>(cell), columns[column].decimals);
}

std::string to_text(const Table& table) {
  std::vector<std::string> lines(table.rows.size() + 1);
  for (size_t column = 0; column < table.columns.size(); ++column) {
    std::vector<std::string> cells{table.columns[column].key};
    size_t width = cells.front().size();
    for (size_t row = 0; row < table.rows.size(); ++row) {
      width = std::max(width, cells.emplace_back(table.text_of(row, column)).size());
    }
    for (size_t line = 0; line < lines.size(); ++line) {
      lines[line] += table.is_text(column) ? fmt::format("  {:<{}}", cells[line], width)
                                           : fmt::format("  {:>{}}", cells[line], width);
    }
  }
  std::string text = table.title + '\n';
  for (const std::string& line : lines) text += line + '\n';
  return text;
}

}  // namespace tidemesh::lab
