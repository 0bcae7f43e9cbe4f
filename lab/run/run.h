#pragma once

#include <filesystem>
#include <functional>

#include "hosts/layout.h"
#include "record/record.h"

namespace tidemesh::lab {

struct RunOptions {
  std::filesystem::path program;              // `tidemesh`
  std::vector<std::string> node_flags;        // for every node, after the lab's own
  std::optional<HostList> hosts;              // for a run on several
  std::optional<std::filesystem::path> logs;  // a folder for what the nodes said
  bool shares_memory = false;                 // with the nodes, for their datagrams
  std::function<void(Duration now, const HostUsage&)> on_second = [](Duration, const HostUsage&) {};
};

// Plays the record's scenario on real processes, and fills the record in. With several hosts the first gets
// the whole record, and each of the others only its own part.
// On SIGINT, SIGTERM or SIGHUP it clears up and then lets the signal take its course.
Result<> run_scenario(Record& record, const RunOptions& options);

}  // namespace tidemesh::lab
