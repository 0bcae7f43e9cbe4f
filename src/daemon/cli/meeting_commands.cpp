#include "daemon/cli/meeting_commands.h"

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/client.h"
#include "client/copies.h"
#include "daemon/api/answer.h"
#include "daemon/cli/caption_commands.h"
#include "daemon/cli/file_commands.h"
#include "daemon/cli/invitation_input.h"
#include "daemon/cli/meeting_wording.h"
#include "daemon/cli/minutes_command.h"
#include "daemon/cli/overview_commands.h"
#include "daemon/cli/overview_wording.h"
#include "daemon/cli/room_commands.h"
#include "daemon/cli/verdicts.h"
#include "daemon/cli/vote_commands.h"
#include "daemon/cli/whole_number.h"
#include "daemon/store/saved_history.h"
#include "daemon/store/state_folder.h"
#include "daemon/store/store.h"
#include "daemon/store/user_shut_out.h"
#include "platform/output.h"
#include "session/chat_feed.h"
#include "session/meeting_json.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr Duration kCatchUpPatience = 10s;
constexpr Duration kSendPatience = 10s;
constexpr Duration kFilePatience = 30s;
constexpr Rate kSlowestFile = Rate::from_kbps(500);
constexpr Duration kHistoryPatience = 30s;  // for each notice, which may wait for the disk

// Hands each notice of that type to `take` until that returns true. False if patience runs out first.
template <typename Notice>
Result<bool> follow(Client& client, Duration patience, const std::function<bool(const Json&)>& take) {
  for (const Instant until = host_now() + patience; host_now() < until;) {
    const Result<std::optional<api::Notice>> notice = client.wait(std::min<Duration>(until - host_now(), 1s));
    if (!notice) return tl::unexpected{notice.error()};
    const Notice* wanted = *notice ? std::get_if<Notice>(&**notice) : nullptr;
    if (wanted && take(Json::parse(wanted->json))) return true;
  }
  return false;
}

struct Following {
  Client client;
  Json state;
};

// It has run on through an upgrade. It says "done" before it has saved, and cannot say what it lacks.
bool is_of_older_version(const Json& state) { return !state.contains("chat_complete"); }

bool is_kept_out(const Json& state) {
  return state["standing"] != "admitted" && state["standing"] != "catching_up";
}

size_t count_nodes(const Json& state) {
  const auto is_member = [](const Json& each) { return !each.contains("guest"); };
  return state.value("relays", Json::array()).size() +
         static_cast<size_t>(std::ranges::count_if(state["people"], is_member));
}

// A node that has long been cut off believes the same.
bool is_alone(const Json& state) {
  return !state.contains("relays") && !state.contains("listed_up_to") && count_nodes(state) <= 1;
}

using Readiness = bool (*)(const Json& state);
// A roll has those who are present whether they have a visit or not.
bool has_visits(const Json& state) {
  return state["attendance_complete"] == true || state.contains("attendance_lacks");
}
bool has_people(const Json& state) { return !state.contains("people_partial"); }

// Gives a node that has only just started the time to catch up, and then to make `is_ready` true, if given.
Result<Following> follow_meeting(const Path& socket, Readiness is_ready = nullptr, bool waits = true) {
  Result<Client> client = Client::connect(socket);
  if (!client) return tl::unexpected{client.error()};
  if (!is_ready) client->send(api::Browse{R"({"messages": 0})"});
  client->send(api::FollowMeeting{});
  Json state;
  const Result<bool> waited = follow<api::MeetingState>(*client, kCatchUpPatience, [&](const Json& latest) {
    state = latest;
    return !waits || is_of_older_version(state) || is_kept_out(state) ||
           (state["standing"] == "admitted" && (!is_ready || is_ready(state)));
  });
  if (!waited) return tl::unexpected{waited.error()};
  if (state.is_null()) return fail("the node does not answer; see whether it is paused");
  if (is_of_older_version(state))
    return fail("the running node is of an older version; stop it and start it again, then repeat this");
  return Following{std::move(*client), std::move(state)};
}

Result<Following> look_at_meeting(const Path& socket) { return follow_meeting(socket, nullptr, false); }

Json confirm(const char* what) { return {{"do", "confirm"}, {"what", what}}; }

Result<Json> act(Client& client, const Json& action) {
  return client
      .ask_while_alive<api::Done>(api::Act{action.dump(-1, ' ', false, Json::error_handler_t::replace)})
      .map([](const api::Done& done) { return Json::parse(done.json); });
}

// What is saved here takes effect all the same. To fail would tell a script that it was refused.
void tell_of_few_copies(Client& client, size_t copies) {
  const Result<api::MeetingState> state = client.ask<api::MeetingState>(api::FollowMeeting{});
  if (copies == 0 && state && is_alone(Json::parse(state->json)))
    return fmt::print(stderr, "No other member is here, so only this node knows that until it meets one.\n");
  fmt::print(stderr, "{}\n", api::describe_copies(copies));
}

Json state_at(Client& client) {
  const Result<api::MeetingState> state = client.ask<api::MeetingState>(api::FollowMeeting{});
  return state ? Json::parse(state->json) : Json::object();
}

// A node that has only just started, or woken, needs a moment before it can close the door, or tell who is
// meant.
Result<Json> act_patiently(Client& client, const Json& action) {
  for (const Instant until = host_now() + kCatchUpPatience;; std::this_thread::sleep_for(50ms)) {
    Result<Json> outcome = act(client, action);
    if (outcome || host_now() >= until) return outcome;
    const std::string_view passing =
        action["do"] == "door" ? meeting::Meeting::kStillLearning : meeting::Meeting::kStillCounting;
    if (!outcome.error().message.starts_with(passing)) return outcome;
  }
}

}  // namespace

Result<Json> ask_node(const Path& socket, const Json& action) {
  return look_at_meeting(socket).and_then([&](Following following) { return act(following.client, action); });
}

Result<> act_and_print(const Path& socket, const Json& action) {
  // Both list those who have been in.
  const bool needs_visits =
      (action["do"] == "new_link" || action["do"] == "dismiss") && !action.contains("now");
  return follow_meeting(socket, needs_visits ? has_visits : nullptr).and_then([&](Following following) {
    return act_patiently(following.client, action).and_then([&](const Json& outcome) -> Result<> {
      for (const auto& [field, value] : outcome.items()) {
        if (value.is_string())
          fmt::print("{}\n", field == "link" ? link_for(value) : value.get<std::string>());
      }
      const Result<> written = flush_output();
      if (outcome.contains("pending"))
        return fail("{}, and the node goes on trying: {}", kPending,
                    describe_pending(state_at(following.client)));
      if (outcome.contains("copies") && written) tell_of_few_copies(following.client, outcome["copies"]);
      if (action["do"] == "remove" && following.state["door"] == "open")
        fmt::print(
            "Removed. The link still lets them come back as somebody new; `tidemesh chair new-link` ends "
            "that.\n");
      return written;
    });
  });
}

namespace {

// Only a backup that is on its disk lets the node forget the key.
Result<> export_key(const Path& socket) {
  return Client::connect(socket).and_then([](Client client) {
    return act(client, {{"do", "export_key"}, {"kept", false}})
        .and_then([](const Json& outcome) {
          fmt::print("{}\n", outcome["key"].get<std::string>());
          return save_output();
        })
        .and_then([&] {
          return act(client, {{"do", "export_key"}});
        })
        .map([](const Json&) {});
  });
}

// A command shows no room, so only its user can say where they believe they are.
Result<Json> audience_for(const Json& state, std::optional<RoomNumber> meant) {
  const auto audience = state.value("audience", uint64_t{0});
  const RoomNumber own = room_in(AudienceId{audience});
  if (own == meant) return Json{{"audience", own == kMainRoom ? 0 : audience}};
  if (own == kMainRoom && !meant) return Json::object();
  if (meant > kMainRoom)
    return fail("you are not in room {}, so that was not sent; see `tidemesh rooms`", *meant);
  return fail(
      "you are in a working group, so that was not sent to everybody; `tidemesh chat --room {} TEXT` writes "
      "to the group",
      own);
}

}  // namespace

CLI::Option* add_room_option(CLI::App& command, std::optional<RoomNumber>& room) {
  const auto from_name = [](const std::string& word) { return word == "main" ? "0" : word; };
  return command
      .add_option_function<unsigned>(
          "--room", [&room](unsigned number) { room = static_cast<RoomNumber>(number); },
          "Whom it is for, in a call that has had working groups: main for everybody, or your room's number")
      ->transform(whole_number())
      ->transform(from_name)
      ->check(CLI::Range(0U, unsigned{kMostRooms}));
}

Result<> say(const Path& socket, const std::string& text, std::optional<FileId> file,
             std::optional<RoomNumber> room) {
  Result<Following> following = follow_meeting(socket);
  const Result<Json> said = following.and_then([&](Following& f) {
    return audience_for(f.state, room).and_then([&](Json action) {
      action.update({{"do", "say"}, {"text", text}});
      if (file) action["file"] = file->to_string();
      return act(f.client, action);
    });
  });
  // Only a node that still answers has refused it.
  if (!said && following && !following->client.ask<Status>(api::GetStatus{})) {
    return fail("{}. It may have saved the message, so look at `tidemesh chat` before you send it again",
                said.error().message);
  }
  if (!said) return tl::unexpected{said.error()};
  std::string state = "sending";
  const Duration patience = file ? kFilePatience + kSlowestFile.time_for(file->size) : kSendPatience;
  const auto follow_past = [&](std::string_view passing, Duration longest) {
    return follow<api::Chat>(following->client, longest, [&](const Json& messages) {
      for (const Json& message : messages) {
        if (message["id"] == (*said)["id"]) state = message["state"];
      }
      return state != passing;
    });
  };
  const Result<bool> settled = follow_past("sending", patience);
  // In a call's first seconds more keepers are still being named.
  if (settled && state == "delivered" && count_nodes(following->state) > meeting::Custody::kCopies)
    std::ignore = follow_past("delivered", kSendPatience / 2);
  if (!settled) return fail("{}. It has taken the message, so do not send it again", settled.error().message);
  if (const Json meeting = *settled ? Json::object() : state_at(following->client);
      meeting.contains("must_come"))
    return fail("the message is pending: {}. The node goes on trying, so do not send it again",
                describe_pending(meeting));
  if (!*settled)
    return fail("too few members have the message yet; the node goes on trying, so do not send it again");
  const std::string to = room > kMainRoom ? fmt::format(" to room {}", *room) : "";
  fmt::print("{}\n", state == "sent" ? "sent" + to
                                     : "delivered" + to + ", and saved by fewer than three other members");
  return {};
}

Result<> read_chat(NodePaths paths, bool keep_following, const std::function<void(const Json&)>& show) {
  if (const Result<Following> there = look_at_meeting(paths.socket); !there)
    return tl::unexpected{there.error()};
  // On a connection of its own, where nothing comes before the history. The verdict comes after its rows.
  Result<Client> client = Client::connect(paths.socket);
  if (!client) return tl::unexpected{client.error()};
  client->send(api::FollowMeeting{});
  client->send(api::Act{confirm("chat").dump()});
  std::map<std::string, Json> unprinted;  // by id
  std::set<std::string> printed;
  const auto print = [&] {
    std::map<std::string, Json> in_order;
    for (auto& [id, message] : std::exchange(unprinted, {})) {
      if (printed.insert(id).second) in_order.emplace(message.value("order", ""), message);
    }
    for (const auto& [order, message] : in_order) show(message);
    return flush_output();
  };
  for (Instant heard_at = host_now(); keep_following || host_now() < heard_at + kHistoryPatience;) {
    const Result<std::optional<api::Notice>> notice = client->wait(1s);
    if (!notice) return tl::unexpected{notice.error()};
    if (!*notice) continue;
    if (const auto* refused = std::get_if<api::Refused>(&**notice)) return fail("{}", refused->reason);
    if (const auto* done = std::get_if<api::Done>(&**notice)) {
      const Result<> whole = print().and_then([&] { return conclude_by(Json::parse(done->json), "chat"); });
      if (!keep_following) return whole;
      if (!whole) fmt::print(stderr, "So far {}.\n", whole.error().message);
    }
    const auto* chat = std::get_if<api::Chat>(&**notice);
    if (!chat) continue;
    heard_at = host_now();
    const Json messages = Json::parse(chat->json);
    for (const Json& message : messages) unprinted[message["id"]] = message;
    if (!keep_following || messages.size() == ChatFeed::kMostMessagesAtOnce) continue;
    if (const Result<> written = print(); !written) return written;
  }
  return print().and_then([]() -> Result<> {
    return fail("the chat is incomplete: the node did not give all of it; see whether it is paused");
  });
}

namespace {

void print_message(const Json& message, bool as_json) {
  fmt::print("{}", as_json ? message.dump() + "\n" : describe_message(message));
}

Result<> print_chat(NodePaths paths, bool keep_following, bool as_json) {
  return read_chat(paths, keep_following, [&](const Json& message) { print_message(message, as_json); });
}

Result<> print_saved_chat(const Path& state, bool as_json) {
  if (const Result<> one = check_one_store(state); !one) return one;
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(state);
  if (known.empty()) return fail("{} holds no meeting", state.string());
  const Invitation& meeting = known.front().invitation;
  const int64_t shut_out_from = user_is_shut_out_from(state, meeting);
  bool is_cut = false;
  const Result<> read = read_saved_chat(state, meeting, [&](const std::string& text) {
    const Json message = Json::parse(text);
    is_cut |= shut_out_from != INT64_MAX && message["time"] >= shut_out_from;
    if (!is_cut) print_message(message, as_json);
  });
  return is_cut ? fail("this is only a part of the chat: {}", kUserIsShutOut) : read;
}

Result<> print_attendance_parts(Client& client) {
  while (true) {
    const Result<api::Attendance> part = client.ask<api::Attendance>(api::GetAttendancePart{});
    if (!part) return tl::unexpected{part.error()};
    if (part->csv.empty()) return {};
    fmt::print("{}", part->csv);
  }
}

Result<> print_attendance(NodePaths paths) {
  Result<Following> following = look_at_meeting(paths.socket);
  if (!following) return tl::unexpected{following.error()};
  const Result<Json> verdict = act(following->client, confirm("attendance"));
  if (!verdict) return tl::unexpected{verdict.error()};
  return print_attendance_parts(following->client).and_then([&] {
    for (const Json& id : verdict->value("disputed", Json::array())) {
      fmt::print(
          stderr,
          "A visit of {:.8} is dated by a chair's clock, which disagreed with its own, or by a clock that "
          "was set forward before it met anybody: its times may be wrong.\n",
          id.get<std::string>());
    }
    return conclude_by(*verdict, "attendance");
  });
}

Result<> print_meetings(const Path& state) {
  if (const Result<> one = check_one_store(state); !one) return one;
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(state);
  if (known.empty())
    return fail("{} holds no meeting; run `tidemesh host` or `tidemesh join INVITATION`", state.string());
  for (const StateFolder::KnownMeeting& each : known)
    fmt::print("{}{}\n", each.title.empty() ? "(no title)" : each.title,
               each.hosted ? "  (hosted here)" : "");
  return {};
}

// A command whose words and flags are the fields of an action.
class ActionCommand {
 public:
  ActionCommand(const AddCommand& add, CLI::App* parent, const Path& socket, const std::string& name,
                const std::string& purpose)
      : command_(add(parent, name, purpose,
                     [action = action_, &socket] { return act_and_print(socket, *action); })) {
    (*action_)["do"] = underscored(name);
  }

  ActionCommand& who(bool required = true) {
    return word("who", "A name, or an id or the start of one", required);
  }
  ActionCommand& who_or_all() { return who(false).flag("--all", "all", true, "Everybody"); }
  ActionCommand& word(const std::string& name, const std::string& help, bool required = true) {
    field<std::string>(name, help)->required(required);
    return *this;
  }
  ActionCommand& choice(const std::string& name, const std::vector<std::string>& words) {
    const auto take = [action = action_, name](const std::string& word) {
      (*action)[name] = underscored(word);
    };
    command_.add_option_function<std::string>(name, take)->required()->check(CLI::IsMember(words));
    return *this;
  }
  ActionCommand& number(const std::string& name, const std::string& help) {
    field<int64_t>(name, help)->transform(whole_number())->required(!name.starts_with("--"));
    return *this;
  }
  ActionCommand& flag(const std::string& name, const std::string& key, bool value, const std::string& help) {
    command_.add_flag_callback(
        name, [=, action = action_] { (*action)[key] = value; }, help);
    return *this;
  }

 private:
  static std::string underscored(std::string word) {
    std::ranges::replace(word, '-', '_');
    return word;
  }
  template <typename T>
  CLI::Option* field(const std::string& name, const std::string& help) {
    const std::string key = name.substr(name.find_first_not_of('-'));
    return command_.add_option_function<T>(
        name, [action = action_, key](const T& value) { (*action)[key] = value; }, help);
  }

  std::shared_ptr<Json> action_ = std::make_shared<Json>();
  CLI::App& command_;
};

// A node that is kept out lists nobody else, and its answer is that it is kept out.
Result<> show_meeting(const Path& socket, bool as_json) {
  const Result<Json> verdict = ask_node(socket, confirm("people"));
  Result<Following> following =
      follow_meeting(socket, has_people, verdict && (*verdict)["verdict"] != "partial");
  // A node that stays for its callers gives no verdict to a user who is kept out.
  if (!verdict && !(following && is_kept_out(following->state))) return tl::unexpected{verdict.error()};
  if (!following) return tl::unexpected{following.error()};
  Json& state = following->state;
  // Only a chair is given it.
  const Result<api::Overview> overview = following->client.ask<api::Overview>(api::GetOverview{});
  if (overview) state["overview"] = Json::parse(overview->json);
  fmt::print("{}", as_json ? state.dump() + "\n" : describe_meeting(state));
  if (overview && !as_json) fmt::print("{}", describe_overview(state["overview"]));
  if (is_kept_out(state)) return {};
  if (!has_people(state))
    return fail("{}, so that may be only a part; try again in a moment", meeting::Meeting::kStillCounting);
  Json of_list = *verdict;
  of_list.erase("alone");  // the list shows that
  return conclude_by(of_list, "meeting");
}

void add_chair(const AddCommand& add, NodePaths paths) {
  const Path& socket = paths.socket;
  const auto as_json = std::make_shared<bool>();
  const auto show = [as_json, &socket] { return show_meeting(socket, *as_json); };
  CLI::App& chair = add(nullptr, "chair", "Show the meeting, or give a chair's order", show);
  add(&chair, "show", "Who is in, who waits, hands and the line for cameras", show)
      .add_flag("--json", *as_json, "As JSON");
  add_overview_commands(add, chair, paths);
  const auto order = [&](const std::string& name, const std::string& purpose) {
    return ActionCommand{add, &chair, socket, name, purpose};
  };
  order("mute", "Mute somebody, or all but the chairs").who_or_all();
  order("unmute", "Let somebody speak again, or everybody").who_or_all();
  order("lower-hand", "Lower somebody's hand, or all").who_or_all();
  order("spotlight", "Show somebody large to everybody; with no name, nobody").who(false);
  order("camera", "Give somebody a camera place, treat them as anybody, or take theirs away")
      .who()
      .choice("place", {"presenter", "line", "barred"});
  order("places", "Say how many cameras may send").number("count", "40 until you say otherwise");
  order("deadline", "Say how late a frame may be, for everybody, from now on")
      .number("ms", "20 to 2000. It outlasts the call");
  order("door", "Say who else may come in")
      .choice("door", {"open", "waiting-room", "locked"})
      .flag("--now", "now", true, "Close it though this node has long waited for orders that do not come");
  order("admit", "Let somebody in, or all who wait, and vouch for their name")
      .who_or_all()
      .flag("--in-doubt", "in_doubt", true, "All who wait though they may have been in when the door closed")
      .word("--name", "The name to vouch for (default: the one that they give)", false)
      .number("--days", "For how long (default: 30)");
  order("remove", "Shut somebody out. Follow with new-link, or they can come back as somebody new")
      .who()
      .flag("--hide", "hide", true, "Hide their messages too, and those of keys that only they let in");
  order("new-link", "Print a new link. The old one then works only for those who have been in")
      .flag("--now", "now", true, "Do not wait to hear who came while this node was away");
  order("title", "Name the meeting").word("text", "Up to 64 bytes");
  add_vote_commands(add, chair, paths);
  order("captioner", "Say who writes the captions; with no name, nobody").who(false);
  add_room_commands(add, chair, paths);
  order("appoint", "Make somebody a chair (for the organiser)").who();
  order("dismiss", "End that (for the organiser)")
      .who()
      .flag("--now", "now", true, "Do not wait to hear what they ordered while this node was away");
  add(&chair, "export-key", "Print the organiser's key, to back it up or hand it over. It is a secret",
      [&socket] { return export_key(socket); });
  add(&chair, "import-key", "Read the organiser's key from standard input, and become an organiser",
      [&socket] {
        return act_and_print(socket, {{"do", "import_key"}, {"text", read_key_from_input()}});
      });
  order("carry-on",
        "Save again without the keepers who do not come, which stays on record (for the organiser)");
  order("forget-key", "Delete this node's copy of the organiser's key");
}

void add_chat(const AddCommand& add, NodePaths paths) {
  struct Flags {
    std::vector<std::string> words;
    std::optional<RoomNumber> room;
    bool follow = false;
    bool json = false;
    // --saved needs no running node, and prints hidden messages too; no gain was measured. Off, because the
    // disk alone cannot tell what is missing, or who is vouched for. Use it with the node stopped, or to read
    // what a chair has hidden. See journal/history-that-only-grows.md.
    bool saved = false;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& chat =
      add(nullptr, "chat", "Send a message and wait until others have it, or print the chat", [flags, paths] {
        if (flags->saved) return print_saved_chat(paths.state, flags->json);
        for (std::string& word : flags->words) std::erase(word, kLiteralMark);
        return flags->words.empty()
                   ? print_chat(paths, flags->follow, flags->json)
                   : say(paths.socket, CLI::detail::join(flags->words, " "), {}, flags->room);
      });
  CLI::Option* text = chat.add_option("text", flags->words, "The message");
  add_room_option(chat, flags->room)->needs(text);
  CLI::Option* follows =
      chat.add_flag("--follow", flags->follow, "Go on printing messages as they come")->excludes(text);
  chat.add_flag("--saved", flags->saved, "Print every message on this node's disk, hidden ones too")
      ->excludes(text)
      ->excludes(follows);
  chat.add_flag("--json", flags->json, "As JSON, a message to a line")->excludes(text);
}

}  // namespace

void add_meeting_commands(const AddCommand& add, NodePaths paths) {
  add_chair(add, paths);
  add_chat(add, paths);
  add_caption_commands(add, paths);
  add_file_commands(add, paths);
  ActionCommand{add, nullptr, paths.socket, "hand", "Raise your hand"}.flag("--down", "on", false,
                                                                            "Lower it");
  add(nullptr, "attendance", "Print who came and when, as CSV", [paths] { return print_attendance(paths); });
  add_minutes_command(add, paths);
  add(nullptr, "meetings", "List the meetings that this node remembers, the latest first",
      [paths] { return print_meetings(paths.state); });
}

}  // namespace tidemesh
