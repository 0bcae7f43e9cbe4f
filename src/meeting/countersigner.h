#pragma once

#include "meeting/chair.h"

namespace tidemesh::meeting {

// Keeps a removal in force that this node had obeyed, when a dismissal that had not heard of it makes it
// void. So to dismiss a chair lets nobody back in.
class Countersigner {
 public:
  Countersigner(const Log& log, const Mesh& mesh, Chair& chair, Chair::Publish publish)
      : log_(log), mesh_(mesh), chair_(chair), publish_(std::move(publish)) {}

  // For each removal that comes, and with `obeyed` for each from this node's own disk.
  void note(EntryId removal, bool obeyed = false) { (obeyed ? obeyed_ : new_).insert(removal); }
  // Call whenever the orders have changed, and often. A node that has only just come, or woken, may have been
  // handed a removal by a chair who was dismissed long ago, and so cannot witness. Returns whether
  // awaits_witness() may have changed.
  bool review(Instant now, Date today, bool can_witness);
  // Its removal has just become void, and some other member may yet keep it.
  bool awaits_witness(const PeerId& id) const;

 private:
  struct Awaited {
    EntryId removal;
    Instant until;
  };

  void keep(Instant now, Date today, Entry removal);

  const Log& log_;
  const Mesh& mesh_;
  Chair& chair_;
  Chair::Publish publish_;
  std::set<EntryId> new_;
  std::set<EntryId> obeyed_;
  std::set<EntryId> lapsed_;
  std::map<PeerId, Awaited> awaited_;
  uint64_t orders_seen_ = 0;
};

}  // namespace tidemesh::meeting
