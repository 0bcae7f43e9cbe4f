#pragma once

#include "meeting/guest_list.h"
#include "meeting/history/attendance.h"
#include "meeting/messages.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

// The guests who have no Hosting, as their hosts' batches tell. They have no streams, so nothing but the list
// of people, the count and the attendance rests on this. A change costs only as much as the host or guest
// that it is about.
class QuietGuests {
 public:
  QuietGuests(Log& log, const Mesh& mesh, const Attendance& attendance, const GuestList& known)
      : log_(log), mesh_(mesh), attendance_(attendance), known_(known) {}

  // Takes in those that have come since the last call. A host that has had thousands of guests is looked at
  // less often.
  void follow_batches(Instant now);
  void handle(const MeshEvent& event);
  // Call when the orders or the known guests have changed.
  void review_exceptions();

  std::span<const GuestMember> listed() const { return listed_; }
  // Null unless it is listed.
  const GuestMember* find(const PeerId& id) const;
  // In order. Some are not listed.
  auto ids() const { return guests_ | std::views::keys; }
  // Whom their hosts count, and whose batches have yet to come.
  size_t unlisted() const { return unlisted_; }
  size_t count() const { return listed_.size() + static_cast<size_t>(std::max<int64_t>(surplus_, 0)); }
  // Batch zero ends it.
  void set_hearsay(const GuestCounts::Count& count);
  // The batch that was spoken of has not come.
  bool rests_on_hearsay(RunTag host) const;
  // The latest word on each host that is present.
  std::vector<GuestCounts::Count> counts() const;
  // One has guests, and none of its batches has come.
  bool lacks_a_host() const { return !unheard_hosts_.empty(); }
  // That guest has shown one to a host that is present.
  bool has_later_pass_than(const Pass& pass) const;
  // The stays of all guests, quiet or not, whom a rooted host has seated since then.
  std::map<PeerId, Stay> seated_since(Date date) const;
  uint64_t changes() const { return changes_; }

 private:
  struct Claim {
    RunTag host;
    const Attendance::Seat* seat;
  };
  struct Guest {
    std::vector<Claim> claims;    // one for each host
    std::optional<size_t> place;  // in the list
    RunTag counted_at{};

    const Claim& latest() const;
  };
  struct Host {
    std::set<PeerId> guests;
    size_t unlisted = 0;
  };
  struct Tally {
    GuestCounts::Count told;  // by its latest batch
    GuestCounts::Count hearsay;
    bool is_present = false;
    bool lacks_batches = false;  // its seats do not add up to its count
    int64_t known = 0;           // guests whose latest seat is there

    const GuestCounts::Count& latest() const { return hearsay.batch > told.batch ? hearsay : told; }
    int64_t surplus() const;
  };

  void change_tally(RunTag host, const std::function<void(Tally&)>& change);
  void count_at(Guest& guest, RunTag host);
  void review_host(RunTag run);
  void review(const PeerId& id);
  bool is_exception(const PeerId& id, Stamp since) const;
  void unlist(Guest& guest);

  Log& log_;
  const Mesh& mesh_;
  const Attendance& attendance_;
  const GuestList& known_;
  std::map<RunTag, Host> hosts_;  // those that are present
  std::set<RunTag> unheard_hosts_;
  std::map<PeerId, Guest> guests_;
  std::set<PeerId> exceptions_;  // they have a seat, but are removed or listed otherwise
  std::vector<GuestMember> listed_;
  std::map<RunTag, Tally> tallies_;
  int64_t surplus_ = 0;  // of them all. One who has moved may be known only at its old host.
  size_t unlisted_ = 0;
  std::set<RunTag> hosts_with_news_;
  Allowance reviewing_;
  size_t batches_followed_ = 0;
  uint64_t changes_ = 0;
};

}  // namespace tidemesh::meeting
