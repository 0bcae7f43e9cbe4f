#pragma once

#include "judge/judge.h"

namespace tidemesh::lab {

// Plays a scenario that draw_scenario() wrote, on one thread, and judges it.
Verdict try_scenario(std::string_view toml);

}  // namespace tidemesh::lab
