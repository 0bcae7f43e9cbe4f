#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/scenario.h"

namespace tidemesh::lab {

// The values that a key may have, both ends included.
struct Limits {
  double min;
  double max;
};

// Reads one table of a scenario. After a mistake it gives harmless values, so a parser checks once, at its
// end. Only the first mistake is kept, as "KEY: what is wrong".
class Fields {
 public:
  // `table` and `mistake` must outlive this.
  Fields(const toml::table& table, std::string path, std::optional<std::string>& mistake);

  // Each gives nothing for a key that is absent or wrong.
  std::optional<double> number(std::string_view key, Limits limits);
  std::optional<int64_t> integer(std::string_view key, Limits limits);
  std::optional<Range> range(std::string_view key, Limits limits);  // a number or [low, high]
  std::optional<Duration> seconds(std::string_view key, Limits limits);
  std::optional<bool> flag(std::string_view key);
  std::optional<std::string> text(std::string_view key);
  std::optional<size_t> choice(std::string_view key, const std::vector<std::string>& words);
  std::optional<Fields> table(std::string_view key);

  std::vector<std::string> names(std::string_view key);  // a name or a list of names
  std::vector<std::vector<double>> matrix(std::string_view key, Limits limits);
  std::vector<Fields> tables(std::string_view key);

  bool has(std::string_view key) const { return table_->contains(key); }
  bool has_text(std::string_view key) const { return (*table_)[key].is_string(); }
  bool ok() const { return !*mistake_; }

  void require(std::initializer_list<std::string_view> keys);
  void reject(std::string_view key, std::string_view why);
  // Rejects any key that nobody has asked for.
  void finish();

 private:
  const toml::node* take(std::string_view key);
  std::optional<double> within(std::string_view key, const toml::node& node, Limits limits);
  std::string path_of(std::string_view key) const;

  const toml::table* table_;
  std::string path_;
  std::optional<std::string>* mistake_;
  std::set<std::string, std::less<>> taken_;
};

}  // namespace tidemesh::lab
