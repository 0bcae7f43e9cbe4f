#include "session/rooms_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "session/meeting_json.h"

namespace tidemesh {
namespace {

using RoomsJson = nlohmann::ordered_json;

constexpr std::array kWordStates{"received", "sending", "delivered", "not_delivered"};

std::string packed_in_hex(const auto& value) {
  Bytes bytes;
  Writer out{bytes};
  meeting::Packer{out}(value);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

RoomsJson list_of_ids(const std::vector<PeerId>& ids) {
  RoomsJson list = RoomsJson::array();
  for (const PeerId& id : ids) list.push_back(id.to_string());
  return list;
}

RoomsJson word_to_json(const meeting::PrivateWords::Line& line) {
  return {{"id", message_id(line.id)},
          {"from", line.from.to_string()},
          {"name", line.name},
          {"to", list_of_ids(line.to)},
          {"to_chairs", line.is_to_chairs},
          {"time", line.time},
          {"text", line.text},
          {"state", kWordStates[static_cast<size_t>(line.state)]},
          {"received_by", list_of_ids(line.received_by)}};
}

bool add_opened_text(RoomsJson& json, const std::optional<Bytes>& opened) {
  const std::string text = opened ? std::string{opened->begin(), opened->end()} : "";
  json["text"] = text;
  return opened && meeting::is_plain_text(text, true);
}

bool is_passing_to(const meeting::Entry& entry, const PeerId& guest) {
  const auto* word = entry.as<meeting::PrivateWord>();
  return word != nullptr ? word->sealed.may_be_for(guest) : entry.as<meeting::WordReceipt>()->to == guest;
}

}  // namespace

void add_rooms_to(RoomsJson& state, const meeting::RoomsView& view) {
  state["audience"] = static_cast<uint64_t>(view.audience);
  for (const auto& [id, language] : view.interpreters)
    state["interpreters"].push_back({{"id", id.to_string()}, {"language", language}});
  if (!view.language.empty()) state["language"] = view.language;
  if (view.rooms.empty()) return;
  RoomsJson& rooms = state["rooms"] = {
      {"id", message_id(view.id)}, {"free", view.is_free},          {"own", view.own},
      {"assigned", view.assigned}, {"assignment", view.assignment}, {"people", RoomsJson::array()}};
  for (const auto& [id, name] : view.people)
    rooms["people"].push_back({{"id", id.to_string()}, {"name", name}});
  for (const auto& [name, heads] : view.rooms) rooms["list"].push_back({{"name", name}, {"heads", heads}});
}

bool may_be_for(const meeting::Entry& message, const PeerId& reader) {
  const auto* post = message.as<meeting::Post>();
  return post == nullptr || !post->enclosed.part || message.author == reader ||
         post->enclosed.part->sealed.may_be_for(reader);
}

bool add_enclosure_to(RoomsJson& json, const meeting::Meeting& meeting, const meeting::Entry& message,
                      const Member* guest) {
  const auto* post = message.as<meeting::Post>();
  if (post == nullptr || !post->enclosed.part) return true;
  const meeting::Enclosure::Part& part = *post->enclosed.part;
  json["room"] = room_in(AudienceId{part.audience});
  if (guest != nullptr) {
    json["sealed"] = packed_in_hex(part.sealed);
    json["parts"] = part.count;
    return true;
  }
  return add_opened_text(json, meeting.open(part.sealed, message.author));
}

bool open_saved_message(std::string& text, const meeting::Entry& message, const Identity& reader) {
  const auto* post = message.as<meeting::Post>();
  if (post == nullptr || !post->enclosed.part) return true;
  RoomsJson json = RoomsJson::parse(text);
  json["room"] = room_in(AudienceId{post->enclosed.part->audience});
  if (!add_opened_text(json, open(post->enclosed.part->sealed, message.author, reader))) return false;
  text = json.dump(-1, ' ', false, RoomsJson::error_handler_t::replace);
  return true;
}

std::optional<api::Words> words_since(uint64_t version, const meeting::Meeting& meeting,
                                      const Member* guest) {
  RoomsJson news = RoomsJson::array();
  if (guest == nullptr) {
    for (const meeting::PrivateWords::Line& line : meeting.words().lines()) {
      if (line.changed_as > version) news.push_back(word_to_json(line));
    }
  } else {
    for (const auto& [came_as, at, entry] : meeting.words().passing()) {
      const Member* author = came_as > version ? meeting.roster().find(entry.author) : nullptr;
      if (author != nullptr && is_passing_to(entry, guest->id))
        news.push_back({{"name", meeting.status_of(*author).name}, {"entry", packed_in_hex(entry)}});
    }
  }
  if (news.empty()) return std::nullopt;
  return api::Words{news.dump(-1, ' ', false, RoomsJson::error_handler_t::replace)};
}

}  // namespace tidemesh
