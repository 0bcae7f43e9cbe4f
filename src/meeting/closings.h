#pragma once

#include "meeting/log.h"

// An order that is overruled goes no further, so a roll alone does not tell since when the door has been
// closed. A chair therefore says of each order that closes the door or replaces the link when it gave it, and
// which order it followed. That travels as a dating, whose id is made from the stamp and so is no order's.
namespace tidemesh::meeting {

struct Closing {
  Stamp stamp = 0;  // before any correction
  Date given = 0;
  Stamp after = 0;            // of the latest order of that kind that its chair knew
  bool is_borne_out = false;  // by another member's clock
  PeerId chair{};
};

// `topic` is that of the door or of the link.
Dating dating_of(size_t topic, const Closing& closing);
// The order to which a page with that stamp belongs, the one that it followed, and so on. It ends at one that
// opened the door, or of which no chair's word is here.
std::vector<Closing> closings_up_to(const Log& log, size_t topic, Stamp page);

}  // namespace tidemesh::meeting
