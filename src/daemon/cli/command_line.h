#pragma once

namespace tidemesh {

// Does what the arguments say, and returns the exit code: 0, 1 if that failed, or 2 if they make no sense.
// An invitation among them is overwritten, so that it does not stay in the process list.
int run_command_line(int argc, char** argv);

}  // namespace tidemesh
