#pragma once

#include <span>

#include "base/result.h"
#include "client/captions.h"
#include "client/client.h"

namespace tidemesh::captions {

struct Transcript {
  std::vector<api::CaptionLine> lines;
  nlohmann::json verdict;         // as the local API gives it
  std::optional<int64_t> date{};  // the members', as its last part was given
};

// A node that is not in the meeting tells its clients nothing of it.
bool is_in_meeting(const api::MeetingState& state);
// From a running node.
Result<Transcript> ask_for_transcript(Client& client, bool of_all_calls);

// Fails if lines are missing, or a captioner has marked speech as lost.
Result<> check_for_gaps(std::span<const api::CaptionLine> lines);
// Gives fail_for_doubts() if one has marked a time in which members were silent.
Result<> check_for_doubts(std::span<const api::CaptionLine> lines);
Result<> fail_for_doubts();

// With local times, and a row for each gap.
std::string transcript_to_text(std::span<const api::CaptionLine> lines);

}  // namespace tidemesh::captions
