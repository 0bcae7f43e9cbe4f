#pragma once

#include "meeting/orders.h"

// Whom a chair means. A name is only a handle, which anybody can take, so in doubt the chair is asked for an
// id.
namespace tidemesh::meeting {

bool same_but_for_case(std::string_view a, std::string_view b);

// `who` is an id, the start of one, or a name. With `to_trust`, a name must be that of somebody who has been
// let in, and of nobody else.
Result<Named> find_person(const Situation& at, const std::string& who, bool to_trust);

}  // namespace tidemesh::meeting
