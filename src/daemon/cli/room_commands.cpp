#include "daemon/cli/room_commands.h"

#include <fmt/chrono.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "client/client.h"
#include "daemon/cli/whole_number.h"
#include "meeting/private_words.h"
#include "platform/output.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

std::string describe_room(const Json& rooms, size_t number) {
  if (number == kAllRooms) return "the main room, and are heard in all";
  if (number == kMainRoom) return "the main room";
  const std::string name = rooms["list"][number]["name"];
  return fmt::format("room {}{}{}", number, name.empty() ? "" : ": ", name);
}

std::string describe_rooms(const Json& state) {
  std::string text = state.contains("rooms") ? "" : "No working groups are open.\n";
  const Json rooms = state.value("rooms", Json::object());
  if (!rooms.empty()) {
    text += fmt::format("You are in {}\n", describe_room(rooms, rooms["own"]));
    if (rooms["free"] == true) text += "Anybody may enter any room, with `tidemesh room NUMBER`.\n";
  }
  for (size_t number = 0; number < rooms.value("list", Json::array()).size(); ++number) {
    text += fmt::format("\n{} ({})\n", describe_room(rooms, number), rooms["list"][number].value("heads", 0));
    for (const Json& person : state["people"]) {
      const RoomNumber room = person.value("room", kMainRoom);
      if ((room == kAllRooms ? kMainRoom : room) != number) continue;
      text += fmt::format("  {:.8}  {:<16}  {}\n", person["id"].get<std::string>(),
                          room == kAllRooms          ? "heard in all"
                          : person.contains("chair") ? "chair"
                                                     : "-",
                          person["name"].get<std::string>());
    }
  }
  if (state.contains("interpreters")) text += "\nInterpreters\n";
  for (const Json& each : state.value("interpreters", Json::array())) {
    text += fmt::format("  {:.8}  {:<16}  {}\n", each["id"].get<std::string>(),
                        each["language"] == state.value("language", "") ? "you listen" : "-",
                        each["language"].get<std::string>());
  }
  return text;
}

Result<> print_rooms(const Path& socket, bool as_json) {
  return Client::connect(socket)
      .and_then([](Client client) { return client.ask<api::MeetingState>(api::FollowMeeting{}); })
      .and_then([&](const api::MeetingState& told) -> Result<> {
        const Json state = Json::parse(told.json);
        if (state["standing"] != "admitted")
          return fail("this node is not in the meeting yet, or no longer; see `tidemesh chair show`");
        fmt::print("{}", as_json ? state.dump() + "\n" : describe_rooms(state));
        return {};
      });
}

// Further lines are indented, so that none can pass for another's.
std::string describe_word(const Json& word) {
  const auto time = static_cast<std::time_t>(word["time"].get<uint64_t>() / 1000);
  std::string state = word["state"];
  std::ranges::replace(state, '_', ' ');
  const std::string to = word["to_chairs"] == true ? "the chairs"
                         : word["to"].empty()      ? "you"
                                                   : word["to"][0].get<std::string>().substr(0, 8);
  std::string text = fmt::format("{:%F %R}  {:.8}  to {}, {}  {}: ", fmt::localtime(time),
                                 word["from"].get<std::string>(), to, state, word["name"].get<std::string>());
  for (const char c : word["text"].get<std::string>()) text += c == '\n' ? "\n    " : std::string{c};
  return text + "\n";
}

// Until `take` returns true, or the time is up. The node's first notice holds all that it has.
Result<> follow_words(const Path& socket, Duration patience, const std::function<bool(const Json&)>& take) {
  Result<Client> client = Client::connect(socket);
  if (!client) return tl::unexpected{client.error()};
  client->send(api::Browse{R"({"messages": 0, "words": true})"});
  client->send(api::FollowMeeting{});
  for (const Instant until = host_now() + patience; host_now() < until;) {
    const Result<std::optional<api::Notice>> notice = client->wait(1s);
    if (!notice) return tl::unexpected{notice.error()};
    const auto* words = *notice ? std::get_if<api::Words>(&**notice) : nullptr;
    if (words != nullptr && take(Json::parse(words->json))) return {};
  }
  return fail("the node does not answer; see whether it is paused");
}

struct WhisperFlags {
  std::vector<std::string> words;
  bool to_chairs = false;
  bool follow = false;
  bool json = false;
};

Result<> print_words(const Path& socket, const WhisperFlags& flags) {
  Result<> written;
  return follow_words(socket, flags.follow ? Duration{24h * 365} : 10s,
                      [&](const Json& words) {
                        for (const Json& word : words)
                          fmt::print("{}", flags.json ? word.dump() + "\n" : describe_word(word));
                        written = flush_output();
                        return !flags.follow || !written;
                      })
      .and_then([&] { return written; });
}

Result<> whisper(const Path& socket, WhisperFlags flags) {
  if (flags.words.empty() && !flags.to_chairs) return print_words(socket, flags);
  for (std::string& word : flags.words) std::erase(word, kLiteralMark);
  Json action{{"do", "whisper"}, {"chairs", flags.to_chairs}};
  if (!flags.to_chairs) {
    action["who"] = flags.words.front();
    flags.words.erase(flags.words.begin());
  }
  action["text"] = CLI::detail::join(flags.words, " ");
  const Result<Json> sent = ask_node(socket, action);
  if (!sent) return tl::unexpected{sent.error()};
  std::string state = "sending";
  const Result<> settled = follow_words(socket, 2 * meeting::PrivateWords::kTriedFor, [&](const Json& words) {
    for (const Json& word : words) {
      if (word["id"] == (*sent)["id"]) state = word["state"];
    }
    return state != "sending";
  });
  if (!settled) return settled;
  if (state != "delivered")
    return fail("not delivered: no receipt has come. They may be out of reach, or on a telephone");
  fmt::print("delivered\n");
  return {};
}

void add_whisper(const AddCommand& add, const Path& socket) {
  const auto flags = std::make_shared<WhisperFlags>();
  CLI::App& command = add(nullptr, "whisper", "Send a private word, or print those of this run",
                          [flags, &socket] { return whisper(socket, *flags); });
  CLI::Option* words = command.add_option("words", flags->words, "A name or an id, and then the message");
  CLI::Option* chairs =
      command.add_flag("--chairs", flags->to_chairs, "To the chairs: give only the message");
  command.add_flag("--follow", flags->follow, "Go on printing them as they come")->excludes(words, chairs);
  command.add_flag("--json", flags->json, "As JSON, one to a line")->excludes(words, chairs);
}

// A command whose words are the fields of an action.
struct RoomCommand {
  std::shared_ptr<Json> action;
  CLI::App& command;

  const RoomCommand& word(const char* key, const char* help, bool is_required = true) const {
    command
        .add_option_function<std::string>(
            key, [fields = action, key](const std::string& word) { (*fields)[key] = word; }, help)
        ->required(is_required);
    return *this;
  }
};

}  // namespace

void add_room_commands(const AddCommand& add, CLI::App& chair, NodePaths paths) {
  const Path& socket = paths.socket;
  const auto act = [&](CLI::App* parent, std::string name, const char* purpose) {
    const auto action = std::make_shared<Json>();
    CLI::App& command =
        add(parent, name, purpose, [action, &socket] { return act_and_print(socket, *action); });
    std::ranges::replace(name, '-', '_');
    (*action)["do"] = name;
    return RoomCommand{action, command};
  };
  constexpr const char* kWho = "A name, or an id or the start of one";

  const RoomCommand open = act(&chair, "open-rooms", "Divide the meeting into working groups");
  const std::shared_ptr<Json> opening = open.action;
  open.command
      .add_option_function<int64_t>(
          "count", [opening](int64_t count) { (*opening)["count"] = count; }, "How many: 1 to 50")
      ->transform(whole_number());
  open.command.add_option_function<std::vector<std::string>>(
      "--names", [opening](const auto& names) { (*opening)["names"] = names; }, "In place of a number");
  open.command
      .add_option_function<std::string>(
          "--by", [opening](const std::string& by) { (*opening)["by"] = by; },
          "How people are assigned (default: evenly). By region, there is a room for each --place")
      ->check(CLI::IsMember({"evenly", "region", "hand", "choice"}));
  act(&chair, "assign", "Put somebody into a room")
      .word("who", kWho)
      .word("room", "Its number or name, or main");
  act(&chair, "recall", "Close the working groups, and bring everybody back");
  act(&chair, "interpreter", "Name somebody to interpret into a language; with no language, end that")
      .word("who", kWho)
      .word("language", "As listeners are to see it", false);

  const auto as_json = std::make_shared<bool>();
  add(nullptr, "rooms", "List the working groups and the interpreters", [as_json, &socket] {
    return print_rooms(socket, *as_json);
  }).add_flag("--json", *as_json, "The meeting's state, as JSON");
  act(nullptr, "room", "Go into a working group")
      .word("room", "Its number or name, or main; for a chair, all is heard in every room");
  act(nullptr, "listen", "Hear an interpreter beside the floor; with no language, only the floor")
      .word("language", "One that `tidemesh rooms` lists", false);
  add_whisper(add, socket);
}

}  // namespace tidemesh
