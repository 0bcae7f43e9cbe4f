#include "meeting/history/visits.h"

namespace tidemesh::meeting {

void Visits::tick(HistoryMoment at, OwnVisit::State state) {
  state.is_in &= !is_closed_;
  state.has_guests = guests_.seated() > 0;
  has_been_in_ |= state.is_in;
  has_had_company_ |= state.has_guests || !mesh_.linked().empty();
  correct_dates(at, state);
  state.may_have_stood_still = dates_.reach(at) == at.now;
  own_.look_around(at, state);
  if (state.is_in && state.has_guests && !own_.is_open() && !mesh_.linked().empty()) {
    const Attendance::Run* run = history_.attendance().find(mesh_.self().id, mesh_.self().run);
    if (const Date missed = run ? run->seen_to_go() : 0; missed != 0 && missed <= at.date)
      guests_.outlast(missed);
  }
  watcher_.look_around(at.now);
  write(at);
}

void Visits::correct_dates(HistoryMoment at, OwnVisit::State state) {
  const auto was_awake_at = [&](Instant then) {
    return guests_.has_heard_across(then) || guests_.has_clock_that_agrees(at, then);
  };
  const std::optional<Correction> due = dates_.look(at, {state.is_in, has_had_company_, was_awake_at});
  if (!due) return;
  const std::array changed{own_.correct_dates(*due, state.is_date_disputed), guests_.correct_dates(*due),
                           history_.correct_dates(*due)};
  if (std::ranges::count(changed, true) > 0) dates_.note_effect(at.now);
}

void Visits::see_go(HistoryMoment at, const MeshEvent& gone, bool is_admitted) {
  watcher_.look_around(at.now);
  if (is_admitted) watcher_.see_go(at, gone);
  write(at);
}

void Visits::say_goodbye(HistoryMoment at) {
  own_.say_goodbye(at);
  write(at);
}

void Visits::withdraw(HistoryMoment at) {
  own_.withdraw(at);
  write(at);
}

void Visits::close(HistoryMoment at) {
  is_closed_ = true;
  guests_.close(at);
  say_goodbye(at);
}

void Visits::write(HistoryMoment at) {
  for (Attended& word : own_.take_words()) history_.write(at, std::move(word));
  while (std::optional<LastHeard> word = watcher_.poll(at.now)) history_.write(at, std::move(*word));
  while (std::optional<GuestVisits> batch = guests_.poll_batch(at.now, mesh_.heads()))
    history_.write(at, std::move(*batch));
  if (guests_.has_ever_seated()) mesh_.set_has_guests(at.now);
  if (has_been_in_) note_still_in(at);
}

// Only a run that leaves a visit open, its own or a guest's, has anything for its successor to tell.
void Visits::note_still_in(HistoryMoment at) {
  Notes& notes = history_.notes();
  while (std::optional<LastHeard> word = notes.poll(history_.attendance()))
    history_.write(at, std::move(*word));
  const bool is_open = own_.is_open() || guests_.seated() > 0;
  StillIn note = is_open ? StillIn{mesh_.self().run, own_.heard_until()} : StillIn{};
  if (!notes.is_due(note.run, note.date)) return;
  if (is_open) note.company = company_at(at, note.date);
  notes.add(std::move(note));
}

// Those that follow this node in the order of runs. It is linked to the first, so all are in somebody's note.
std::vector<RunTag> Visits::company_at(HistoryMoment at, Date date) const {
  std::vector<RunTag> runs;
  for (const Peer peer : mesh_.linked()) {
    if (at.date_of(mesh_.link(peer).confirmed_at) + StillIn::kCompanyHeardWithin >= date)
      runs.push_back(mesh_.member(peer).run);
  }
  std::ranges::sort(runs, {}, [&](RunTag run) { return std::pair{run < mesh_.self().run, run}; });
  runs.resize(std::min(runs.size(), StillIn::kMostCompany));
  return runs;
}

}  // namespace tidemesh::meeting
