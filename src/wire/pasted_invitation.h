#pragma once

#include "wire/invitation.h"

namespace tidemesh {

// The invitation in what somebody has pasted or saved: a command, a link or a whole mail, which may be
// wrapped, quoted, escaped or in UTF-16. Its checksum shows where it ends, and that it was read rightly.
// web/src/guest/invitation.ts does the same, and both pass tests/wire/pasted_invitations.json.
Result<Invitation> find_invitation(std::string_view text);

}  // namespace tidemesh
