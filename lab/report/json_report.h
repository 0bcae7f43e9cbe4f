#pragma once

#include "judge/judge.h"
#include "report/table.h"

namespace tidemesh::lab {

// As docs/promises.md describes it.
std::string json_report(const Record& record, const Verdict& verdict, const std::vector<Table>& breakdowns);

}  // namespace tidemesh::lab
