#include "daemon/api/answer.h"

#include <nlohmann/json.hpp>

#include "session/meeting_json.h"

namespace tidemesh {
namespace {

// A write that takes longer than this has hung.
constexpr Duration kDiskPatience = 20s;
// Time for the keepers to save what this node's disk has refused, or for more of them to be named.
constexpr Duration kKeepersPatience = 3s;

}  // namespace

ActionReply ActionReply::once_saved(Instant now, MeetingKeeper& keeper, std::string json,
                                    const char* unsaved) {
  ActionReply answer{std::move(json)};
  answer.wait_ = Write{&keeper, keeper.ask_for_write(), now, unsaved};
  return answer;
}

ActionReply ActionReply::once_message_is_saved(Instant now, MeetingKeeper& keeper, std::string json,
                                               meeting::EntryId message) {
  ActionReply answer =
      once_saved(now, keeper, std::move(json),
                 "the message is on its way, so do not send it again, but nobody has saved it");
  std::get<Write>(answer.wait_).message = message;
  return answer;
}

ActionReply ActionReply::once_entry_is_kept(Instant now, MeetingKeeper& keeper, std::string json,
                                            meeting::EntryId entry, const char* unsaved) {
  ActionReply answer = once_saved(now, keeper, std::move(json), unsaved);
  std::get<Write>(answer.wait_).entry = entry;
  return answer;
}

ActionReply ActionReply::once_orders_are_kept(Instant now, MeetingKeeper& keeper, std::string json,
                                              meeting::Meeting& meeting, const char* unsaved) {
  ActionReply answer = once_saved(now, keeper, std::move(json), unsaved);
  std::get<Write>(answer.wait_).orders = meeting.order_custody().wait_for_own(now);
  return answer;
}

ActionReply ActionReply::once_orders_are_held(Instant now, meeting::Meeting& meeting) {
  ActionReply answer{done_json()};
  answer.wait_ = meeting.order_custody().begin_wait(now);
  return answer;
}

ActionReply ActionReply::once_known(Poll poll) {
  ActionReply answer{done_json()};
  answer.wait_ = std::move(poll);
  return answer;
}

bool ActionReply::may_be_overtaken_by_state() const {
  const auto* write = std::get_if<Write>(&wait_);
  return write && !write->message && !write->entry;
}

std::optional<Result<>> ActionReply::Write::poll(Instant now, const meeting::Meeting& meeting) const {
  std::optional<Result<>> saved = keeper->outcome_of(number);
  const bool is_on_a_disk =
      message || entry ? meeting.is_on_a_disk(message ? *message : *entry) : saved && *saved;
  if (is_on_a_disk) return Result<>{};
  if (saved && *saved) saved = keeper->history_outcome();
  if (saved && *saved) saved = fail("the disk is nearly full, or failing");  // that write was of orders alone
  if (!saved && now >= since + kDiskPatience) saved = fail("the disk does not answer");
  if (!saved || ((message || entry) && now < since + kKeepersPatience)) return std::nullopt;
  return fail("{}: {}; the node keeps trying while it runs", unsaved, saved->error().message);
}

bool ActionReply::Write::is_pending(const meeting::Meeting& meeting) const {
  return entry && !meeting.history().copies(*entry);
}

std::optional<size_t> ActionReply::Write::copies(Instant now, meeting::Meeting& meeting) {
  if (orders) return meeting.order_custody().copies(*orders);
  if (!entry) return meeting::Custody::kCopies;
  if (const std::optional<size_t> copies = meeting.history().copies(*entry)) {
    return meeting.has_all_copies(*copies) || now >= since + meeting::Verdict::kLongestWait ? copies
                                                                                            : std::nullopt;
  }
  const bool may_be_saved = meeting.history().keeping().quorum().state == meeting::Quorum::State::here &&
                            now < since + meeting::Verdict::kLongestWait;
  return may_be_saved ? std::nullopt : std::optional<size_t>{0};
}

std::optional<ActionReply::Outcome> ActionReply::poll(Instant now, meeting::Meeting& meeting) {
  if (const auto* other = std::get_if<Poll>(&wait_)) return (*other)(now);
  std::optional<Result<>> safe = Result<>{};
  std::optional<size_t> copies = meeting::Custody::kCopies;
  if (auto* write = std::get_if<Write>(&wait_)) {
    if (write->entry && meeting.history().holdings().is_too_late(*write->entry))
      return fail(
          "that vote was closed before your ballot was saved; `tidemesh vote` says whether it is counted");
    safe = write->poll(now, meeting);
    if (safe && *safe) copies = write->copies(now, meeting);
    if (safe && *safe && write->orders && meeting.order_custody().has_lost_chair())
      return fail("{}", kDismissedMeanwhile);
  }
  if (auto* wait = std::get_if<meeting::OrderCustody::Wait>(&wait_)) {
    safe = meeting.order_custody().outcome(now, *wait);
    if (safe && meeting.order_custody().has_lost_chair()) {
      safe = fail("{}", kDismissedMeanwhile);
    } else if (safe && !*safe) {
      safe = fail("{}; they are in force here, and the node goes on passing them on, so keep it running",
                  safe->error().message);
    }
  }
  if (!safe || !copies) return std::nullopt;
  std::optional<Outcome> outcome = *safe && sequel_ ? sequel_(now) : safe->and_then([&] { return outcome_; });
  const auto* write = std::get_if<Write>(&wait_);
  const bool is_pending = write && write->is_pending(meeting);
  if (!outcome || !*outcome || *copies == meeting::Custody::kCopies) return outcome;
  auto done = nlohmann::ordered_json::parse(**outcome);
  done["copies"] = *copies;
  if (is_pending) done["pending"] = true;
  return done.dump();
}

}  // namespace tidemesh
