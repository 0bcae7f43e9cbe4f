#pragma once

#include "meeting/history/attendance.h"
#include "meeting/history/date_watch.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// What this node says of its own visits. One runs from Join to Leave, and ends sooner if the node sleeps, is
// shut out, or is alone for long. If it comes back after that, it pays another.
class OwnVisit {
 public:
  OwnVisit(const Attendance& attendance, const Mesh& mesh) : attendance_(attendance), mesh_(mesh) {}

  struct State {
    bool is_in = false;  // it is admitted, and knows that
    bool is_shut_out = false;
    bool is_date_disputed = false;
    bool has_guests = false;           // so the meeting goes on here, whoever else is lost
    bool may_have_stood_still = true;  // if its date has just leapt
    bool is_removed = false;
  };
  // Call several times a second.
  void look_around(HistoryMoment at, State state);
  void set_unattended_since(Instant since) { unattended_since_ = since; }
  void say_goodbye(HistoryMoment at);
  // After a goodbye. The visits of the last hours were only the program's.
  void withdraw(HistoryMoment at);
  // True if any was wrong.
  bool correct_dates(const Correction& correction, bool is_date_disputed);
  // What is to be written.
  std::vector<Attended> take_words() { return std::exchange(words_, {}); }
  bool is_open() const { return visit_ && visit_->end == End::open; }
  // When it last knew that it was in the meeting.
  Date heard_until() const { return heard_until_; }

 private:
  void follow_company(HistoryMoment at, HistoryMoment last);
  void follow_standing(HistoryMoment at, State state);
  void restate(HistoryMoment at, bool is_date_disputed);
  void begin(HistoryMoment at);
  void end(Date date, End how);
  void write(Date until, End how);
  Instant links_confirmed_at() const;

  const Attendance& attendance_;
  const Mesh& mesh_;
  std::optional<Attended> visit_;
  std::vector<Attended> words_;
  Date heard_until_ = 0;
  Instant unattended_since_ = kNever;  // a goodbye is dated no later
  Instant written_at_ = kLongAgo;
  // Each visit of this run, as it was last written, and when its dates were by the stopwatch.
  struct Timed {
    Attended visit;
    Instant arrived_at;
    Instant until_at{};
  };
  std::vector<Timed> timed_;
  bool has_leapt_ = false;  // since it arrived, its clock has been set forward or it has slept

  std::optional<HistoryMoment> looked_;
  std::optional<HistoryMoment> leap_;  // when its date leapt, and from what
  Instant disturbed_at_ = kLongAgo;    // when it last stood still, or had no link
  std::optional<HistoryMoment> shut_out_;
  bool ended_by_order_ = false;
  bool was_removed_ = false;  // since it was shut out
  std::optional<HistoryMoment> alone_;
  Date company_until_ = 0;
  bool lost_touch_ = false;  // it is alone, and not because the others said goodbye
};

}  // namespace tidemesh::meeting
