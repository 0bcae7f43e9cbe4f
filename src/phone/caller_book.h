#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "wire/keys.h"

namespace tidemesh::phone {

// Which persons have called from which number, so that a removal keeps that number out whenever it comes. It
// holds no number, only a mark that is made of it with the meeting's secret.
class CallerBook {
 public:
  // Months of daily calls. Those who were removed are kept beyond it.
  static constexpr size_t kMostCalls = 8192;

  struct Row {
    Mac line;
    PeerId id;
    bool was_removed = false;
  };

  // Nothing for a number that is withheld.
  static std::optional<Mac> line_of(const Seed& meeting_secret, std::string_view number);
  static Result<CallerBook> parse(std::string_view saved);

  void add(const Mac& line, const PeerId& id);
  // For good.
  void keep(const std::set<PeerId>& removed);
  std::vector<Row> calls_from(const Mac& line) const;
  // All of it, if it has changed since the last call.
  std::optional<std::string> take_unsaved();

 private:
  std::vector<Row> rows_;
  bool has_changed_ = false;
};

}  // namespace tidemesh::phone
