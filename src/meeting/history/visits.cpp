#include "meeting/history/visits.h"

namespace tidemesh::meeting {

void Visits::tick(HistoryMoment at, OwnVisit::State state) {
  state.is_in &= !is_closed_;
  has_been_in_ |= state.is_in;
  own_.look_around(at, state);
  watcher_.look_around(at.now);
  write(at);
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
  const bool is_open = own_.is_open() || guests_.seated() > 0;
  if (!is_open) return history_.note_still_in(at, {});
  StillIn note{mesh_.self().run, own_.heard_until()};
  for (const Peer peer : mesh_.linked()) {
    if (note.company.size() == StillIn::kMostCompany) break;
    if (at.date_of(mesh_.link(peer).confirmed_at) + StillIn::kCompanyHeardWithin >= note.date)
      note.company.push_back(mesh_.member(peer).run);
  }
  history_.note_still_in(at, std::move(note));
}

}  // namespace tidemesh::meeting
