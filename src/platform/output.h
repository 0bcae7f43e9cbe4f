#pragma once

#include <functional>

#include "base/result.h"

// Standard output, which may be a full disk or a pipe that nobody reads.
namespace tidemesh {

// Fails if anything that was printed so far could not be written.
Result<> flush_output();
// The same, and if it goes to a file, waits until it is on the disk.
Result<> save_output();
// Runs a command, which then also fails if what it printed could not be written.
Result<> with_checked_output(const std::function<Result<>()>& command);

}  // namespace tidemesh
