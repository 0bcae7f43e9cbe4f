#include "session/votes_json.h"

#include "meeting/attendance_sheet.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "meeting/votes/ballot_list.h"
#include "session/meeting_json.h"
#include "session/verdict_json.h"

namespace tidemesh {
namespace {

// In the order of their enums.
constexpr std::array kOwnVoteStates{"saving", "counted", "late", "removed"};
constexpr std::array kBallotFates{"yes", "late", "removed", "unknown"};

}  // namespace

nlohmann::ordered_json votes_to_json(std::span<const meeting::Vote> votes) {
  auto all = nlohmann::ordered_json::array();
  for (const meeting::Vote& vote : votes) {
    nlohmann::ordered_json& json = all.emplace_back();
    json["id"] = message_id(vote.id);
    json["question"] = vote.question;
    json["choices"] = vote.choices;
    json["asked"] = vote.asked;
    if (vote.closed) json["closed"] = *vote.closed;
    json["counts"] = vote.counts;
    if (vote.struck > 0) json["struck"] = vote.struck;
    if (vote.since_close > 0) json["since_close"] = vote.since_close;
    if (vote.late > 0) json["late"] = vote.late;
    if (const auto& [nodes, names] = vote.out_of_reach; nodes > 0)
      json["out_of_reach"] = {{"nodes", nodes}, {"names", names}};
    if (!vote.disputed.empty()) json["disputed"] = vote.disputed;
    if (vote.is_void) json["void"] = true;
    if (vote.is_unchecked) json["unchecked"] = true;
    if (vote.is_withheld) json["withheld"] = true;
    if (!vote.own) continue;
    json["own"] = {{"choice", vote.own->choice},
                   {"revision", vote.own->revision},
                   {"state", kOwnVoteStates[static_cast<size_t>(vote.own->state)]}};
    if (vote.own->copies) json["own"]["copies"] = *vote.own->copies;
    if (vote.own->is_final) json["own"]["final"] = true;
    if (vote.own->late_choice) json["own"]["late_choice"] = *vote.own->late_choice;
  }
  return all;
}

std::string all_votes_to_json(const meeting::Meeting& meeting, const meeting::Verdict& verdict,
                              const std::string& start_of_id) {
  nlohmann::ordered_json json = verdict_to_json(verdict);
  std::vector<meeting::Vote> votes = meeting.teller().all_for(meeting.self().id);
  std::erase_if(votes,
                [&](const meeting::Vote& vote) { return !message_id(vote.id).starts_with(start_of_id); });
  json["votes"] = votes_to_json(votes);
  json["votes_complete"] = verdict.is_whole();
  return json.dump();
}

Result<std::string> ballots_to_csv(const meeting::Meeting& meeting, const std::string& question) {
  const meeting::Log& log = meeting.log();
  if (!log.is_chair(meeting.self().id)) return fail("only a chair can do that; ask the organiser");
  const Result<meeting::Poll> poll = find_poll(log, question);
  if (!poll) return tl::unexpected{poll.error()};
  std::string csv = "name,id,vouched,choice,counted,taken_by\n";
  for (const auto& [voter, name, certificate] :
       list_ballots(log, meeting.history().ballots(), *poll,
                    meeting::AttendanceSheet{meeting}.claimed_by_voters(*poll))) {
    csv += fmt::format("{},{},{},{},{},{:.8}\n", csv_text(name), voter.id.to_string(),
                       certificate != nullptr ? "yes" : "no",
                       csv_text(poll->question().choices[voter.paper.choice]),
                       kBallotFates[static_cast<size_t>(voter.fate)], voter.paper.node->to_string());
  }
  return csv;
}

}  // namespace tidemesh
