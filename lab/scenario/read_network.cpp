#include <algorithm>
#include <set>

#include "scenario/csv.h"
#include "scenario/sections.h"

namespace tidemesh::lab {
namespace {

using Matrix = std::vector<std::vector<double>>;

std::optional<double> look_up(const std::vector<CsvRow>& table, const std::string& from,
                              const std::string& to) {
  const auto row = std::ranges::find_if(table, [&](const CsvRow& cells) { return cells.front() == from; });
  if (row == table.end()) return std::nullopt;
  const size_t column = std::ranges::find(table.front(), to) - table.front().begin();
  if (column == table.front().size() || column >= row->size()) return std::nullopt;
  return to_number((*row)[column]);
}

// A measured table is seldom quite symmetric, so each pair gets the mean of its two directions.
Result<Matrix> read_rtt_file(const std::filesystem::path& file, const std::vector<std::string>& regions) {
  const auto text = read_text(file);
  if (!text) return tl::unexpected{text.error()};
  const std::vector<CsvRow> table = split_csv(*text);
  Matrix rtt_ms(regions.size(), std::vector<double>(regions.size()));
  for (size_t a = 0; a < regions.size(); ++a) {
    for (size_t b = 0; b < regions.size(); ++b) {
      const double ms = look_up(table, regions[a], regions[b]).value_or(-1);
      if (!(ms >= kDelay.min && ms <= kDelay.max)) {
        return fail("{} has no usable round trip from {} to {}", file.string(), regions[a], regions[b]);
      }
      rtt_ms[a][b] += ms / 2;
      rtt_ms[b][a] += ms / 2;
    }
  }
  return rtt_ms;
}

bool is_symmetric_square(const Matrix& matrix, size_t size) {
  if (matrix.size() != size) return false;
  for (size_t a = 0; a < size; ++a) {
    if (matrix[a].size() != size) return false;
    for (size_t b = 0; b < a; ++b) {
      if (matrix[a][b] != matrix[b][a]) return false;
    }
  }
  return true;
}

Matrix read_rtt(Fields& fields, const std::vector<std::string>& regions,
                const std::filesystem::path& folder) {
  if (fields.has("rtt_ms") == fields.has("rtt_file")) fields.reject("rtt_ms", "give either it or rtt_file");
  const Matrix rtt_ms = fields.matrix("rtt_ms", kDelay);
  if (const auto file = fields.text("rtt_file")) {
    const auto measured = read_rtt_file(folder / *file, regions);
    if (!measured) fields.reject("rtt_file", measured.error().message);
    return measured.value_or(Matrix{});
  }
  if (!is_symmetric_square(rtt_ms, regions.size())) {
    fields.reject("rtt_ms", "must be symmetric, with one row and one column for each region");
  }
  return rtt_ms;
}

Matrix read_slower(Fields& fields, size_t regions) {
  if (!fields.has("slower_ms")) return {};
  const Matrix slower_ms = fields.matrix("slower_ms", kDelay);
  const auto fits = [&](const auto& list) { return list.size() == regions; };
  if (!fits(slower_ms) || !std::ranges::all_of(slower_ms, fits))
    fields.reject("slower_ms", "must have one row and one column for each region");
  return slower_ms;
}

}  // namespace

NetworkSpec read_network(Fields fields, const std::filesystem::path& folder) {
  fields.require({"regions"});
  NetworkSpec network{.regions = fields.names("regions")};
  if (std::set(network.regions.begin(), network.regions.end()).size() != network.regions.size()) {
    fields.reject("regions", "names a region twice");
  }
  for (const std::vector<double>& row : read_rtt(fields, network.regions, folder)) {
    std::ranges::transform(row, std::back_inserter(network.rtt.emplace_back()), from_ms);
  }
  for (const std::vector<double>& row : read_slower(fields, network.regions.size())) {
    std::ranges::transform(row, std::back_inserter(network.slower.emplace_back()), from_ms);
  }
  network.loss = fields.number("loss", kShare).value_or(0);
  network.loss_burst = fields.number("loss_burst", {1, 10'000}).value_or(1);
  network.jitter = from_ms(fields.number("jitter_ms", kDelay).value_or(0));
  network.duplicate = fields.number("duplicate", kShare).value_or(0);
  network.corrupt = fields.number("corrupt", kShare).value_or(0);
  fields.finish();
  return network;
}

}  // namespace tidemesh::lab
