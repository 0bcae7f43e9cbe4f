#pragma once

#include <string>

#include "judge/judge.h"

// The few words and numbers that every form of report begins with.
namespace tidemesh::lab {

// "600 peers, 40 cameras, 60 s, seed 1, simulated"
std::string describe_run(const Record& record);
// One sentence that matches the exit code.
std::string describe_outcome(const Verdict& verdict);
// With as many decimals as its kind deserves.
std::string format_figure(const Figures::Figure& figure);

// The short table that ends a run.
std::string summary_text(const Record& record, const Verdict& verdict);

}  // namespace tidemesh::lab
