#include "phone/kept_votes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

namespace tidemesh::phone {
namespace {

// Longer than any call, and shorter than the time until the next.
constexpr Duration kVotesKeptFor = 12h;
// A node that is back takes none until it has caught up, and a chair may close the vote soon after.
constexpr Duration kVoteRetryGap = 500ms;

}  // namespace

void KeptVotes::keep(Instant now, const api::SetGuest& caller, const api::GuestVote& vote) {
  votes_.insert_or_assign({caller.number, vote.question}, Vote{caller, vote.choice, now});
}

void KeptVotes::note_disconnected() {
  asked_.clear();
  for (Vote& vote : votes_ | std::views::values) vote.due_at = kLongAgo;
}

std::optional<api::Act> KeptVotes::poll(Instant now,
                                        const std::function<bool(CallId, uint64_t)>& is_left_to_caller) {
  std::erase_if(votes_, [&](const auto& each) { return now > each.second.cast_at + kVotesKeptFor; });
  for (auto& [place, vote] : votes_) {
    const auto [call, question] = place;
    if (now < vote.due_at || is_left_to_caller(call, question)) continue;
    vote.due_at = kNever;
    asked_.push_back(place);
    return api::Act{nlohmann::json{
        {"do", "kept_vote"},
        {"key", fmt::format("{:02x}", fmt::join(vote.caller.key, ""))},
        {"question", fmt::format("{:016x}", question)},
        {"choice",
         vote.choice}}.dump()};
  }
  return std::nullopt;
}

std::map<KeptVotes::Place, KeptVotes::Vote>::iterator KeptVotes::take_asked() {
  if (asked_.empty()) return votes_.end();
  const auto found = votes_.find(asked_.front());
  asked_.pop_front();
  return found;
}

std::optional<KeptVotes::Lost> KeptVotes::take_answer(const api::Done& done) {
  const auto found = take_asked();
  if (found == votes_.end() || !nlohmann::json::parse(done.json, nullptr, false).contains("lost"))
    return std::nullopt;
  const auto vote = votes_.extract(found);
  return Lost{vote.key().first, vote.mapped().caller.name};
}

void KeptVotes::take_refusal(Instant now) {
  if (const auto found = take_asked(); found != votes_.end()) found->second.due_at = now + kVoteRetryGap;
}

}  // namespace tidemesh::phone
