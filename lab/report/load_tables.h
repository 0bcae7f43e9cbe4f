#pragma once

#include "judge/detail.h"
#include "report/table.h"

// What a call cost from second to second, warm-up included, and what its downlinks were offered. These show
// how an overload begins, and what keeps it going.
namespace tidemesh::lab {

Table load_by_second(const Detail& detail);
Table remedies_by_second(const Detail& detail);
Table download_by_group(const Record& record, const Detail& detail);

}  // namespace tidemesh::lab
