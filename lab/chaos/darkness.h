#pragma once

#include "record/record.h"

namespace tidemesh::lab {

// One line for each guest that played nothing for five seconds, though all that time a member with upload to
// spare was within its reach, and could have brought it a camera that it watched in time.
std::vector<std::string> find_dark_guests(const Record& record);

}  // namespace tidemesh::lab
