#pragma once

#include "meeting/chair.h"

namespace tidemesh::meeting {

// Keeps a removal in force that this node had obeyed, when a dismissal that had not heard of it makes it
// void. So to dismiss a chair lets nobody back in.
class Countersigner {
 public:
  Countersigner(const Log& log, const Mesh& mesh, Chair& chair, Chair::Publish publish)
      : log_(log), mesh_(mesh), chair_(chair), publish_(std::move(publish)) {}

  // Call once the log has been loaded from that file.
  void load(ByteView saved);
  // For each removal that comes.
  void note(EntryId removal);
  // Call whenever the orders have changed, and often. A node that has only just come, or woken, may have been
  // handed a removal by a chair who was dismissed long ago, and so cannot witness. Returns whether
  // awaits_witness() may have changed.
  bool review(Instant now, Date today, bool can_witness);
  // Its removal has just become void, and some other member may yet keep it.
  bool awaits_witness(const PeerId& id) const;

  // Its countersignatures that wait for the page which names this node. They go to the disk ahead of the
  // other pages, after which nothing else there would show that it had obeyed.
  const std::vector<Entry>& held_back() const { return held_back_; }
  std::span<const Entry> take_unsaved(bool everything);

 private:
  struct Awaited {
    EntryId removal;
    Instant until;
  };

  void keep(Instant now, Date today, Entry removal);
  void await_witness(Instant now, const Entry& removal);

  const Log& log_;
  const Mesh& mesh_;
  Chair& chair_;
  Chair::Publish publish_;
  std::set<EntryId> new_;
  std::set<EntryId> counted_;  // here, at some time
  std::set<EntryId> obeyed_;   // and this node can witness that
  std::set<EntryId> lapsed_;
  std::vector<Entry> held_back_;
  size_t taken_ = 0;  // of those
  std::map<PeerId, Awaited> awaited_;
  uint64_t orders_seen_ = 0;
};

}  // namespace tidemesh::meeting
