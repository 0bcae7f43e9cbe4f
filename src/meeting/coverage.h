#pragma once

#include <functional>
#include <map>
#include <set>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// Tells whether a node may have missed some of the chat, or of the visits, for good. Members let an entry go
// only once they have a section full of later ones, or its author's whole share. So a node that has never had
// that much to take in at one go has had everything, and its disk has it still.
//
// That much can come while it catches up, or in a rush while it takes itself for complete, as when a cut has
// healed. Any member can cause a rush. So that one counts only for what is kept of those who are known, and
// only for as long as they are.
//
// Entries are fetched in the order of their ids, so a rush that is broken off leaves holes in what an author
// wrote. An entry that fills one shows that the same rush goes on, however long the pause.
class Coverage {
 public:
  // More entries than a lone node and its guests write between two saves.
  static constexpr size_t kLeastRush = 64;

  void note(const Entry& entry);
  // The log no longer holds it.
  void release(const Entry& entry);
  void keep_only(const std::function<bool(EntryId)>& is_held);
  // The node has caught up, and saves what it has.
  void note_complete();
  // The same, and no rush is under way.
  void note_calm();
  // The same, but what has come was a rush, which may only have been broken off.
  void note_lull();

  bool has_news() const { return taken_ > 0; }
  // How many of the entries in the log have come since it was last calm.
  size_t rushed() const { return rushed_count_; }
  bool is_of_ended_rush(const Entry& entry) const;
  bool took_too_much() const { return took_too_much_; }
  // The first of a rush may have been taken before it showed, so these two ask for most, and not for all.
  bool has_rushed_a_section(Section section) const;
  using IsAtBound = std::function<bool(const PeerId& author, size_t topic)>;
  bool has_rushed_a_share(const IsAtBound& is_at_bound) const;

 private:
  using Source = std::pair<PeerId, size_t>;  // an author and a kind
  struct Rush {
    std::set<EntryId> ids;
    Stamp newest = 0;
  };

  size_t taken_ = 0;
  std::map<Source, size_t> counts_;
  bool took_too_much_ = false;
  std::map<Source, Rush> rushed_;
  size_t rushed_count_ = 0;
  std::map<Source, Rush> ended_;  // the last of each
};

// A message, a visit or a departure: what `chat` and `attendance` show.
bool is_history(const Entry& entry);

}  // namespace tidemesh::meeting
