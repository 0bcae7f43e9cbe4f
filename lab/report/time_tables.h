#pragma once

#include "judge/detail.h"
#include "report/table.h"

namespace tidemesh::lab {

// Where the time goes: each phase of the start and of a frame, who had frames last, and what real processes
// did meanwhile.
std::vector<Table> time_tables(const Record& record, const Detail& detail);

}  // namespace tidemesh::lab
