#include "meeting/votes/polls.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <ranges>

#include "base/algorithms.h"
#include "base/text.h"
#include "meeting/naming.h"
#include "meeting/votes/ballot_box.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kMostRivals = 4;

const Outcome* outcome_in(const Entry& close) {
  const std::optional<Outcome>& outcome = close.as<VoteClosed>()->outcome;
  return outcome ? &*outcome : nullptr;
}

// Those that name their ballots: the ones that stand before the void ones, and then the earliest first. A
// dismissed chair can go on signing, so it has no say in a question that knew of its dismissal.
std::vector<const Entry*> closes_of(const Ledger& orders, const Entry& question) {
  std::vector<const Entry*> closes = orders.all_on({kTopic<VoteClosed>, {}, question.id});
  std::erase_if(closes, [&](const Entry* close) {
    const Outcome* outcome = outcome_in(*close);
    const bool has_a_say =
        orders.counts(*close) || !orders.chairs().had_ended(*close, question.basis.value_or(Basis{}).names);
    return !has_a_say || outcome == nullptr ||
           outcome->counts.size() != question.as<Question>()->choices.size();
  });
  std::ranges::sort(closes, {}, [&](const Entry* close) {
    return std::tuple{!orders.counts(*close), orders.date_of(*close), close->id};
  });
  return closes;
}

// Of two that have crossed, each keeps the ballots that it lets count.
std::optional<Poll::Dated> dated_closes_of(const Ledger& orders, const Entry& question) {
  std::optional<Poll::Dated> dated;
  for (const Entry* order : orders.live({kTopic<VoteClosed>, {}, question.id})) {
    const VoteClosed& close = *order->as<VoteClosed>();
    const auto [stamp, until, voters] = dated.value_or(Poll::Dated{});
    if (!close.outcome)
      dated = {std::min(stamp, order->stamp), std::max(until, close.until), std::max(voters, close.voters)};
  }
  return dated;
}

Poll poll_of(const Log& log, const Entry& question) {
  const Ledger& orders = log.orders();
  Poll poll{&question, std::min(orders.date_of(question), kLatestDate)};
  poll.is_void = !orders.counts(question);
  poll.dated = dated_closes_of(orders, question);
  const std::vector<const Entry*> closes = closes_of(orders, question);
  if (poll.dated && !closes.empty() && orders.counts(*closes[0]) &&
      orders.date_of(*closes[0]) < poll.dated->stamp)
    poll.dated.reset();
  if (poll.dated) poll.closed = poll.dated->stamp;
  for (const Entry* close : closes) {
    const Outcome* outcome = outcome_in(*close);
    if (!poll.closed) {
      poll.closed = std::min(orders.date_of(*close), kLatestDate);
      poll.outcome = outcome;
      poll.is_void |= !orders.counts(*close);
    } else if (poll.rivals.size() < kMostRivals &&
               (poll.outcome == nullptr || outcome->counts != poll.outcome->counts)) {
      poll.rivals.push_back(outcome);
    }
  }
  if (poll.is_void && !poll.closed) poll.closed = poll.asked;
  return poll;
}

std::vector<Poll> open_polls(const Log& log) {
  return filtered(polls_in(log), [](const Poll& poll) { return !poll.closed; });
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

Result<Poll> find_among(const std::vector<Poll>& all, const std::string& id) {
  if (all.empty()) return fail("no chair has asked a question");
  std::vector<Poll> polls = all;
  std::erase_if(polls, [&](const Poll& poll) {
    return id.empty() ? poll.closed.has_value() : !fmt::format("{:016x}", poll.id()).starts_with(id);
  });
  if (polls.empty() && id.empty()) return all.back();
  if (polls.empty()) return fail("there is no question {:.32}; `tidemesh vote` lists them", printable(id));
  if (polls.size() > 1)
    return fail("{} questions fit; give the id of one, which `tidemesh vote` shows", polls.size());
  return polls.front();
}

}  // namespace

std::vector<Poll> polls_in(const Log& log) {
  std::vector<Poll> polls;
  for (const Entry& question : log.all<Question>()) polls.push_back(poll_of(log, question));
  for (const Entry* order : log.orders().void_orders()) {
    if (order->as<Question>() != nullptr && !log.is_hidden(order->author))
      polls.push_back(poll_of(log, *order));
  }
  std::ranges::sort(polls, {}, [](const Poll& poll) { return std::pair{poll.asked, poll.id()}; });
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

Result<Poll> find_poll(const Log& log, const std::string& id) { return find_among(polls_in(log), id); }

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
  return std::vector{
      Draft{std::move(question), Basis{.names = at.log.orders().chairs().latest_dismissals()}}};
}

Result<Poll> find_poll_to_close(const Log& log, const std::string& id) {
  std::vector<Poll> all = polls_in(log);
  std::erase_if(all, [&](const Poll& poll) { return id.empty() && !log.orders().counts(*poll.order); });
  Result<Poll> poll = find_among(all, id);
  if (poll && poll->closed && !(poll->is_void && log.orders().counts(*poll->order)))
    return fail("that vote is closed");
  return poll;
}

Result<std::vector<Draft>> draft_close(const Situation& at, const Action& action) {
  return find_poll_to_close(at.log, action.question).map([&](const Poll& poll) {
    Outcome outcome = at.count(poll);
    outcome.out_of_reach = action.out_of_reach;
    // A build from before outcomes that opens this folder would otherwise count no ballot.
    const VoteClosed close{poll.id(), at.ballots->last_taken(poll.id()),
                           at.ballots->voters_on(poll.id()).size(), std::move(outcome)};
    return std::vector{Draft{close, Basis{}}};
  });
}

}  // namespace tidemesh::meeting
