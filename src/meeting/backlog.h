#pragma once

#include <map>

#include "base/time.h"
#include "meeting/entry.h"

namespace tidemesh::meeting {

// Tells whether comparisons are bringing a section's history, or only news that the pushes have yet to bring.
class Backlog {
 public:
  // Call often, with the stamp that a new entry would get.
  void follow_clock(Instant now, Stamp next);
  // Of an entry by somebody who is present, or a regular. What one member fetches, it pushes to the next.
  void note_known(Instant now, const Entry& entry, bool pushed);
  // Of one by somebody who has gone. Sightings can be made up, so all these together count only for a log's
  // worth.
  void note_once_seen(Instant now, const Entry& entry);
  // Of one by somebody whose sighting may be on its way. These have a log's worth of their own.
  void note_unseen(Instant now, const Entry& entry);
  // Of every entry that another member has brought, whoever wrote it.
  void note_taken(Instant now, const Entry& entry, bool pushed);

  // History is coming, as it does when a cut has healed. A trickle, which any member could keep up, is not.
  bool is_coming(Instant now) const;
  // When an old message, visit or departure last came, be it pushed.
  Instant came_at() const { return came_at_; }
  // More than a trickle has lately come late, be it only a flood.
  bool is_in_a_rush(Instant now) const;
  // What is stamped before this is history. Zero at first.
  Stamp news_from() const { return news_from_; }

 private:
  Instant read_at_ = kLongAgo;
  Stamp last_reading_ = 0;
  Stamp news_from_ = 0;
  Instant came_at_ = kLongAgo;
  size_t once_seen_ = 0;
  size_t unseen_ = 0;
  Instant busy_until_ = kLongAgo;
  Instant rush_until_ = kLongAgo;
  std::map<std::pair<PeerId, size_t>, size_t> counts_;  // of history, by author and kind
};

}  // namespace tidemesh::meeting
