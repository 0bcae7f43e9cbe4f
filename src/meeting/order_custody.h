#pragma once

#include "base/result.h"
#include "meeting/log.h"
#include "meeting/outbox.h"

namespace tidemesh::meeting {

// Knows which of this node's orders, whoever gave them, some member who is present holds too. The rest would
// leave the meeting with this node.
//
// Mostly that comes for nothing: a member has sent the order, or shown the same hash. For an order that is
// given here, only a receipt will do, which says that it is on that member's disk. A member can lie, so
// unless it chairs or is the only one within reach, a second must say the same.
class OrderCustody {
 public:
  static constexpr Duration kLongestWait = 50s;

  OrderCustody(const Log& log, const Mesh& mesh, Outbox& outbox)
      : log_(log), mesh_(mesh), outbox_(outbox), random_(static_cast<uint32_t>(mesh.self().run) + 1) {}

  // This node's user has just given one.
  void note_own(Instant now);
  // For each message from a member, before the log takes what is in it.
  void overhear(Instant now, Peer from, const Message& message);
  // A member has come, gone or changed.
  void note(const MeshEvent& event);
  void tick(Instant now);

  struct Wait {
    std::vector<EntryId> orders;
    Instant since;
  };
  // For the orders that this node has now.
  Wait begin_wait(Instant now);
  // Nothing while it is worth waiting on. It succeeds at once if all the others have left.
  std::optional<Result<>> outcome(Instant now, Wait& wait);
  // How things stand now.
  Result<> check(Wait& wait);
  // It has ceased to be a chair since its last order, which may then be void rather than held.
  // That holds even if it has been appointed again.
  bool has_lost_chair() const {
    return ordered_as_chair_ && (!log_.is_chair(mesh_.self().id) || own_dismissals() != dismissals_then_);
  }

 private:
  size_t own_dismissals() const { return log_.orders().chairs().dismissals_of(mesh_.self().id); }
  bool counts(Peer holder) const;
  const std::set<EntryId>& unheld();
  void take_receipts(Instant now, Peer from, const Receipts& receipts);
  void ask(Instant now);

  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  Random random_;

  std::map<EntryId, Peer> holders_;  // one for each order
  std::set<EntryId> unheld_;
  std::map<EntryId, Peer> first_receipts_;  // for some of those
  std::optional<uint64_t> reviewed_;        // the hash of the orders for which unheld_ is right
  bool own_unheld_ = false;
  bool ordered_as_chair_ = false;
  size_t dismissals_then_ = 0;

  Instant awaited_until_ = kLongAgo;
  Instant progress_at_ = kLongAgo;
  Instant linked_at_ = kLongAgo;
  Instant ask_at_ = kLongAgo;
  Duration gap_{};
};

}  // namespace tidemesh::meeting
