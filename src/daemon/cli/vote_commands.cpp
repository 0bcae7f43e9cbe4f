#include "daemon/cli/vote_commands.h"

#include <fmt/chrono.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "client/copies.h"
#include "daemon/cli/verdicts.h"
#include "meeting/votes/close_wait.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

const char* describe_own(const Json& own, size_t place, bool is_closed) {
  if (own.value("late_choice", SIZE_MAX) == place) return "  (your change came too late: not counted)";
  if (own["choice"] != place) return "";
  if (own["state"] == "late") return "  (your vote came too late: not counted)";
  if (own["state"] == "removed") return "  (your vote: not counted, because of a removal)";
  if (own["state"] == "saving") return "  (your vote: pending)";
  return is_closed ? "  (your vote: counted)" : "  (your vote: saved)";
}

std::string describe_doubts(const Json& vote) {
  std::string text;
  if (!vote.contains("closed") && vote.contains("own") && vote["own"].contains("copies"))
    text += fmt::format("Your vote: {}\n", api::describe_copies(vote["own"]["copies"]));
  if (vote.contains("out_of_reach")) {
    const meeting::OutOfReach nodes{vote["out_of_reach"]["nodes"], vote["out_of_reach"]["names"]};
    text += fmt::format("Out of reach at the close: {}.\n", list_in_words(nodes));
  }
  for (const std::vector<size_t>& counts : vote.value("disputed", std::vector<std::vector<size_t>>{}))
    text += fmt::format("Disputed: it was also closed at {}.\n", fmt::join(counts, " to "));
  if (vote.contains("void"))
    text += "Disputed: its chair was dismissed by an organiser who had not heard of it.\n";
  if (vote.contains("unchecked"))
    text += "This is the chair's count. Some of the ballots that it names are not here.\n";
  return text;
}

std::string describe_vote(const Json& vote) {
  const auto asked = static_cast<std::time_t>(vote["asked"].get<uint64_t>() / 1000);
  std::string text =
      fmt::format("{:.8}  {:%F %R}  {}  {}\n", vote["id"].get<std::string>(), fmt::localtime(asked),
                  vote.contains("closed") ? "closed" : "open", vote["question"].get<std::string>());
  const bool are_numbered = meeting::are_numbered(vote["choices"].get<std::vector<std::string>>());
  for (size_t place = 0; place < vote["choices"].size(); ++place) {
    text += fmt::format("{:>8}  {}{}", vote["counts"][place].get<size_t>(),
                        are_numbered ? fmt::format("{}. ", place + 1) : "for ",
                        vote["choices"][place].get<std::string>());
    if (vote.contains("own")) text += describe_own(vote["own"], place, vote.contains("closed"));
    text += '\n';
  }
  if (vote.contains("since_close"))
    text +=
        fmt::format("{:>8}  of these were still on their way at the close\n", vote.value("since_close", 0));
  if (vote.contains("struck"))
    text += fmt::format("{:>8}  left out, because of a removal\n", vote.value("struck", 0));
  if (vote.contains("late"))
    text += fmt::format("{:>8}  came too late, and not counted\n", vote.value("late", 0));
  return text + describe_doubts(vote);
}

Result<> print_votes(const Path& socket, const std::string& question, bool as_json) {
  Json action{{"do", "votes"}};
  if (!question.empty()) action["question"] = question;
  return ask_node(socket, action).and_then([&](const Json& answer) -> Result<> {
    size_t printed = 0;
    for (const Json& vote : answer["votes"]) {
      if (printed++ > 0 && !as_json) fmt::print("\n");
      fmt::print("{}", as_json ? vote.dump() + "\n" : describe_vote(vote));
    }
    const Result<> whole = conclude_by(answer, "votes");
    if (printed > 0 || !whole) return whole;
    if (!question.empty()) return fail("there is no such question; `tidemesh vote` lists them");
    fmt::print(stderr, "No chair has asked a question.\n");
    return {};
  });
}

Result<> print_ballots(const Path& socket, const std::string& question) {
  return ask_node(socket, {{"do", "ballots"}, {"question", question}}).and_then([](const Json& answer) {
    fmt::print("{}", answer["csv"].get<std::string>());
    return conclude_by(answer, "ballots");
  });
}

struct VoteWords {
  std::string text;
  std::vector<std::string> choices;
  std::string question;
  std::optional<std::string> choice;
  bool json = false;
  bool now = false;
};

}  // namespace

void add_vote_commands(const AddCommand& add, CLI::App& chair, NodePaths paths) {
  const auto words = std::make_shared<VoteWords>();
  const Path& socket = paths.socket;
  const std::string which =
      "The question's id, or the start of it (default: the only open one, or the latest)";

  CLI::App& ask = add(&chair, "ask", "Put a question to the vote, and print its id", [words, &socket] {
    std::erase(words->text, kLiteralMark);
    for (std::string& choice : words->choices) std::erase(choice, kLiteralMark);
    return act_and_print(socket, {{"do", "ask"}, {"text", words->text}, {"choices", words->choices}});
  });
  ask.add_option("question", words->text, "Up to 300 bytes, in quotes")->required();
  ask.add_option("choices", words->choices, "2 to 8, of up to 64 bytes each (default: Yes No Abstain)");
  CLI::App& close = add(
      &chair, "close-vote", "End a vote, once the ballots that are on their way have come", [words, &socket] {
        return act_and_print(socket,
                             {{"do", "close_vote"}, {"question", words->question}, {"now", words->now}});
      });
  close.add_option("question", words->question, which);
  close.add_flag("--now", words->now,
                 "Close it without a majority of the keepers. Saved ballots may then not count");
  add(&chair, "ballots", "Print who has voted how, as CSV", [words, &socket] {
    return print_ballots(socket, words->question);
  }).add_option("question", words->question, which);

  CLI::App& vote = add(nullptr, "vote", "Vote, or print the questions and their results", [words, &socket] {
    if (!words->choice) return print_votes(socket, words->question, words->json);
    return act_and_print(socket, {{"do", "vote"}, {"question", words->question}, {"choice", *words->choice}})
        .map([] {
          fmt::print("Your vote is saved. After the close, `tidemesh vote` says whether it is counted.\n");
        });
  });
  CLI::Option* choice = vote.add_option_function<std::string>(
      "choice", [words](const std::string& word) { words->choice = word; }, "Its words, or its number");
  vote.add_option("--question", words->question, "A question's id, or the start of it");
  vote.add_flag("--json", words->json, "As JSON, a vote to a line")->excludes(choice);
}

}  // namespace tidemesh
