#include "meeting/votes/close_wait.h"

#include "meeting/attendance_sheet.h"

#include <fmt/format.h>

namespace tidemesh::meeting {
namespace {

// A batch fills for 0.4 ms for each person, and takes a few steps of 0.2 s to spread among many.
constexpr Duration kBallotsComeWithin = 500ms;
constexpr Duration kLongerPerPerson = 1500us;
constexpr Duration kLongestWaitForBallots = 8s;

std::vector<Silent> bar_to_saving(const Meeting& meeting, EntryId question) {
  for (const auto& [voter, papers] : meeting.history().ballots().voters_on(question)) {
    if (meeting.history().holdings().is_saved(papers.front().batch)) continue;
    std::vector<Silent> barred = meeting.history().keeping().bar_to_saving(papers.front().batch);
    if (!barred.empty()) return barred;
  }
  return {};
}

// No keepers saved the ballots that an earlier release took. Those who were in then may be their only
// holders.
std::vector<Silent> not_back_since_upgrade(const Meeting& meeting, EntryId question) {
  const keepers::Block& first = meeting.history().holdings().chain().line().front()->block;
  const Entry* asked = meeting.log().orders().find(question);
  if (first.era == kEraOfFounding || asked == nullptr || asked->stamp >= first.date) return {};
  std::vector<Silent> away;
  const AttendanceSheet sheet{meeting};
  for (const PeerId& id : meeting.history().attendance().people() | std::views::keys) {
    std::optional<Silent> node;
    bool is_back = meeting.roster().find(id) != nullptr;
    for (const Attendee& visit : sheet.claimed_by(id)) {
      if (visit.left == 0 || visit.left >= asked->stamp) node = {visit.id, visit.name};
      is_back |= visit.until() >= first.date;
    }
    if (node && !is_back) away.push_back(*node);
  }
  return away;
}

}  // namespace

Result<CloseWait> CloseWait::begin(Instant now, const Meeting& meeting, const PeerId& chair, Action close) {
  if (const Result<> ready = meeting.check_caught_up(now); !ready) return tl::unexpected{ready.error()};
  if (!meeting.log().is_chair(chair)) return fail("only a chair can do that; ask the organiser");
  return find_poll_to_close(meeting.log(), close.question).map([&](const Poll& poll) {
    // Another may be asked meanwhile.
    close.question = fmt::format("{:016x}", poll.id());
    return CloseWait{now, poll.id(), std::move(close)};
  });
}

bool CloseWait::awaits_ballots(Instant now, const Meeting& meeting) {
  if (std::exchange(batches_, meeting.history().ballots().batches()) != batches_) batch_came_at_ = now;
  const Duration lull = kBallotsComeWithin + static_cast<int64_t>(meeting.head_count()) * kLongerPerPerson;
  return now < std::min(batch_came_at_ + lull, asked_at_ + kLongestWaitForBallots);
}

Result<Action> CloseWait::close_without_keepers(const Verdict& verdict) const {
  if (!close_.at_once) {
    return fail(
        "the vote is not closed, since this node may lack ballots: {}. Try again later, or use `tidemesh "
        "chair close-vote --now`",
        verdict.why);
  }
  Action close = close_;
  close.out_of_reach = {verdict.silent.size()};
  for (const Silent& each : verdict.silent | std::views::take(OutOfReach::kMostNamed))
    close.out_of_reach.names.push_back(each.name.empty() ? each.id.to_string().substr(0, 8) : each.name);
  return close;
}

std::optional<Result<Action>> CloseWait::poll(Instant now, const Meeting& meeting) {
  if (meeting.can_count(question_)) return close_;
  // A request to stop could take effect long after it was given up, so the keepers must first have answered.
  const Instant since = stop_asked_at_ == kNever ? asked_at_ : stop_asked_at_;
  const std::optional<Verdict> verdict =
      meeting.ask_keepers(since, now, stop_asked_at_ == kNever ? 0 : question_);
  if (verdict && !verdict->is_whole()) return close_without_keepers(*verdict);
  if (verdict && meeting.history().holdings().withholds_ballots_on(question_)) {
    const auto is_busy = [&](Section section) { return meeting.history().backfill(section).is_busy(); };
    if (std::ranges::any_of(kHistorySections, is_busy) && now < since + Verdict::kLongestWait)
      return std::nullopt;
    return close_without_keepers(
        {Verdict::Kind::partial, "some are of an earlier call, and it has not been given those"});
  }
  if (const std::vector<Silent> barred = verdict ? bar_to_saving(meeting, question_) : std::vector<Silent>{};
      !barred.empty() && !close_.at_once) {
    return fail(
        "the vote is not closed, since ballots of an earlier call are pending, and the keepers {} may not "
        "read them. Admit those, or use `tidemesh chair close-vote --now` to leave the ballots out",
        names_of(barred));
  }
  if (const std::vector<Silent> away =
          verdict ? not_back_since_upgrade(meeting, question_) : std::vector<Silent>{};
      !away.empty() && stop_asked_at_ == kNever) {
    const Result<Action> marked = close_without_keepers(
        {Verdict::Kind::but_for_silent,
         "an earlier release took them, and it has not heard since from " + names_of(away), away});
    if (!marked) return marked;
    close_ = *marked;
  }
  if (!awaits_ballots(now, meeting) && verdict) stop_asked_at_ = std::min(stop_asked_at_, now);
  return std::nullopt;
}

std::string list_in_words(const OutOfReach& nodes) {
  const size_t more = nodes.nodes - std::min<size_t>(nodes.nodes, nodes.names.size());
  return fmt::format("{}{}", fmt::join(nodes.names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace tidemesh::meeting
