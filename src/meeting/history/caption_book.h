#pragma once

#include <functional>
#include <map>
#include <set>

#include "meeting/history/caption_terms.h"
#include "meeting/history/stubs.h"
#include "meeting/history/true_dates.h"

namespace tidemesh::meeting {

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
    size_t words = 0;  // their hash
    std::optional<Caption::Engine> engine{};

    auto operator<=>(const Row&) const = default;
  };
  using Rows = std::vector<const Row*>;

  // A line of which there is a stub leaves no gap.
  explicit CaptionBook(const Stubs* stubs = nullptr) : stubs_(stubs) {}

  // It takes any entry, and keeps what it needs.
  void add(const Entry& entry);
  const Rows& arrivals() const { return arrivals_; }

  // The version of that line that counts, or null.
  const Row* find(const CaptionTerms& terms, EntryId order, uint64_t line) const;
  // The same line in its author's term before, or null. A page that is not sure of a line sends it again.
  const Row* repeated_by(const CaptionTerms& terms, const Row& row) const;
  bool follows_gap(const CaptionTerms& terms, const Row& row) const {
    return row.after != 0 && find(terms, row.order, row.after) == nullptr &&
           (stubs_ == nullptr || stubs_->count_in_thread(thread_of_line(row.order, row.after)) == 0);
  }
  bool is_first_version(const Row& row) const { return &first_version(row) == &row; }
  // Never before it began to be said.
  When written(const Row& row) const;
  // When it began to be said. No later version changes that.
  Date time_of(const Row& row) const;
  // The last of that author's lines under that order with a lower number, or null.
  const Row* last_before(EntryId order, const PeerId& author, uint64_t line) const;
  // Some version of the line that stands before that one in its term, or of the last. Null if there is none.
  const Row* placed_before(const Row& row) const;
  const Row* placed_last(EntryId order, const PeerId& author) const;

  enum class Part : bool { latest_call, all };
  // So many of the last lines that count, by their terms and then by their numbers.
  Rows latest(const CaptionTerms& terms, Part part, size_t most = SIZE_MAX) const;
  // Those of these lines after which their engine was cut short: no word of its run follows, and that run is
  // gone. Each has the time until its node's next line, or zero.
  using IsRunning = std::function<bool(const PeerId&, RunTag)>;
  std::map<const Row*, Date> cut_short(const Rows& rows, const IsRunning& is_running) const;

 private:
  using Place = std::tuple<EntryId, PeerId, uint64_t, uint64_t>;  // ends with the line's number

  const Row& first_version(const Row& row) const {
    return *rows_.lower_bound({row.order, row.author, row.line});
  }
  const Row* placed_before(const Place& place) const;

  const Stubs* stubs_;
  std::set<Row> rows_;
  std::set<Place> places_;
  Rows arrivals_;
  TrueDates dates_;
};

}  // namespace tidemesh::meeting
