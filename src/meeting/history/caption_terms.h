#pragma once

#include "meeting/log.h"
#include "meeting/past.h"

namespace tidemesh::meeting {

// The time for which an order made somebody the captioner. Lines from outside it are kept, and marked.
struct CaptionTerm {
  // Its captioner was removed.
  struct Break {
    OrderTime from;
    std::vector<OrderTime> until{};  // the first of these ends it

    bool operator==(const Break&) const = default;
  };

  PeerId who;
  size_t place = 0;  // among the terms: each comes after all that its order knew of
  OrderTime began;
  bool is_void = false;
  EntryId previous = 0;  // the order of that captioner's term before this one
  std::optional<OrderTime> ended{};
  std::vector<Break> breaks{};

  // A line that was written then is not in doubt.
  bool covers(When written) const;
  bool operator==(const CaptionTerm&) const = default;
};
using CaptionTerms = std::map<EntryId, CaptionTerm>;  // by that order
// All but those of a captioner who is hidden.
CaptionTerms caption_terms(const Log& log);

}  // namespace tidemesh::meeting
