#pragma once

#include "record/record.h"
#include "report/table.h"

namespace tidemesh::lab {

// What a run of real processes cost each machine, and how well they kept in step.
Table hosts_table(const Record& record);
// Over the hosts that have peers. `hosts_late` counts those at which over 1% of datagrams were late.
Table hosts_by_second(const Record& record);

}  // namespace tidemesh::lab
