#pragma once

#include <map>
#include <set>

#include "meeting/log.h"

namespace tidemesh::meeting {

// The time for which an order made somebody the captioner.
struct CaptionTerm {
  PeerId who;
  Date until = kLatestDate;

  bool operator==(const CaptionTerm&) const = default;
};
using CaptionTerms = std::map<EntryId, CaptionTerm>;  // by that order
CaptionTerms caption_terms(const Log& log);

// An index of the finished captions in the history. Anybody can sign one, so each question is asked with the
// terms. The answers do not depend on the order in which the lines came.
class CaptionBook {
 public:
  // Lines that are further apart belong to different calls.
  static constexpr Date kBetweenCalls = kHour;

  // One version of one line.
  struct Row {
    EntryId order = 0;
    PeerId author;
    uint64_t line = 0;
    Stamp stamp = 0;
    EntryId id = 0;
    Date time = 0;
    uint64_t after = 0;

    auto operator<=>(const Row&) const = default;
  };
  using Rows = std::vector<const Row*>;

  // It takes any entry, and keeps what it needs.
  void add(const Entry& entry);
  const Rows& arrivals() const { return arrivals_; }

  // The version of that line that counts, or null.
  const Row* find(const CaptionTerms& terms, EntryId order, uint64_t line) const;
  bool counts(const CaptionTerms& terms, const Row& row) const {
    return find(terms, row.order, row.line) == &row;
  }
  bool follows_gap(const CaptionTerms& terms, const Row& row) const {
    return row.after != 0 && find(terms, row.order, row.after) == nullptr;
  }
  // The last of that author's lines under that order with a lower number, or null.
  const Row* last_before(EntryId order, const PeerId& author, uint64_t line) const;

  enum class Part : bool { latest_call, all };
  // So many of the last lines that count, in the order in which they were said.
  Rows latest(const CaptionTerms& terms, Part part, size_t most = SIZE_MAX) const;

 private:
  struct ByTime {
    bool operator()(const Row* a, const Row* b) const {
      return std::tie(a->time, a->line, a->id) < std::tie(b->time, b->line, b->id);
    }
  };

  std::set<Row> rows_;
  std::set<const Row*, ByTime> by_time_;
  Rows arrivals_;
};

}  // namespace tidemesh::meeting
