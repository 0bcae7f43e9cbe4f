#pragma once

#include "chaos/margin.h"
#include "judge/judge.h"

namespace tidemesh::lab {

// The judge's verdict, and what only a simulation can add to it.
struct Trial : Verdict {
  std::optional<Margin> margin;
  std::optional<std::string> explanation;  // if promises were broken, and no design could have kept them
  std::vector<std::string> dark_guests;

  bool could_be_late() const { return margin && margin->least < 0s; }
};

// Plays a scenario that draw_scenario() wrote, on one thread, and judges it.
Trial try_scenario(std::string_view toml);

}  // namespace tidemesh::lab
