#include "meeting/history/notes.h"

#include <ranges>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// A speaker is given up after a minute and a half, and a watcher's turn can take as long to come.
constexpr Date kKeptFor = 3 * 60'000;

// Those from before the date was set, either way, go too.
void append(std::deque<StillIn>& notes, StillIn note) {
  std::erase_if(notes, [&](const StillIn& each) {
    return each.run == RunTag{} ||
           (note.run != RunTag{} && (each.date >= note.date || each.date + kKeptFor < note.date));
  });
  notes.push_back(std::move(note));
}

}  // namespace

void Notes::restore(const StillIn& note) {
  append(restored_, note);
  last_run_ = note.run;
  if (note.run != RunTag{} && note.run != run_) untold_[note.run] = note.date;
}

bool Notes::is_due(RunTag run, Date date) const {
  if (own_.empty()) return run != RunTag{} || (!restored_.empty() && restored_.back().run != RunTag{});
  const StillIn& last = own_.back();
  return run != last.run || apart(date, last.date) >= StillIn::kEvery;
}

void Notes::add(StillIn note) {
  append(own_, std::move(note));
  has_unsaved_ = true;
}

// A node that comes back with an older copy of its folder tells of the note in that.
void Notes::check(const Entry& entry, const Attendance& attendance) {
  const auto* word = entry.as<LastHeard>();
  if (!word || word->runs.size() != 1 || word->runs.front().who != entry.author) return;
  const LastHeard::Run& told = word->runs.front();
  const auto latest = std::ranges::find_if(restored_.rbegin(), restored_.rend(), [&](const StillIn& each) {
    return contains(each.company, told.run);
  });
  if (latest == restored_.rend()) return;
  const auto is_earlier = [&](const Attendance::Heard& each) {
    return each.until + StillIn::kEvery < latest->date;
  };
  if (std::ranges::all_of(attendance.find(told.who, told.run)->heard, is_earlier))
    corrections_.push_back({told.who, told.run, latest->date - StillIn::kCompanyHeardWithin});
  for (StillIn& note : restored_) std::erase(note.company, told.run);
}

std::optional<LastHeard> Notes::poll(const Attendance& attendance) {
  while (!untold_.empty()) {
    const auto note = untold_.extract(untold_.begin());
    const Attendance::Run* run = attendance.find(self_, note.key());
    // The run after it may have died when its log was written, and its history not yet.
    const bool was_never_told =
        run && run->may_have_more() && std::ranges::none_of(run->heard, &Attendance::Heard::by_itself);
    if (note.key() == last_run_ || was_never_told)
      return LastHeard{{{self_, note.key(), note.mapped()}}, Witness::note, run ? run->batch : 0};
  }
  if (corrections_.empty()) return std::nullopt;
  LastHeard word{.witness = Witness::note};
  for (; !corrections_.empty() && word.runs.size() < LastHeard::kMostRuns; corrections_.pop_back())
    word.runs.push_back(corrections_.back());
  return word;
}

std::vector<StillIn> Notes::take_unsaved(bool everything) {
  const bool has_new = std::exchange(has_unsaved_, false);
  const std::deque<StillIn>& notes = own_.empty() ? restored_ : own_;
  return {everything ? notes.begin() : notes.end() - (has_new ? 1 : 0), notes.end()};
}

}  // namespace tidemesh::meeting
