#pragma once

#include <filesystem>

#include "base/result.h"
#include "record/record.h"

// A record as a folder of files, in the format of lab/record/README.md.
namespace tidemesh::lab {

// Writes the meeting, this host's faults and lag, and the log of each peer that ran here. The records of
// several hosts are merged by pooling their files in one folder.
Result<> write_record(const Record& record, const std::filesystem::path& folder, unsigned host = 0);

Result<Record> read_record(const std::filesystem::path& folder);

}  // namespace tidemesh::lab
