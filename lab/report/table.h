#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace tidemesh::lab {

// One table, made once and shown as text, JSON or HTML.
struct Table {
  struct Column {
    std::string key;
    int decimals = 0;
  };
  using Cell = std::variant<std::string, std::optional<double>>;

  std::string key;
  std::string title;
  std::vector<Column> columns;
  std::vector<std::vector<Cell>> rows;

  std::string text_of(size_t row, size_t column) const;
  bool is_text(size_t column) const { return !rows.empty() && rows.front()[column].index() == 0; }
};

// A dash stands for no value.
std::string format_number(std::optional<double> value, int decimals);

std::string to_text(const Table& table);

}  // namespace tidemesh::lab
