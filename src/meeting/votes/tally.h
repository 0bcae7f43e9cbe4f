#pragma once

#include <functional>

#include "meeting/votes/ballot_box.h"

namespace tidemesh::meeting {

// Reads which ballots a close names. It points into that and the box.
class TallyReader {
 public:
  TallyReader(const BallotBox& box, const Outcome& outcome);

  // One of TallyPage's. Nothing if a page is missing that may name that ballot, or a batch that may repeat
  // it.
  std::optional<uint64_t> mark_of(const BallotBox::Paper& paper) const;
  // Nothing while a page is missing.
  std::optional<size_t> ballots_named() const;

 private:
  bool has_all_pages() const { return pages_.back()->next == 0; }

  std::vector<const TallyPage*> pages_;
  bool has_all_batches_ = false;
};

// The first page. `write` puts any other in the history, and returns its id.
using WritePage = std::function<EntryId(TallyPage)>;
TallyPage make_tally(const std::map<EntryId, std::vector<TallyPage::Mark>>& marks_by_batch,
                     const WritePage& write);

}  // namespace tidemesh::meeting
