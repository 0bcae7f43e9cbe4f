#pragma once

#include <unordered_set>

#include "meeting/history/attendance.h"
#include "meeting/history/calls.h"
#include "meeting/history/moment.h"
#include "meeting/history/stubs.h"
#include "meeting/history/transcript.h"
#include "meeting/log.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// The one rule for who is given a message, a file, a batch of ballots or a caption. A chair, and whoever a
// chair has admitted, gets all of them. Anybody else gets those of the present call, and of the calls that
// they were in. Whatever serves those to a member or a guest asks here, once it knows that reader to be in
// the meeting.
class Readers {
 public:
  // The dates that one reader is given, in order and apart.
  using Scope = std::vector<Calls::Span>;

  Readers(const Log& log, const Mesh& mesh, const Attendance& attendance, const Transcript& transcript)
      : log_(log), mesh_(mesh), attendance_(attendance), transcript_(transcript) {}

  // It takes any entry, after the attendance has.
  void add(const Entry& entry);
  void add(const Stub& stub) { calls_.note(stub.stamp, stub.stamp); }
  // That entry has only just been written, whatever its date says.
  void note_fresh(const Entry& entry);
  // It is of the present call, though its date says otherwise. Whoever is given it must be told so.
  bool is_misdated(EntryId entry, Stamp stamp) const;
  // It goes by the later of the two dates, so strangers who outvote its clock cannot turn the present back.
  void set_moment(HistoryMoment at) {
    at_ = {at.now, at.own, std::max(at.own, at.date)};
    members_date_ = at.date;
  }

  // For an entry of which there is a stub_of().
  bool may_read(const PeerId& reader, EntryId entry, Stamp stamp) const;
  bool reads_all(const PeerId& reader) const;
  bool is_of_present_call(Date date) const { return date / Calls::kSlot + 1 >= at_.date / Calls::kSlot; }
  // Valid until the next question.
  const Scope& scope_of(const PeerId& reader) const;

 private:
  struct Known {
    Scope scope;
    Instant at = kLongAgo;
    uint64_t grounds = 0;
  };

  Date true_date_of(EntryId entry, Stamp stamp) const;
  Scope find_scope(const PeerId& reader) const;
  Date present_since(const PeerId& reader) const;
  void note_those_present() const;

  const Log& log_;
  const Mesh& mesh_;
  const Attendance& attendance_;
  const Transcript& transcript_;
  HistoryMoment at_{};
  mutable Calls calls_;
  uint64_t old_visits_ = 0;
  Date members_date_ = 0;
  std::unordered_set<EntryId> own_;
  std::unordered_map<EntryId, Date> true_dates_;  // of those that this node knows to be misdated
  mutable std::map<PeerId, Known> known_;
};

}  // namespace tidemesh::meeting
