#pragma once

#include <nlohmann/json_fwd.hpp>

#include "meeting/meeting.h"

// Votes as the local API gives them. docs/votes.md has the keys.
namespace tidemesh {

nlohmann::ordered_json votes_to_json(std::span<const meeting::Vote> votes);
// The answer to the action `votes`.
std::string all_votes_to_json(const meeting::Meeting& meeting, const meeting::Verdict& verdict,
                              const std::string& start_of_id);
// Who has voted how, for a chair.
Result<std::string> ballots_to_csv(const meeting::Meeting& meeting, const std::string& question);

}  // namespace tidemesh
