#pragma once

#include "base/result.h"
#include "meeting/history/custody.h"

namespace tidemesh::meeting {

// Reads Custody's receipts for a set of orders: for a chair who has just given them, and for a node that
// would take them out of the meeting if it left.
class OrderCustody {
 public:
  static constexpr Duration kLongestWait = 50s;

  OrderCustody(const Log& log, const Mesh& mesh, Custody& custody)
      : log_(log), mesh_(mesh), custody_(custody) {}

  // Runs `give`, which says if it has succeeded, and hands Custody the orders that this publishes.
  void take_own(Instant now, const PeerId& chair, const std::function<bool()>& give);
  // Of each entry that this node publishes, before the log has it.
  void note(const Entry& entry);
  // A member who has the same hash holds the orders that came from elsewhere, which spares asking for each.
  void note(Peer from, const Summary& theirs);
  void note(const MeshEvent& event);

  struct Wait {
    std::vector<EntryId> orders;  // that were given here
    Instant since;
    std::vector<EntryId> others{};
  };
  // For those that were given here, and that three others do not have yet.
  Wait wait_for_own(Instant now) const { return {custody_.own_orders(), now}; }
  // As Custody::copies(), for the worst of them.
  std::optional<size_t> copies(Wait& wait) const;

  // For all that this node has now, until some member who is present holds each. A member can lie, so for
  // those given here a second must say the same, unless the first chairs or is the only one within reach.
  Wait begin_wait(Instant now) const;
  // Nothing while it is worth waiting on. It succeeds at once if all the others have left.
  std::optional<Result<>> outcome(Instant now, Wait& wait);
  // How things stand now.
  Result<> check(Wait& wait) const;
  // It has ceased to be a chair since its last order, which may then be void rather than held.
  // That holds even if it has been appointed again.
  bool has_lost_chair() const {
    return ordered_as_chair_ && (!log_.is_chair(mesh_.self().id) || own_dismissals() != dismissals_then_);
  }

 private:
  size_t own_dismissals() const { return log_.orders().chairs().dismissals_of(mesh_.self().id); }
  void follow_replacements(Wait& wait) const;
  bool is_shown(EntryId order) const;
  std::vector<Peer> holders_of(EntryId order) const;

  const Log& log_;
  const Mesh& mesh_;
  Custody& custody_;

  std::optional<std::vector<EntryId>> being_given_;
  std::set<Peer> witnesses_;  // who have shown the hash of those orders
  uint64_t shown_hash_ = 0;
  std::vector<EntryId> shown_;
  bool ordered_as_chair_ = false;
  size_t dismissals_then_ = 0;
  Instant linked_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
