#pragma once

#include "meeting/log.h"

// A dismissal drops a removal that none of its witnesses holds, since the dismissed chair may have made it up
// afterwards. See journal/bug-unknown-witness.md. The chairs are told, so that they can give it again.
namespace tidemesh::meeting {

// For one that has become void. Nothing if that makes no difference.
std::optional<LostRemoval> loss_of(const Log& log, const Entry& removal);
// A few words for each that no chair has answered: whom it was about, and who says so.
std::vector<std::string> lost_removals(const Log& log, Date today);

}  // namespace tidemesh::meeting
