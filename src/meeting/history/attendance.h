#pragma once

#include <set>
#include <span>

#include "meeting/history/old_visits.h"
#include "meeting/past.h"
#include "mesh/peer.h"

namespace tidemesh::meeting {

// Whoever is back sooner has not left.
inline constexpr Date kLongestAbsence = 5 * 60'000;

// Who came and when, as a function of the entries about visits, in whatever order those came. Each tells of
// an interval in which somebody heard a run. A visit is their union, and only a goodbye makes its end exact.
class Attendance {
 public:
  // One guest's visit to one run of its host.
  struct Seat {
    PeerId who;
    RunTag run{};  // zero while only its end is known
    End end = End::open;
    Stamp since = 0;  // as in its pass
    std::string name;
    uint64_t named_in = 0;  // the number of that batch
    Date arrived = 0;
    Date until = 0;
    uint64_t ended_in = 0;

    bool is_taken() const { return run != RunTag{} && end == End::open; }
  };
  struct Heard {
    Date until = 0;
    bool by_itself = false;
    bool shut_out = false;
    Witness witness = Witness::link;
  };
  // All that is known of one run of a node.
  struct Run {
    std::map<uint64_t, std::pair<Attended, EntryId>> visits;  // by number, each in its latest revision
    std::vector<Heard> heard;
    std::vector<Attended> broken_off;  // with no goodbye. A later revision may have taken the visit up again.
    std::map<uint64_t, Seat> seats;
    uint64_t batch = 0;   // the latest
    uint64_t guests = 0;  // by that one's count
    uint64_t batches_held = 0;
    Date outlasts = 0;                   // by its batches
    std::optional<uint64_t> last_batch;  // on its own disk, as its next run has told

    const Attended* last_visit() const { return visits.empty() ? nullptr : &visits.rbegin()->second.first; }
    // Words that it was last heard before then are of absences that it came back from.
    Date back_since() const { return std::max(outlasts, last_visit() ? last_visit()->outlasts : 0) + 1; }
    // The latest that a watcher has given, unless it is of an absence that the run came back from. Or zero.
    Date seen_to_go() const;
    // The latest arrival, its own or a guest's, whose end it has not told. Zero if there is none.
    Date open_since() const;
    // Somebody was still in at it when it last told of that, and its next run has not brought the rest.
    bool may_have_more() const;
  };

  using Runs = std::map<std::pair<PeerId, RunTag>, Run>;
  // A seat that a guest has had.
  struct SeatAt {
    Date arrived;
    const Runs::value_type* host;
    uint64_t number;
    const Seat* seat;
  };
  using IsPresent = std::function<bool(const PeerId&, RunTag)>;
  enum class Part : bool { all, last_day };  // that is the last on which the person came

  Attendance() = default;
  Attendance(Attendance&&) = default;
  Attendance& operator=(Attendance&&) = default;

  // It takes any entry, and keeps what it needs.
  void add(const Entry& entry);
  // By its passes. Null if that guest has had none.
  const Seat* latest_seat_of(const PeerId& guest) const;
  const Run* find(const PeerId& id, RunTag run) const { return find_in(runs_, {id, run}); }
  // `node` is that person's own, or its host.
  bool has_visit_of(const Member& person, const Member& node) const;
  // Of those about guests, in the order in which they came.
  std::span<const RunTag> hosts_of_batches() const { return hosts_of_batches_; }
  // Those whose batches' numbers show that some have not come.
  std::vector<PeerId> hosts_with_gaps() const;
  bool has_gap_of(const PeerId& host) const;
  // The runs whose visits show that they may have more to tell.
  const std::set<std::pair<PeerId, RunTag>>& may_have_more() const { return may_have_more_; }
  // Those with a visit whose date only a chair's clock has settled, against their own.
  std::vector<PeerId> disputed() const;
  // Those who may have begun a visit, or taken a seat, since then.
  std::set<PeerId> arrivals_since(Date date) const;
  // Those who had come by `until`, and are not known to have gone before `from`.
  std::set<PeerId> perhaps_in_between(Date from, Date until) const;
  // A visit of that node ended then, though it may have been taken up again.
  bool broke_off_between(const PeerId& id, Date from, Date until) const;
  // The latest date, in about that span, at which some node has said that it wrongly served that key.
  std::optional<Date> last_unadmitted(const PeerId& id, Date from, Date until) const;

  // In the order of their arrival. No name is vouched for, and no row marked as not admitted.
  std::vector<Attendee> rows(const IsPresent& is_present,
                             const OldVisits::MayHaveBeenOut& may_have_been_out) const;
  // Every key that may have a row, with its seats in the order of their arrival.
  const std::map<PeerId, std::vector<SeatAt>>& people() const { return people_; }
  // By key. Only releases up to 0.2.0 wrote these.
  std::vector<Attendee> old_rows(const OldVisits::MayHaveBeenOut& may_have_been_out) const {
    return old_.rows(may_have_been_out);
  }
  // As rows(), for one key.
  std::vector<Attendee> rows_of(const PeerId& id, std::span<const Attendee> old_rows,
                                const IsPresent& is_present, Part part) const;
  // It takes no run for present, has no old rows, and may leave out what began before that date.
  std::vector<Attendee> rows_of(const PeerId& id, Date since) const;
  // The ends of the visits and seats that are over, from that date on.
  std::multimap<PeerId, Date> ends_since(Date date,
                                         const std::function<bool(const PeerId&, RunTag)>& is_present) const;
  // Whether some node but this one has ever paid a visit, and `counts`.
  bool has_had_other_nodes(const PeerId& self, const std::function<bool(const PeerId&)>& counts) const;

 private:
  void add(const PeerId& host, const GuestVisits& batch);
  void review(const PeerId& id, RunTag run);
  bool was_wrongly_given(const Seat& seat, const PeerId& host) const;
  void add_seats(std::vector<Attendee>& rows, std::span<const SeatAt> seats,
                 const IsPresent& is_present) const;

  Runs runs_;
  std::map<PeerId, std::vector<SeatAt>> people_;  // it points into runs_
  OldVisits old_;
  // By person, date, who said so, and when.
  std::set<std::tuple<PeerId, Date, PeerId, Date>> unadmitted_;
  std::vector<RunTag> hosts_of_batches_;
  std::set<std::pair<PeerId, RunTag>> with_gaps_;
  std::set<std::pair<PeerId, RunTag>> may_have_more_;
  std::set<std::tuple<PeerId, RunTag, uint64_t>> disputed_;
};

// For the author of a message. Null if no chair vouched for it then.
const std::string* name_vouched_in(const Ledger& orders, const Attendance& visits, const PeerId& author,
                                   When when);

}  // namespace tidemesh::meeting
