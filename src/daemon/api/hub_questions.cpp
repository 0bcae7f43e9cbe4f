// The part of Hub that gives the record with its verdict.

#include <nlohmann/json.hpp>

#include "client/codec.h"
#include "daemon/api/api_session.h"
#include "daemon/api/hub.h"
#include "session/verdict_json.h"
#include "session/votes_json.h"

namespace tidemesh {
namespace {

using meeting::Matter;
using meeting::Verdict;
using Outcome = ActionReply::Outcome;

// A disk that takes longer to give the chat has hung, or its file cannot be opened.
constexpr Duration kReadPatience = 20s;

bool lacks_named_ballots(const meeting::Meeting& meeting, const std::string& question) {
  const Result<meeting::Poll> poll = find_poll(meeting.log(), question);
  return poll && meeting::Count{meeting.log(), meeting.history().ballots(), *poll}.result().is_unchecked;
}

// Zero unless the answer is of one vote.
meeting::EntryId vote_asked_for(const meeting::Meeting& meeting, const VotesRequest& request) {
  if (request.question.empty() && !request.wants_ballots) return 0;
  return find_poll(meeting.log(), request.question).map(&meeting::Poll::id).value_or(0);
}

Outcome votes_with(const Verdict& verdict, const meeting::Meeting& meeting, const VotesRequest& request) {
  if (!request.wants_ballots) return all_votes_to_json(meeting, verdict, request.question);
  return ballots_to_csv(meeting, request.question).map([&](const std::string& csv) {
    nlohmann::ordered_json json = verdict_to_json(
        lacks_named_ballots(meeting, request.question)
            ? Verdict{Verdict::Kind::partial,
                      "some that the close names are not here; ask the chair who closed the vote"}
            : verdict);
    json["csv"] = csv;
    return json.dump();
  });
}

}  // namespace

Result<> Hub::check_may_read() const { return node_.meeting().check(host_.now(), meeting::Deed::watch); }

ActionReply Hub::act(ApiSession& /*session*/, const VotesRequest& request) {
  host_.read_date();
  return ActionReply::once_known(
      [this, request, asked_at = host_.now()](Instant now) -> std::optional<Outcome> {
        if (const Result<> allowed = check_may_read(); !allowed) return tl::unexpected{allowed.error()};
        const std::optional<Verdict> verdict =
            node_.meeting().verdict(Matter::votes, asked_at, now, vote_asked_for(node_.meeting(), request));
        if (!verdict) return std::nullopt;
        Outcome json = votes_with(*verdict, node_.meeting(), request);
        if (json && json->size() >= api::kMaxNoticeBytes)
          json = fail("that is over {} MB, and so too long for an answer", api::kMaxNoticeBytes >> 20);
        return json;
      });
}

// It first makes sure that no majority answers, and is done once this node has saved a block by itself.
ActionReply Hub::act(ApiSession& /*session*/, CarryOnRequest /*request*/) {
  host_.read_date();
  if (!node_.meeting().organiser_key()) return ActionReply{fail("only the organiser can do that")};
  return ActionReply::once_known([this, asked_at = host_.now(),
                                  is_given = false](Instant now) mutable -> std::optional<Outcome> {
    const std::optional<Verdict> verdict = node_.meeting().ask_keepers(asked_at, now);
    if (!verdict) return std::nullopt;
    if (verdict->is_whole())
      return is_given ? Outcome{done_json()} : fail("a majority of the keepers is here, so there is no need");
    if (is_given) return fail("this node is the only keeper now, but has saved nothing: {}", verdict->why);
    if (const Result<> given = node_.meeting().carry_on(now); !given) return tl::unexpected{given.error()};
    is_given = true;
    asked_at = now;
    return std::nullopt;
  });
}

ActionReply Hub::act(ApiSession& session, ConfirmRequest request) {
  host_.read_date();
  const Instant asked_at = host_.now();
  return ActionReply::once_known([this, &session, request, asked_at](Instant now) -> std::optional<Outcome> {
    if (const Result<> allowed = check_may_read(); !allowed) return tl::unexpected{allowed.error()};
    const meeting::Meeting& meeting = node_.meeting();
    std::optional<Verdict> verdict = meeting.verdict(request.matter, asked_at, now);
    // Only reading it shows whether the disk still has it.
    if (request.matter == Matter::chat && !session.has_been_told_chat()) {
      if (now < asked_at + kReadPatience) return std::nullopt;
      verdict = {Verdict::Kind::partial, "this node's disk does not give it; see this node's log"};
    }
    if (!verdict) return std::nullopt;
    nlohmann::ordered_json json = verdict_to_json(*verdict);
    if (status().links == 0) json["alone"] = true;
    if (request.matter == Matter::attendance) {
      for (const PeerId& id : meeting.history().attendance().disputed())
        json["disputed"].push_back(id.to_string());
    }
    return json.dump();
  });
}

}  // namespace tidemesh
