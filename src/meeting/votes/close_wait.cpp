#include "meeting/votes/close_wait.h"

#include <fmt/format.h>

namespace tidemesh::meeting {

Result<CloseWait> CloseWait::begin(Instant now, const Meeting& meeting, const PeerId& chair, Action close) {
  if (const Result<> ready = meeting.check_caught_up(now); !ready) return tl::unexpected{ready.error()};
  if (!meeting.log().is_chair(chair)) return fail("only a chair can do that; ask the organiser");
  return find_poll_to_close(meeting.log(), close.question).map([&](const Poll& poll) {
    // Another may be asked meanwhile.
    close.question = fmt::format("{:016x}", poll.id());
    return CloseWait{now, std::move(close)};
  });
}

std::optional<Result<Action>> CloseWait::poll(Instant now, const Meeting& meeting) const {
  const Result<Poll> poll = find_poll(meeting.log(), close_.question);
  const std::optional<Verdict> verdict =
      meeting.verdict(Matter::votes, asked_at_, now, poll ? poll->id() : 0);
  if (!verdict) return std::nullopt;
  // The vote may have gone on for long without this node.
  const auto is_older = [&] {
    const History& history = meeting.history();
    const bool has_seen_it_asked = history.custody().was_given_in_this_run(poll->order->id) ||
                                   history.continuity().has_seen_asked(poll->order->id);
    return !has_seen_it_asked || poll->asked < history.continuity().woke_on() ||
           poll->asked + RunBook::kCallIsOverAfter < meeting.members_date();
  };
  const bool was_away = !verdict->is_whole() && !verdict->has_most && poll && is_older();
  if (!close_.at_once && (verdict->kind == Verdict::Kind::partial || was_away))
    return fail(
        "this node may lack ballots, so the vote is still open; try again later, or use `tidemesh chair "
        "close-vote --now`");
  Action close = close_;
  // Those whom a whole answer names fell silent in earlier calls.
  if (verdict->is_whole()) return close;
  close.out_of_reach.nodes = verdict->silent.size();
  for (const Silent& each : verdict->silent | std::views::take(OutOfReach::kMostNamed))
    close.out_of_reach.names.push_back(each.name.empty() ? each.id.to_string().substr(0, 8) : each.name);
  return close;
}

std::string list_in_words(const OutOfReach& nodes) {
  const size_t more = nodes.nodes - std::min<size_t>(nodes.nodes, nodes.names.size());
  return fmt::format("{}{}", fmt::join(nodes.names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace tidemesh::meeting
