#include "daemon/meeting_wording.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tidemesh {
namespace {

using Json = nlohmann::json;

std::string spaced(std::string word) {
  std::ranges::replace(word, '_', ' ');
  return word;
}

std::string describe_person(const Json& person) {
  std::vector<std::string> notes;
  for (const auto& [key, value] : person.items()) {
    if (value == true) notes.push_back(spaced(key));
  }
  // The name comes last, since its owner can make it look like anything.
  if (notes.empty()) notes.emplace_back("-");
  return fmt::format("  {:.8}  {:<16}  {}\n", person["id"].get<std::string>(),
                     fmt::to_string(fmt::join(notes, ", ")), person["name"].get<std::string>());
}

// `list` holds people, or their ids.
std::string describe_list(const char* heading, const Json& list, const Json& everybody) {
  if (list.empty()) return "";
  std::string text = fmt::format("\n{} ({})\n", heading, list.size());
  for (const Json& item : list) {
    if (item.is_object()) text += describe_person(item);
    for (const Json& person : everybody) {
      if (person["id"] == item) text += describe_person({{"id", item}, {"name", person["name"]}});
    }
  }
  return text;
}

}  // namespace

std::string describe_meeting(const Json& state) {
  const std::string title = state["title"];
  const Json& people = state["people"];
  std::string text = fmt::format(
      "Meeting   {}\nYou are   {}{}{}\nDoor      {}\nCameras   {}\n", title.empty() ? "(no title)" : title,
      spaced(state["standing"]), state["chair"] ? ", a chair" : "",
      state["organiser"] ? ", the organiser" : "", spaced(state["door"]),
      state["places"].is_null() ? "any number" : "at most " + state["places"].dump());
  if (state["all_muted"]) text += "Sound     all are muted but the chairs, and those unmuted since\n";
  for (const Json& subject : state.value("unsure_orders", Json::array())) {
    text += fmt::format(
        "Check     two chairs gave orders on {}, one with a wrong date; give the right one again\n",
        subject.get<std::string>());
  }
  for (const Json& words : state.value("lost_removals", Json::array())) {
    text +=
        fmt::format("Check     a dismissed chair had removed {}; that has lapsed, so remove or admit them\n",
                    words.get<std::string>());
  }
  for (const Json& subject : state.value("void_orders", Json::array())) {
    text += fmt::format(
        "Check     your order on {} is void, as you had been dismissed; a chair can give it again\n",
        subject.get<std::string>());
  }
  if (!state["spotlight"].is_null())
    text += describe_list("Spotlight", Json::array({state["spotlight"]}), people);
  for (const auto& [heading, key] : {std::pair{"Recording", "recording"},
                                     {"Hands", "hands"},
                                     {"In line for a camera place", "line"},
                                     {"Waiting", "waiting"},
                                     {"Guests for whom no member has upload to spare", "no_room"},
                                     {"Removed", "removed"},
                                     {"Present", "people"}}) {
    text += describe_list(heading, state[key], people);
  }
  return text;
}

std::string describe_standing(const Json& state) {
  return state["standing"] == "admitted" ? "" : fmt::format("You are   {}\n", spaced(state["standing"]));
}

// Further lines are indented, so that none can pass for another's message.
std::string describe_message(const Json& message) {
  const auto time = static_cast<std::time_t>(message["time"].get<uint64_t>() / 1000);
  const std::string state = message["state"];
  std::string text =
      fmt::format("{:%F %R}  {:.8}  {}{}: ", fmt::localtime(time), message["from"].get<std::string>(),
                  message["name"].get<std::string>(), state == "sending" ? " (not sent yet)" : "");
  for (const char c : message["text"].get<std::string>()) text += c == '\n' ? "\n    " : std::string{c};
  return text + "\n";
}

}  // namespace tidemesh
