#pragma once

#include "judge/judge.h"
#include "report/table.h"

namespace tidemesh::lab {

// The tables of `--detail`.
std::vector<Table> make_breakdowns(const Record& record, const Detail& detail);

}  // namespace tidemesh::lab
