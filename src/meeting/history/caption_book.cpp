#include "meeting/history/caption_book.h"

namespace tidemesh::meeting {
namespace {

// Goes through the lines from the last to the first. Only those that a captioner wrote on after the next term
// had begun, as beyond a cut, are placed among that term's by their times.
class BackwardLines {
 public:
  BackwardLines(const CaptionBook& book, const CaptionTerms& terms) : book_(book) {
    for (const auto& [order, term] : terms) {
      if (const CaptionBook::Row* last = book.placed_last(order, term.who)) cursors_.push_back({&term, last});
    }
    std::ranges::sort(cursors_, {}, [](const Cursor& each) { return each.term->place; });
    turn_to_last_term();
  }

  // Some version of the next, or null.
  const CaptionBook::Row* take() {
    if (cursors_.empty()) return nullptr;
    std::erase_if(overlapping_, [&](const Cursor* each) { return !overlaps(*each); });
    Cursor* next = &cursors_.back();
    for (Cursor* each : overlapping_) {
      if (book_.time_of(*each->row) > book_.time_of(*next->row)) next = each;
    }
    const CaptionBook::Row* row = next->row;
    next->row = book_.placed_before(*row);
    if (cursors_.back().row == nullptr) turn_to_last_term();
    return row;
  }

 private:
  struct Cursor {
    const CaptionTerm* term;
    const CaptionBook::Row* row;
  };

  bool overlaps(const Cursor& earlier) const {
    return earlier.row != nullptr &&
           cursors_.back().term->began.is_surely_before(book_.written(*earlier.row));
  }

  void turn_to_last_term() {
    while (!cursors_.empty() && cursors_.back().row == nullptr) cursors_.pop_back();
    overlapping_.clear();
    for (Cursor& each : cursors_) {
      if (&each != &cursors_.back() && overlaps(each)) overlapping_.push_back(&each);
    }
  }

  const CaptionBook& book_;
  std::vector<Cursor> cursors_;
  std::vector<Cursor*> overlapping_;
};

bool are_of_one_call(Date a, Date b) { return apart(a, b) <= CaptionBook::kBetweenCalls; }

// State folders hold lines that are numbered by when they were finished, and not by when they began.
auto place_of(const CaptionBook::Row& first) {
  constexpr uint64_t kMostAtOnce = 20;
  const bool is_numbered_late = first.line - first.stamp < kMostAtOnce && first.time <= first.stamp;
  return std::tuple{first.order, first.author, first.line - (is_numbered_late ? first.stamp - first.time : 0),
                    first.line};
}

}  // namespace

void CaptionBook::add(const Entry& entry) {
  dates_.add(entry);
  const auto* caption = entry.as<Caption>();
  if (caption == nullptr) return;
  const auto [row, is_new] =
      rows_.insert({caption->order, entry.author, caption->line, entry.stamp, entry.id, caption->time,
                    caption->after, std::hash<std::string>{}(caption->text), caption->engine});
  if (!is_new) return;
  arrivals_.push_back(&*row);
  if (&first_version(*row) != &*row) return;
  if (const auto next = std::next(row); next != rows_.end() && &first_version(*next) == &*row)
    places_.erase(place_of(*next));
  places_.insert(place_of(*row));
}

const CaptionBook::Row* CaptionBook::placed_before(const Place& place) const {
  const auto next = places_.lower_bound(place);
  if (next == places_.begin()) return nullptr;
  const auto& [order, author, rank, line] = *std::prev(next);
  return order == std::get<0>(place) && author == std::get<1>(place)
             ? &*rows_.lower_bound({order, author, line})
             : nullptr;
}

const CaptionBook::Row* CaptionBook::placed_before(const Row& row) const {
  return placed_before(place_of(first_version(row)));
}

const CaptionBook::Row* CaptionBook::placed_last(EntryId order, const PeerId& author) const {
  return placed_before(Place{order, author, UINT64_MAX, 0});
}

// A version that is in doubt does not replace one that is not.
const CaptionBook::Row* CaptionBook::find(const CaptionTerms& terms, EntryId order, uint64_t line) const {
  const auto found = terms.find(order);
  if (found == terms.end()) return nullptr;
  const CaptionTerm& term = found->second;
  const auto versions = std::ranges::subrange{rows_.lower_bound({order, term.who, line}),
                                              rows_.lower_bound({order, term.who, line, UINT64_MAX})} |
                        std::views::reverse;
  if (versions.empty()) return nullptr;
  const auto sure = std::ranges::find_if(versions, [&](const Row& row) { return term.covers(written(row)); });
  return &*(sure != versions.end() ? sure : versions.begin());
}

const CaptionBook::Row* CaptionBook::repeated_by(const CaptionTerms& terms, const Row& row) const {
  const Row* earlier = find(terms, terms.at(row.order).previous, row.line);
  const bool is_same =
      earlier != nullptr && earlier->words == row.words && are_of_one_call(earlier->time, row.time);
  return is_same ? earlier : nullptr;
}

When CaptionBook::written(const Row& row) const {
  const When signed_at = dates_.of(row.id, row.author, row.stamp);
  const Date lead = row.time - std::min(row.time, row.stamp);
  return {signed_at.written + lead, signed_at.date + lead};
}

Date CaptionBook::time_of(const Row& row) const {
  const Row& first = first_version(row);
  const auto [stamp, date] = written(first);
  return std::clamp(first.time + date, stamp, stamp + kLatestDate) - stamp;
}

const CaptionBook::Row* CaptionBook::last_before(EntryId order, const PeerId& author, uint64_t line) const {
  const auto next = rows_.lower_bound({order, author, line});
  if (next == rows_.begin()) return nullptr;
  const Row& row = *std::prev(next);
  return row.order == order && row.author == author ? &row : nullptr;
}

std::map<const CaptionBook::Row*, Date> CaptionBook::cut_short(const Rows& rows,
                                                               const IsRunning& is_running) const {
  std::map<const Row*, Date> holes;
  std::set<RunTag> seen;
  std::map<PeerId, Date> next_at;
  for (const Row* row : rows | std::views::reverse) {
    const std::optional<Caption::Engine>& engine = first_version(*row).engine;
    const Date time = time_of(*row);
    const Date next = std::exchange(next_at[row->author], time);
    if (engine && seen.insert(engine->run).second && engine->goes_on && !is_running(row->author, engine->run))
      holes[row] = next > time && are_of_one_call(next, time) ? next - time : 0;
  }
  return holes;
}

// A call begins after a pause of an hour. But lines that a wrong clock has dated are no pause: those before
// them fit those after them.
CaptionBook::Rows CaptionBook::latest(const CaptionTerms& terms, Part part, size_t most) const {
  Rows rows;
  size_t in_call = 0;
  Date call_began = kLatestDate;
  BackwardLines lines{*this, terms};
  for (const Row* any = lines.take(); any != nullptr && rows.size() < most; any = lines.take()) {
    const Row& row = *find(terms, any->order, any->line);
    if (repeated_by(terms, row) != nullptr) continue;
    const Date time = time_of(row);
    const bool is_beyond_pause = in_call < rows.size();
    const bool belongs = part == Part::all || rows.empty() || are_of_one_call(time, call_began) ||
                         (time > call_began && !is_beyond_pause);
    if (!belongs && is_beyond_pause && !are_of_one_call(time, time_of(*rows.back()))) break;
    rows.push_back(&row);
    if (!belongs) continue;
    in_call = rows.size();
    call_began = std::min(call_began, time);
  }
  rows.resize(in_call);
  std::ranges::reverse(rows);
  return rows;
}

}  // namespace tidemesh::meeting
