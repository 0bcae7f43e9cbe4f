#pragma once

#include "meeting/chair.h"

namespace tidemesh::meeting {

// A member can date a badge back, and no rule can tell. So a chair hears each member out, and then signs that
// it has brought in these and nobody more. It also makes lasting what a late badge or a goodbye has changed,
// since those give way to later ones, and reach a newcomer only after the orders.
class Amender {
 public:
  Amender(const Log& log, const Mesh& mesh, Chair& chair) : log_(log), mesh_(mesh), chair_(chair) {}

  // Call every few seconds. It is `abreast` while it is in touch, and has all the badges that it can get.
  void review(Instant now, Date today, bool abreast);

 private:
  std::vector<PeerId> due_to_be_heard(Instant now, const Entry& closing) const;
  void amend(Instant now, Date today, const Entry& closing);

  const Log& log_;
  const Mesh& mesh_;
  Chair& chair_;
  std::map<PeerId, Instant> listed_since_;
  std::map<EntryId, Instant> held_since_;
};

}  // namespace tidemesh::meeting
