#pragma once

#include <span>

#include "base/result.h"
#include "client/captions.h"
#include "client/client.h"

namespace tidemesh::captions {

struct Transcript {
  std::vector<api::CaptionLine> lines;
  // Why it may lack lines that no gap shows, if it may.
  Result<> whole;
};

// From a running node, which is given some time to get what it lacks.
Result<Transcript> ask_for_transcript(Client& client, bool of_all_calls);

// With local times, and a row for each gap.
std::string transcript_to_text(std::span<const api::CaptionLine> lines);

}  // namespace tidemesh::captions
