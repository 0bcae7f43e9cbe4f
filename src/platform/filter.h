#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"

namespace tidemesh {

// Runs a command in the shell, with `input` as its standard input, and waits for what it prints. Fails if the
// command does. One that takes too long, or prints too much, is killed.
Result<std::string> run_filter(const std::string& command, ByteView input, Duration patience,
                               size_t most_bytes);

}  // namespace tidemesh
