#pragma once

#include "meeting/log.h"

namespace tidemesh::meeting {

// The earliest date by which a chain of badges leads to that key from a chair or a certificate's holder. No
// key can move that before the date of the member who vouches for it, so made-up keys gain nothing by dating
// each other's badges back. Nothing if no chain is found.
std::optional<Date> first_seen(const Log& log, const PeerId& id);

}  // namespace tidemesh::meeting
