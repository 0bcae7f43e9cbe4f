#include "scenario/fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tidemesh::lab {

Fields::Fields(const toml::table& table, std::string path, std::optional<std::string>& mistake)
    : table_(&table), path_(std::move(path)), mistake_(&mistake) {}

std::optional<double> Fields::number(std::string_view key, Limits limits) {
  const toml::node* node = take(key);
  return node ? within(key, *node, limits) : std::nullopt;
}

std::optional<int64_t> Fields::integer(std::string_view key, Limits limits) {
  if (!number(key, limits)) return std::nullopt;
  const auto whole = (*table_)[key].value<int64_t>();
  if (!whole) reject(key, "must be a whole number");
  return whole;
}

std::optional<Range> Fields::range(std::string_view key, Limits limits) {
  const toml::node* node = take(key);
  if (!node) return std::nullopt;
  const toml::array* ends = node->as_array();
  if (ends && ends->size() != 2) {
    reject(key, "must be a number or [low, high]");
    return std::nullopt;
  }
  const auto low = within(key, ends ? ends->front() : *node, limits);
  const auto high = within(key, ends ? ends->back() : *node, limits);
  if (!low || !high) return std::nullopt;
  if (*low > *high) reject(key, "must be [low, high], with the lower number first");
  return Range{*low, *high};
}

std::optional<Duration> Fields::seconds(std::string_view key, Limits limits) {
  const auto value = number(key, limits);
  if (!value) return std::nullopt;
  return Duration{std::llround(*value * 1e6)};
}

std::optional<bool> Fields::flag(std::string_view key) {
  const toml::node* node = take(key);
  if (!node) return std::nullopt;
  if (!node->is_boolean()) reject(key, "must be true or false");
  return node->value_exact<bool>();
}

std::optional<std::string> Fields::text(std::string_view key) {
  const toml::node* node = take(key);
  if (!node) return std::nullopt;
  if (!node->is_string()) reject(key, "must be text in quotes");
  return node->value_exact<std::string>();
}

std::optional<size_t> Fields::choice(std::string_view key, const std::vector<std::string>& words) {
  const auto word = text(key);
  if (!word) return std::nullopt;
  const auto found = std::ranges::find(words, *word);
  if (found != words.end()) return found - words.begin();
  reject(key, fmt::format("\"{}\" is not one of: {}", *word, fmt::join(words, ", ")));
  return std::nullopt;
}

std::optional<Fields> Fields::table(std::string_view key) {
  const toml::node* node = take(key);
  if (!node) return std::nullopt;
  if (node->is_table()) return Fields{*node->as_table(), path_of(key), *mistake_};
  reject(key, "must be a table");
  return std::nullopt;
}

std::vector<std::string> Fields::names(std::string_view key) {
  const toml::node* node = take(key);
  if (!node) return {};
  if (node->is_string()) return {node->as_string()->get()};
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::string)) {
    reject(key, "must be a name or a list of names");
    return {};
  }
  std::vector<std::string> names;
  for (const toml::node& name : *node->as_array()) names.push_back(name.as_string()->get());
  return names;
}

std::vector<std::vector<double>> Fields::matrix(std::string_view key, Limits limits) {
  const toml::node* node = take(key);
  if (!node) return {};
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::array)) {
    reject(key, "must be a list of rows of numbers");
    return {};
  }
  std::vector<std::vector<double>> rows;
  for (const toml::node& row : *node->as_array()) {
    rows.emplace_back();
    for (const toml::node& cell : *row.as_array())
      rows.back().push_back(within(key, cell, limits).value_or(0));
  }
  return rows;
}

std::vector<Fields> Fields::tables(std::string_view key) {
  const toml::node* node = take(key);
  if (!node) return {};
  if (!node->is_array_of_tables()) {
    reject(key, fmt::format("must be written as [[{}]]", key));
    return {};
  }
  std::vector<Fields> tables;
  for (const toml::node& item : *node->as_array()) {
    tables.emplace_back(*item.as_table(), fmt::format("{}[{}]", path_of(key), tables.size() + 1), *mistake_);
  }
  return tables;
}

void Fields::require(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (!has(key)) reject(key, "is missing");
  }
}

void Fields::reject(std::string_view key, std::string_view why) {
  if (ok()) *mistake_ = fmt::format("{}: {}", path_of(key), why);
}

void Fields::finish() {
  for (const auto& [key, value] : *table_) {
    if (!taken_.contains(key.str())) {
      reject(key.str(), fmt::format("unknown key; here there can be: {}", fmt::join(taken_, ", ")));
    }
  }
}

const toml::node* Fields::take(std::string_view key) {
  taken_.emplace(key);
  return table_->get(key);
}

std::optional<double> Fields::within(std::string_view key, const toml::node& node, Limits limits) {
  if (!node.is_number()) {
    reject(key, "must be a number");
    return std::nullopt;
  }
  const double value =
      node.is_integer() ? static_cast<double>(node.as_integer()->get()) : node.as_floating_point()->get();
  if (value >= limits.min && value <= limits.max) return value;
  reject(key, fmt::format("{} is out of range: it must be from {} to {}", value, limits.min, limits.max));
  return std::nullopt;
}

std::string Fields::path_of(std::string_view key) const {
  return path_.empty() ? std::string{key} : fmt::format("{}.{}", path_, key);
}

}  // namespace tidemesh::lab
