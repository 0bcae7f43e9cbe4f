#pragma once

#include "meeting/history/guest_book.h"
#include "meeting/history/history.h"
#include "meeting/history/own_visit.h"
#include "meeting/history/watcher.h"

namespace tidemesh::meeting {

// Writes what this node observes into the attendance: its own visits, its guests', and who has fallen silent.
class Visits {
 public:
  Visits(History& history, Mesh& mesh, Instant now)
      : history_(history),
        mesh_(mesh),
        own_(history.attendance(), mesh),
        watcher_(history.attendance(), mesh, now),
        guests_(mesh.self().run, now) {}

  // Call about ten times a second.
  void tick(HistoryMoment at, OwnVisit::State state);
  void see_come(Instant now, Peer peer) { watcher_.see_come(now, peer); }
  void see_go(HistoryMoment at, const MeshEvent& gone, bool is_admitted);
  void set_unattended_since(Instant since) { own_.set_unattended_since(since); }
  // The person leaves. The node may go on relaying, and hosting guests.
  void say_goodbye(HistoryMoment at);
  // After that, if no person had been there at all.
  void withdraw(HistoryMoment at);
  // The node stops.
  void close(HistoryMoment at);

  Instant stopwatch_since(HistoryMoment at) const { return dates_.reach(at); }
  GuestBook& guests() { return guests_; }
  const GuestBook& guests() const { return guests_; }
  // Writes what is due.
  void write(HistoryMoment at);

 private:
  void correct_dates(HistoryMoment at, OwnVisit::State state);
  void note_still_in(HistoryMoment at);
  std::vector<RunTag> company_at(HistoryMoment at, Date date) const;

  History& history_;
  Mesh& mesh_;
  OwnVisit own_;
  Watcher watcher_;
  GuestBook guests_;
  DateWatch dates_;
  bool has_been_in_ = false;
  bool has_had_company_ = false;
  bool is_closed_ = false;
};

}  // namespace tidemesh::meeting
