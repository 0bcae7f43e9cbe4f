#pragma once

#include "record/record.h"
#include "sim/options.h"

namespace tidemesh::lab {

// Plays the record's scenario with real nodes in virtual time, and fills in the rest of the record.
//
// Time passes in windows no longer than the least delay between any two peers. Nothing that is sent within a
// window can arrive within it, so each peer runs through a whole window by itself, on any thread.
void simulate(Record& record, const SimOptions& options);

}  // namespace tidemesh::lab
