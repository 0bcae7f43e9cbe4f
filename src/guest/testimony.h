#pragma once

#include <set>

#include "meeting/log.h"

namespace tidemesh::guest {

// The entries that let a guest judge that key's standing, but for those that it has been `sent`. It notes
// these as sent too.
std::vector<const meeting::Entry*> new_evidence_about(const meeting::Log& log, const PeerId& id,
                                                      meeting::Date today, std::set<meeting::EntryId>& sent);

}  // namespace tidemesh::guest
