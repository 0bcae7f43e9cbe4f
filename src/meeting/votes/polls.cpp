#include "meeting/votes/polls.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "meeting/history/attendance.h"
#include "meeting/naming.h"
#include "meeting/votes/ballot_box.h"

namespace tidemesh::meeting {
namespace {

// Of two closings that have crossed, each keeps the ballots that it lets count.
Poll poll_of(const Log& log, const Entry& question) {
  Poll poll{&question};
  const auto closings = log.orders().live({kTopic<VoteClosed>, {}, question.id});
  if (!closings.empty()) poll.until = 0;
  for (const Entry* order : closings) {
    poll.closed = std::min(poll.closed.value_or(kLatestDate), order->stamp);
    poll.until = std::max(poll.until, order->as<VoteClosed>()->until);
    poll.voters_at_close = std::max(poll.voters_at_close, order->as<VoteClosed>()->voters);
  }
  return poll;
}

std::vector<Poll> open_polls(const Log& log) {
  std::vector<Poll> polls = polls_in(log);
  std::erase_if(polls, [](const Poll& poll) { return poll.closed.has_value(); });
  return polls;
}

// In any script, and after any spaces and unseen marks.
bool begins_with_number(std::string_view text) {
  while (!text.empty()) {
    utf8proc_int32_t letter = 0;
    const auto bytes =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text), &letter);
    if (bytes <= 0) break;
    const utf8proc_category_t kind = utf8proc_category(letter);
    if (kind != UTF8PROC_CATEGORY_ZS && kind != UTF8PROC_CATEGORY_CF)
      return kind == UTF8PROC_CATEGORY_ND || kind == UTF8PROC_CATEGORY_NO;
    text.remove_prefix(static_cast<size_t>(bytes));
  }
  return false;
}

Result<> check_words(const std::string& text, size_t most_bytes, std::string_view what) {
  if (text.size() > most_bytes) return fail("{} may have at most {} bytes", what, most_bytes);
  if (!is_plain_text(text)) return fail("{} must be one line of plain text", what);
  if (looks_blank(text)) return fail("{} cannot be empty", what);
  return {};
}

Result<> check_question(const Question& question) {
  Result<> outcome = check_words(question.text, Question::kMostBytes, "a question");
  const std::vector<std::string>& choices = question.choices;
  if (outcome && (choices.size() < 2 || choices.size() > Question::kMostChoices))
    return fail("a question needs 2 to {} choices, not {}", Question::kMostChoices, choices.size());
  for (auto choice = choices.begin(); outcome && choice != choices.end(); ++choice) {
    outcome = check_words(*choice, kMaxLabelBytes, "a choice");
    const auto is_same = [&](const std::string& other) { return likeness(other, *choice) == Likeness::same; };
    if (outcome && std::any_of(choices.begin(), choice, is_same))
      return fail("the choice '{}' is there twice", *choice);
  }
  return outcome;
}

}  // namespace

std::vector<Poll> polls_in(const Log& log) {
  std::vector<Poll> polls;
  for (const Entry& question : log.all<Question>()) polls.push_back(poll_of(log, question));
  std::ranges::sort(polls, {}, [](const Poll& poll) { return poll.order->order(); });
  return polls;
}

std::optional<Poll> poll_on(const Log& log, EntryId question) {
  const Entry* order = log.orders().find(question);
  const bool stands = order != nullptr && order->as<Question>() != nullptr && log.orders().counts(*order);
  return stands ? std::optional{poll_of(log, *order)} : std::nullopt;
}

EntryId open_question(const Log& log, const std::string& text) {
  for (const Poll& poll : open_polls(log)) {
    if (poll.question().text == text) return poll.id();
  }
  return 0;
}

Result<Poll> find_poll(const Log& log, const std::string& id) {
  const std::vector<Poll> all = polls_in(log);
  if (all.empty()) return fail("no chair has asked a question");
  std::vector<Poll> polls = id.empty() ? open_polls(log) : all;
  std::erase_if(polls, [&](const Poll& poll) { return !fmt::format("{:016x}", poll.id()).starts_with(id); });
  if (polls.empty() && id.empty()) return all.back();
  if (polls.empty()) return fail("there is no question {:.32}; `tidemesh vote` lists them", printable(id));
  if (polls.size() > 1)
    return fail("{} questions fit; give the id of one, which `tidemesh vote` shows", polls.size());
  return polls.front();
}

bool are_numbered(const std::vector<std::string>& choices) {
  return std::ranges::none_of(choices, begins_with_number);
}

Result<uint8_t> find_choice(const Question& question, const Action& action) {
  const std::vector<std::string>& choices = question.choices;
  for (const Likeness least : {Likeness::same, Likeness::but_for_accents}) {
    const auto fits = [&](const std::string& each) { return likeness(each, action.text) >= least; };
    if (std::ranges::count_if(choices, fits) == 1)
      return static_cast<uint8_t>(std::ranges::find_if(choices, fits) - choices.begin());
  }
  for (size_t place = 0; are_numbered(choices) && place < choices.size(); ++place) {
    if (likeness(std::to_string(place + 1), action.text) == Likeness::same)
      return static_cast<uint8_t>(place);
  }
  return fail("'{:.64}' is no choice; there are: {}", printable(action.text), fmt::join(choices, ", "));
}

Result<std::vector<Draft>> draft_question(const Situation& at, const Action& action) {
  Question question{action.text, action.choices};
  if (question.choices.empty()) question.choices = {"Yes", "No", "Abstain"};
  if (const Result<> fits = check_question(question); !fits) return tl::unexpected{fits.error()};
  if (open_question(at.log, question.text) != 0) return fail("that question is open already");
  if (const size_t open = open_polls(at.log).size(); open >= Poll::kMostOpen)
    return fail("{} votes are open; close one first", open);
  return std::vector{Draft{std::move(question), Basis{}}};
}

// Whatever the clocks say, no ballot that the chair has counted is left out.
Result<std::vector<Draft>> draft_close(const Situation& at, const Action& action) {
  const Result<Poll> poll = find_poll(at.log, action.question);
  if (!poll) return tl::unexpected{poll.error()};
  if (poll->closed) return fail("that vote is closed");
  const BallotBox::Voters& voters = at.ballots->voters_on(poll->id());
  VoteClosed close{poll->id(), std::min(at.today + kDatesDifferBy, kLatestDate), voters.size()};
  for (const auto& [voter, papers] : voters) close.until = std::max(close.until, papers.front().taken);
  return std::vector{Draft{close, Basis{}}};
}

}  // namespace tidemesh::meeting
