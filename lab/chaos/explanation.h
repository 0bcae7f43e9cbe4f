#pragma once

#include <optional>
#include <string>

#include "chaos/contacts.h"

namespace tidemesh::lab {

// The arithmetic of a run that broke promise 3 only by frames that no design could have played, since nobody
// could have known an address to send them to. Nothing if any breach of any promise is left without them.
std::optional<std::string> explain(const Record& record, std::span<const Entrance> entrances);

}  // namespace tidemesh::lab
