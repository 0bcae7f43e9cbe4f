#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// As much of CSV as traces and round-trip tables need: no cell holds a comma.
namespace tidemesh::lab {

using CsvRow = std::vector<std::string>;

// Cells lose their outer spaces and quotes. Blank lines are left out.
std::vector<CsvRow> split_csv(std::string_view text);
std::optional<double> to_number(std::string_view cell);
Result<std::string> read_text(const std::filesystem::path& file);

}  // namespace tidemesh::lab
