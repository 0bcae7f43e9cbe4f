#pragma once

#include "judge/judge.h"
#include "report/table.h"

namespace tidemesh::lab {

// One page that needs no script, network or other file.
std::string html_report(const Record& record, const Verdict& verdict, const std::vector<Table>& breakdowns);

}  // namespace tidemesh::lab
