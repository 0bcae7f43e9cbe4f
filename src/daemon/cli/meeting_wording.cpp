#include "daemon/cli/meeting_wording.h"

#include "daemon/cli/verdicts.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/audience.h"
#include "base/file_id.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;

std::string spaced(std::string word) {
  std::ranges::replace(word, '_', ' ');
  return word;
}

// For somebody who waits, though it may have been in when a chair closed the door or replaced the link.
std::string describe_doubt(const std::string& doubt) {
  if (doubt == "roll_missing") return "the list of those who were in has not arrived";
  if (doubt == "dated_after") return "a clock says that the order came first, and it may be wrong";
  if (doubt == "said_goodbye") return "left before hearing of the order";
  if (doubt == "was_restarting") return "was in until just before the order, and may have been restarting";
  if (doubt == "unvouched") return "seen only by others who have to be admitted";
  return "the word of having been in came too late";
}

std::string describe_checks(const Json& state) {
  std::string text;
  const auto check = [&](const char* key, fmt::format_string<std::string> words) {
    for (const Json& each : state.value(key, Json::array()))
      text += fmt::format("Check     {}\n", fmt::format(words, each.get<std::string>()));
  };
  check("unsure_orders",
        "two chairs' orders on {} have crossed, and the stricter holds, or else the later; give the right "
        "one again");
  check("lost_removals", "a dismissed chair had removed {}; that has lapsed, so remove or admit them");
  check("witnessed_removals",
        "before its dismissal a chair had removed {}; remove them again, or if that is false dismiss that "
        "chair again and admit them");
  check("void_orders", "an order on {} is void, as its chair had been dismissed; a chair can give it again");
  check("may_lack_orders_of", "this node may lack orders that {:.8} claims to have");
  if (state.contains("date_unconfirmed"))
    text += "Check     no chair has confirmed the date by which admissions expire here\n";
  for (const Json& person : state["people"]) {
    if (!person.contains("let_in_by")) continue;
    text += fmt::format(
        "Check     {:.8} is in by the word of {:.8} that they came before the door or the link changed\n",
        person["id"].get<std::string>(), person["let_in_by"].get<std::string>());
  }
  for (const Json& person : state["waiting"]) {
    if (!person.contains("doubt")) continue;
    text += fmt::format("Check     {:.8} may have been in already: {}; `admit --in-doubt` lets in all such\n",
                        person["id"].get<std::string>(), describe_doubt(person["doubt"]));
  }
  if (state.contains("doubt")) text += fmt::format("Why       {}\n", describe_doubt(state["doubt"]));
  return text;
}

std::string describe_person(const Json& person) {
  std::vector<std::string> notes;
  for (const auto& [key, value] : person.items()) {
    if (value == true) notes.push_back(spaced(key));
  }
  if (person.contains("room"))
    notes.push_back(person["room"] == kAllRooms ? "heard in all rooms" : "room " + person["room"].dump());
  // The name comes last, since its owner can make it look like anything.
  if (notes.empty()) notes.emplace_back("-");
  return fmt::format("  {:.8}  {:<16}  {}\n", person["id"].get<std::string>(),
                     fmt::to_string(fmt::join(notes, ", ")), person["name"].get<std::string>());
}

// `list` holds people, or their ids.
std::string describe_list(const char* heading, const Json& list, const Json& names) {
  if (list.empty()) return "";
  std::string text = fmt::format("\n{} ({})\n", heading, list.size());
  for (const Json& item : list) {
    if (item.is_object()) {
      text += describe_person(item);
    } else if (const auto name = names.find(item.get<std::string>()); name != names.end()) {
      text += describe_person({{"id", item}, {"name", *name}});
    }
  }
  return text;
}

}  // namespace

std::string describe_meeting(const Json& state) {
  const std::string title = state["title"];
  Json names = Json::object();
  for (const Json& person : state["people"]) names[person["id"].get<std::string>()] = person["name"];
  std::string text = fmt::format(
      "Meeting   {}\nYou are   {}{}{}\nDoor      {}\nCameras   {}\n", title.empty() ? "(no title)" : title,
      spaced(state["standing"]), state["chair"] ? ", a chair" : "",
      state["organiser"] ? ", the organiser" : "", spaced(state["door"]),
      state["places"].is_null() ? "any number" : "at most " + state["places"].dump());
  if (state["all_muted"]) text += "Sound     all are muted but the chairs, and those unmuted since\n";
  text += describe_keepers(state) + describe_checks(state);
  if (!state["spotlight"].is_null())
    text += describe_list("Spotlight", Json::array({state["spotlight"]}), names);
  if (const std::string id = state.value("spotlight_awaits", ""); !id.empty())
    text += fmt::format("Spotlight {:.8}, who is not here\n", id);
  if (const std::string id = state.value("captioner", ""); !id.empty())
    text += names.contains(id) ? describe_list("Captioner", Json::array({id}), names)
                               : fmt::format("Captioner {:.8}, who is not here\n", id);
  text += describe_list("Streaming live", state.value("streaming", Json::array()), names);
  for (const auto& [heading, key] : {std::pair{"Recording", "recording"},
                                     {"Hands", "hands"},
                                     {"In line for a camera place", "line"},
                                     {"Waiting", "waiting"},
                                     {"Guests for whom no member has upload to spare", "no_room"},
                                     {"Removed", "removed"}}) {
    text += describe_list(heading, state[key], names);
  }
  // The state's first is this node's own person, also from the lobby.
  Json present = state["people"];
  if (!state.value("joined", true) && !present.empty()) present.erase(0);
  text += describe_list("Present", present, names);
  return text + describe_list("Nodes that only relay", state.value("relays", Json::array()), names);
}

std::string describe_standing(const Json& state) {
  const std::string why = state.contains("doubt") ? fmt::format(" ({})", describe_doubt(state["doubt"])) : "";
  return state["standing"] == "admitted" ? ""
                                         : fmt::format("You are   {}{}\n", spaced(state["standing"]), why);
}

// Further lines are indented, so that none can pass for another's message.
std::string describe_message(const Json& message) {
  const auto time = static_cast<std::time_t>(message["time"].get<uint64_t>() / 1000);
  const std::string state = message["state"];
  std::string text =
      fmt::format("{:%F %R}  {:.8}  {}{}{}: ", fmt::localtime(time), message["from"].get<std::string>(),
                  message["name"].get<std::string>(), message.contains("removed") ? " (removed)" : "",
                  state == "sending" ? " (pending)" : "");
  if (message.contains("room"))
    text.insert(text.find("  ") + 2, fmt::format("room {}  ", message.value("room", 0)));
  if (message.contains("file")) {
    const FileId file = FileId::parse(message["file"].get<std::string>()).value_or(FileId{});
    text.replace(text.size() - 2, 2,
                 fmt::format(" sends file {:.8}, {} bytes: ", file.to_string(), file.size));
  }
  for (const char c : message["text"].get<std::string>()) text += c == '\n' ? "\n    " : std::string{c};
  return text + "\n";
}

}  // namespace tidemesh
