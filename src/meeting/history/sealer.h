#pragma once

#include "meeting/history/run_book.h"

namespace tidemesh::meeting {

// Drafts this run's seal, and those of the earlier runs in its folder that crashed.
class Sealer {
 public:
  Sealer(const RunBook& runs, const PeerId& self, RunTag run, uint64_t home)
      : runs_(runs), self_(self), run_(run), home_(home) {}

  // From the disk: first the entries, each once the book has it, and then the notes.
  void restore(const Entry& entry);
  // A run is left open if the history has been damaged since it began, or if this folder is a copy of its
  // own, for it may have taken more.
  void restore(std::span<const RanHere> notes, uint64_t damaged_bytes, bool is_short);
  // This run has taken it from its user or a guest, or has written it.
  void note_taken(const Entry& entry);

  bool has_opened() const { return has_opened_; }
  // Each is given once.
  std::vector<Seal> seal_earlier_runs();
  std::vector<Seal> seal_own_run();
  // This run is shut out. What it writes from then on only ends visits, and could reach nobody.
  std::vector<Seal> seal_stint();
  // The number of the next, if the last has been sealed.
  std::optional<uint64_t> begin_stint();

  bool has_unsaved() const { return has_opened_ && !is_noted_; }
  std::vector<RanHere> take_unsaved(bool everything);

 private:
  const RunBook& runs_;
  PeerId self_;
  RunTag run_;
  uint64_t home_;
  bool has_opened_ = false;
  bool is_noted_ = false;
  bool is_sealed_ = false;
  std::vector<EntryId> taken_;
  std::vector<EntryId> observed_;  // its words on who has gone
  uint64_t stint_ = 0;
  bool is_resting_ = false;

  std::set<RunTag> crashed_;
  uint64_t damaged_bytes_ = 0;
  bool may_seal_crashed_ = false;
  // Since the last moment on the disk at which none of this key's runs was open.
  std::set<RunTag> open_on_disk_;
  std::set<PeerId> earlier_guests_;
  std::vector<EntryId> taken_earlier_;
};

}  // namespace tidemesh::meeting
