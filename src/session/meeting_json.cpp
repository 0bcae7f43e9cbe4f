#include "session/meeting_json.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sodium.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "session/request_json.h"
#include "session/rooms_json.h"
#include "session/verdict_json.h"
#include "session/votes_json.h"

namespace tidemesh {
namespace {

using Json = nlohmann::ordered_json;
using namespace meeting;
using Kind = Signal::Kind;

// The words for each value, in the order of their enums.
constexpr std::array kVerbs{"say",        "vote",      "whisper",    "room",      "listen", "hand",
                            "mute",       "unmute",    "lower_hand", "spotlight", "camera", "places",
                            "door",       "admit",     "remove",     "new_link",  "title",  "ask",
                            "close_vote", "captioner", "open_rooms", "assign",    "recall", "interpreter",
                            "deadline",   "appoint",   "dismiss"};
constexpr std::array kDivisions{"evenly", "region", "hand", "choice"};
constexpr std::array kKeyVerbs{"export_key", "import_key", "forget_key"};
constexpr std::array kFlagVerbs{"present", "screen", "screen_only", "record"};  // from Kind::present on
constexpr std::array kFlagKeys{"present", "screen", "screen_only", "recording", "bridged"};
constexpr std::array kPlaces{"line", "presenter", "barred"};
constexpr std::array kDoors{"open", "waiting_room", "locked"};
constexpr std::array kDoubts{"",          "roll_missing", "dated_after",   "said_goodbye",
                             "unvouched", "heard_late",   "was_restarting"};
constexpr std::array kStandings{"catching_up", "admitted", "waiting", "locked_out", "removed"};
constexpr std::array kChatStates{"received", "sending", "delivered", "sent"};
constexpr std::array kMatters{"chat", "attendance", "votes", "transcript", "people"};
constexpr std::array kEnds{"unknown", "", "left", "last heard", "admitted"};
constexpr std::array kWitnesses{"last heard", "roughly", "or later"};

constexpr size_t kMaxActBytes = 16 * 1024;
constexpr int64_t kLatestUs = int64_t{1} << 50;  // 35 years after a machine has started

Kind flag_kind(size_t place) { return static_cast<Kind>(static_cast<size_t>(Kind::present) + place); }
const char* word_for(auto value, const auto& words) { return words[static_cast<size_t>(value)]; }
std::string dump(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

std::optional<size_t> place_among(const auto& words, const std::string& word) {
  const auto found = std::find(words.begin(), words.end(), word);
  return found == words.end() ? std::nullopt : std::optional<size_t>{found - words.begin()};
}

// Takes an action's fields, and remembers the first thing that was wrong with them.
class Fields {
 public:
  explicit Fields(Json json) : json_(std::move(json)) {}

  void take(const char* key, std::string& value) { take(key, value, &Json::is_string, "text"); }
  void take(const char* key, bool& value) { take(key, value, &Json::is_boolean, "true or false"); }
  void take(const char* key, int64_t& value) { take(key, value, &Json::is_number_integer, "a whole number"); }
  void take(const char* key, std::vector<std::string>& values) {
    Json list = Json::array();
    take(key, list, &Json::is_array, "a list of texts");
    for (const Json& each : list) {
      if (!each.is_string()) return complain(fmt::format("'{}' must be a list of texts", key));
      values.push_back(as_typed(each.get<std::string>()));
    }
  }
  void take(const char* key, std::optional<FileId>& file) {
    if (json_.value(key, Json{}).is_null()) return void(json_.erase(key));
    std::string text;
    take(key, text);
    file = FileId::parse(text);
    if (!file) complain(fmt::format("'{}' must be the id of a file", key));
  }
  void take(const char* key, std::span<uint8_t> bytes) {
    std::string text;
    take(key, text);
    size_t length = 0;
    if (sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &length, nullptr) !=
            0 ||
        length != bytes.size())
      complain(fmt::format("'{}' must be {} hex digits", key, 2 * bytes.size()));
  }
  void take(const char* key, std::optional<AudienceId>& audience) {
    if (!has(key)) return void(json_.erase(key));
    int64_t number = 0;
    take(key, number);
    audience = AudienceId{static_cast<uint64_t>(number)};
  }
  // By its number or its name.
  void take_room(const char* key, std::string& room) {
    if (!has(key)) complain(fmt::format("'{}' must be a room's number or name", key));
    if (has(key) && json_[key].is_number_integer())
      json_[key] = json_[key] == kAllRooms ? "all" : json_[key].dump();
    take_name(key, room);
  }
  bool has(const char* key) const { return json_.contains(key) && !json_[key].is_null(); }
  // As a list gives it: with spaces round it, or a line's end.
  void take_name(const char* key, std::string& name) {
    take(key, name);
    if (name.empty()) return;
    name = as_typed(name);
    name.erase(name.find_last_not_of(' ') + 1).erase(0, name.find_first_not_of(' '));
    if (name.empty()) complain(fmt::format("'{}' is blank", key));
  }
  template <typename Enum>
  void choose(const char* key, Enum& value, const auto& words) {
    std::string word;
    take(key, word);
    const std::optional<size_t> place = place_among(words, word);
    if (!place) complain(fmt::format("'{}' must be one of: {}", key, fmt::join(words, ", ")));
    value = static_cast<Enum>(place.value_or(0));
  }

  // A key that is ignored could be a misspelt `who`.
  Result<ActRequest> finish(ActRequest request) {
    if (!json_.empty())
      complain(fmt::format("this action takes no '{:.32}'", printable(json_.begin().key())));
    if (!complaint_.empty()) return fail("{}; see docs/api.md", complaint_);
    return request;
  }

 private:
  template <typename T>
  void take(const char* key, T& value, bool (Json::*fits)() const noexcept, const char* what) {
    const auto found = json_.find(key);
    if (found == json_.end()) return;
    if (((*found).*fits)()) {
      value = found->template get<T>();
    } else if (!found->is_null()) {
      complain(fmt::format("'{}' must be {}", key, what));
    }
    json_.erase(found);
  }
  void complain(std::string complaint) {
    if (complaint_.empty()) complaint_ = std::move(complaint);
  }

  Json json_;
  std::string complaint_;
};

Action take_action(Action::Verb verb, Fields& fields) {
  using enum Action::Verb;
  Action action{verb};
  const auto is_one_of = [&](auto... verbs) { return ((verb == verbs) || ...); };
  if (is_one_of(ask, say, title, whisper)) fields.take("text", action.text);
  if (!is_one_of(vote, ask, close_vote, say, hand, places, deadline, door, new_link, title, room, listen,
                 open_rooms, recall))
    fields.take("who", action.who);
  if (is_one_of(mute, unmute, lower_hand, admit)) fields.take("all", action.all);
  if (is_one_of(admit)) fields.take("in_doubt", action.in_doubt);
  if (is_one_of(remove)) fields.take("hide", action.hide);
  action.all |= action.in_doubt;
  if (is_one_of(door, new_link, dismiss, close_vote)) fields.take("now", action.at_once);
  if (is_one_of(vote, close_vote)) fields.take("question", action.question);
  if (verb == vote) fields.take("choice", action.text);
  if (verb == ask) fields.take("choices", action.choices);
  if (verb == say) fields.take("file", action.file);
  if (verb == say) fields.take("audience", action.audience);
  if (verb == whisper) fields.take("chairs", action.all);
  if (is_one_of(room, assign)) fields.take_room("room", action.text);
  if (is_one_of(listen, interpreter)) fields.take_name("language", action.text);
  if (verb == open_rooms) fields.take("names", action.choices);
  if (verb == open_rooms && fields.has("by")) fields.choose("by", action.division, kDivisions);
  if (verb == hand) fields.take("on", action.on);
  if (verb == camera) fields.choose("place", action.place, kPlaces);
  if (is_one_of(places, open_rooms)) fields.take("count", action.count);
  if (verb == deadline) fields.take("ms", action.count);
  if (verb == door) fields.choose("door", action.door, kDoors);
  if (verb == admit) fields.take_name("name", action.text);
  if (verb == admit) fields.take("days", action.days);
  action.text = as_typed(action.text, (verb == say && !action.file) || verb == whisper);
  return action;
}

CaptionRequest take_caption(Fields& fields) {
  CaptionRequest caption;
  fields.take("text", caption.text);
  fields.take("speaker", caption.speaker);
  fields.take("line", caption.line);
  fields.take("ago_ms", caption.ago_ms);
  fields.take("done", caption.done);
  int64_t since_us = 0;
  fields.take("since", since_us);
  if (since_us != 0) caption.since = Instant{} + std::clamp<int64_t>(since_us, 0, kLatestUs) * 1us;
  for (std::string* text : {&caption.text, &caption.speaker}) *text = as_typed(*text);
  return caption;
}

EntryId take_entry_id(const char* key, Fields& fields) {
  std::array<uint8_t, sizeof(EntryId)> bytes{};
  fields.take(key, bytes);
  EntryId id = 0;
  for (const uint8_t byte : bytes) id = id << 8 | byte;
  return id;
}

KeptVoteRequest take_kept_vote(Fields& fields) {
  KeptVoteRequest vote;
  int64_t choice = 0;
  fields.take("key", vote.key);
  vote.question = take_entry_id("question", fields);
  fields.take("choice", choice);
  vote.choice = static_cast<uint8_t>(std::clamp<int64_t>(choice, 0, UINT8_MAX));
  return vote;
}

FlagRequest take_flag(Kind kind, Fields& fields) {
  bool on = true;
  bool only = false;
  fields.take("on", on);
  if (kind == Kind::streaming) return {{{kind, on}, {Kind::recording, on}}};
  if (kind != Kind::screen) return {{{kind, on}}};
  fields.take("only", only);
  return {{{Kind::screen_only, on && only}, {kind, on}}};
}

Json ids_to_json(const std::vector<PeerId>& ids) {
  Json json = Json::array();
  for (const PeerId& id : ids) json.push_back(id.to_string());
  return json;
}

Json list_of(std::span<const Person> people) {
  Json all = Json::array();
  for (const Person& person : people) {
    Json& json = all.emplace_back(Json{{"id", person.id.to_string()}, {"name", person.name}});
    const auto flag = [&](const char* key, bool on) {
      if (on) json[key] = true;
    };
    flag("chair", person.chair);
    flag("guest", person.guest);
    flag("vouched", person.vouched_until != 0);
    if (person.vouched_until != 0) json["vouched_until"] = person.vouched_until;
    if (person.doubt != meeting::Doubt::none) json["doubt"] = word_for(person.doubt, kDoubts);
    if (person.let_in_by) json["let_in_by"] = person.let_in_by->to_string();
    if (person.room != kMainRoom) json["room"] = person.room;
    if (person.extension > 0ms) json["extension_ms"] = person.extension / 1ms;
    flag("muted", person.muted);
    flag("camera", person.camera);
    flag("presenter", person.place == Place::presenter);
    flag("camera_barred", person.place == Place::barred);
    for (size_t place = 0; place < kFlagKeys.size(); ++place)
      flag(kFlagKeys[place], person.has(flag_kind(place)));
  }
  return all;
}

std::string csv_time(Date date) {
  return date == 0 ? "" : fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(date / 1000)));
}

}  // namespace

// A spreadsheet would run a name that starts like a formula.
std::string csv_text(const std::string& text) {
  const size_t sign = text.find_first_of("=+-@");
  std::string quoted = sign != text.npos && sign == text.find_first_not_of(' ') ? "\"'" : "\"";
  for (const char c : text) quoted.append(c == '"' ? 2 : 1, c);
  return quoted + '"';
}

Result<ActRequest> parse_act(std::string_view text) {
  Result<Json> json = parse_request(text, kMaxActBytes, "an action");
  if (!json) return tl::unexpected{json.error()};
  Fields fields{std::move(*json)};
  std::string word;
  fields.take("do", word);
  if (const auto verb = place_among(kVerbs, word))
    return fields.finish(take_action(static_cast<Action::Verb>(*verb), fields));
  if (const auto flag = place_among(kFlagVerbs, word))
    return fields.finish(take_flag(flag_kind(*flag), fields));
  if (const auto verb = place_among(kKeyVerbs, word)) {
    OrganiserKeyRequest request{static_cast<OrganiserKeyRequest::Verb>(*verb)};
    if (request.verb == OrganiserKeyRequest::Verb::import_key) fields.take("text", request.text);
    if (request.verb == OrganiserKeyRequest::Verb::export_key) fields.take("kept", request.kept);
    return fields.finish(request);
  }
  if (word == "stream") return fields.finish(take_flag(Kind::streaming, fields));
  if (word == "join" || word == "leave") return fields.finish(JoinRequest{word == "join"});
  if (word == "votes" || word == "ballots") {
    VotesRequest request{"", word == "ballots"};
    fields.take("question", request.question);
    return fields.finish(request);
  }
  if (word == "confirm") {
    ConfirmRequest request;
    fields.choose("what", request.matter, kMatters);
    return fields.finish(request);
  }
  if (word == "caption") return fields.finish(take_caption(fields));
  if (word == "saved") return fields.finish(SavedRequest{take_entry_id("id", fields)});
  if (word == "kept_vote") return fields.finish(take_kept_vote(fields));
  if (word == "transcribe") {
    TranscribeRequest request;
    fields.take("on", request.on);
    fields.take("missed_ms", request.missed_ms);
    return fields.finish(request);
  }
  if (word == "minutes") {
    MinutesRequest request;
    fields.take("day", request.day);
    fields.take("language", request.language);
    return fields.finish(request);
  }
  if (word == "carry_on") return fields.finish(CarryOnRequest{});
  if (word == "spread") return fields.finish(SpreadRequest{});
  return fail("there is no action '{:.32}'; see docs/api.md", printable(word));
}

std::string done_json(const char* key, const std::string& value) { return key ? dump({{key, value}}) : "{}"; }

std::string message_id(EntryId id) { return fmt::format("{:016x}", id); }

std::string people_to_json(std::span<const Person> people) { return dump(list_of(people)); }

static Json rest_of(const View& view) {
  Json state({{"title", view.title},
              {"standing", word_for(view.standing, kStandings)},
              {"chair", view.people.front().chair},
              {"organiser", view.organiser},
              {"door", word_for(view.door, kDoors)},
              {"all_muted", view.all_muted},
              {"spotlight", view.spotlight ? Json(view.spotlight->to_string()) : Json()},
              {"places", view.places ? Json(*view.places) : Json()},
              {"waiting", list_of(view.waiting)},
              {"no_room", list_of(view.no_room)},
              {"hands", ids_to_json(view.hands)},
              {"line", ids_to_json(view.line)},
              {"recording", ids_to_json(view.recording)},
              {"chat_complete", view.chat_complete},
              {"attendance_complete", view.attendance_complete},
              {"chat_trimmed", view.chat_trimmed},
              {"chat_of_own_calls", view.chat_of_own_calls},
              {"attendance_trimmed", false},
              {"joined", view.joined},
              {"head_count", view.head_count}});
  for (const PeerId& id : view.recording) {
    if (std::ranges::count(view.streaming, id) > 0) state["streaming"].push_back(id.to_string());
  }
  if (!view.hidden.empty()) state["hidden"] = ids_to_json(view.hidden);
  if (view.captioner) state["captioner"] = view.captioner->to_string();
  if (view.people_partial) state["people_partial"] = true;
  if (!view.attendance_disputed.empty()) state["attendance_disputed"] = ids_to_json(view.attendance_disputed);
  add_keepers_to(state, view.quorum, view.carried_on);
  if (view.attendance_lacks) state["attendance_lacks"] = ids_to_json(*view.attendance_lacks);
  for (const auto& [what, ids] :
       {std::pair{"chat", &view.chat_missed}, {"attendance", &view.attendance_missed}}) {
    if (ids->empty()) continue;
    state[fmt::format("{}_missed", what)] = true;
    state[fmt::format("{}_missed_from", what)] = ids_to_json(*ids);
  }
  if (view.doubt != meeting::Doubt::none) state["doubt"] = word_for(view.doubt, kDoubts);
  if (!view.may_lack_orders_of.empty()) state["may_lack_orders_of"] = ids_to_json(view.may_lack_orders_of);
  if (view.date_is_unconfirmed) state["date_unconfirmed"] = true;
  for (const EntryId closing : view.closings) state["closings"].push_back(message_id(closing));
  if (view.ticket) state["ticket"] = view.ticket->to_string();
  if (view.unmuting) state["unmuting"] = message_id(*view.unmuting);
  if (view.unbarring) state["unbarring"] = message_id(*view.unbarring);
  for (const meeting::Stop& stop : view.stops) {
    state["stops"].push_back(
        Json({{"id", message_id(stop.id)}, {"microphone", stop.microphone}, {"camera", stop.camera}}));
  }
  if (!view.unsure_orders.empty()) state["unsure_orders"] = view.unsure_orders;
  if (!view.lost_removals.empty()) state["lost_removals"] = view.lost_removals;
  if (!view.witnessed_removals.empty()) state["witnessed_removals"] = view.witnessed_removals;
  if (!view.void_orders.empty()) state["void_orders"] = view.void_orders;
  if (view.order_copies) state["order_copies"] = *view.order_copies;
  if (view.caption_copies) state["caption_copies"] = *view.caption_copies;
  if (view.rooms) add_rooms_to(state, *view.rooms);
  if (view.captions_pending) state["captions_pending"] = true;
  if (view.spotlit && !view.spotlight) state["spotlight_awaits"] = view.spotlit->to_string();
  if (!view.votes.empty()) {
    state["votes_complete"] = view.votes_complete;
    state["votes"] = votes_to_json(view.votes);
  }
  return state;
}

std::string rest_of_view_to_json(const View& view) { return dump(rest_of(view)); }

std::string view_to_json(const View& view) {
  Json state = rest_of(view);
  state["removed"] = list_of(view.removed);
  if (!view.relays.empty()) state["relays"] = list_of(view.relays);
  state["people"] = list_of(view.people);
  return dump(state);
}

static Json message_to_json(const Entry& entry, const Transcript& transcript, const meeting::Log& log,
                            const meeting::Attendance& visits, meeting::ChatState state) {
  const Said chat = *said_in(entry);
  const Transcript::Place place = transcript.place_of(entry.id);
  const meeting::When when = transcript.date_of(entry.id);
  const std::string* vouched = name_vouched_in(log.orders(), visits, entry.author, when);
  Json json{{"id", message_id(entry.id)},
            {"order", fmt::format("{:014x}{:014x}{:016x}", place.rank, place.date, place.id)},
            {"from", entry.author.to_string()},
            {"name", vouched ? *vouched : chat.name},
            {"vouched", vouched != nullptr},
            {"time", when.date != when.written ? when.date : chat.time},
            {"text", chat.text},
            {"state", word_for(state, kChatStates)}};
  if (chat.file) json["file"] = chat.file->to_string();
  return json;
}

std::string chat_to_json(const Meeting& meeting, const std::vector<Entry>& messages, const Member* guest) {
  Json json = Json::array();
  for (const Entry& entry : messages) {
    const Post* post = entry.as<Post>();
    const bool is_own_in_parts = post && post->enclosed.part && !guest && entry.author == meeting.self().id;
    Json message =
        message_to_json(entry, meeting.history().transcript(), meeting.log(), meeting.history().attendance(),
                        is_own_in_parts ? meeting.state_of_parts(entry.id, post->enclosed.part->count)
                                        : meeting.state_of(entry.id, guest));
    if (!add_enclosure_to(message, meeting, entry, guest)) continue;
    json.push_back(std::move(message));
    if (meeting.log().is_removed(entry.author)) json.back()["removed"] = true;
  }
  return dump(json);
}

std::string saved_message_to_json(const Entry& message, const Transcript& transcript, const meeting::Log& log,
                                  const meeting::Attendance& visits) {
  return dump(message_to_json(message, transcript, log, visits, meeting::ChatState::received));
}

std::optional<std::string> next_csv(meeting::AttendanceSheet& sheet) {
  const bool is_first = !sheet.has_begun_to_give();
  const std::optional<std::vector<Attendee>> rows = sheet.next_part();
  return rows ? std::optional{attendance_to_csv(*rows, is_first)} : std::nullopt;
}

std::string attendance_to_csv(std::span<const Attendee> attendees, bool with_heading) {
  std::string csv = with_heading ? "name,id,vouched,arrived,left,end,admitted\n" : "";
  for (const Attendee& each : attendees) {
    csv += fmt::format("{},{},{},{},{},{},{}\n", csv_text(each.name), each.id.to_string(),
                       each.vouched ? "yes" : "no", csv_time(each.arrived), csv_time(each.left),
                       each.end == Attendee::End::last_heard ? word_for(each.witness, kWitnesses)
                                                             : word_for(each.end, kEnds),
                       each.admitted ? "yes" : "no");
  }
  return csv;
}

}  // namespace tidemesh
