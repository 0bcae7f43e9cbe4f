#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/messages.h"
#include "meeting/meeting.h"

// Rooms, interpreters and private words as the local API gives them. docs/rooms.md has the keys.
namespace tidemesh {

void add_rooms_to(nlohmann::ordered_json& state, const meeting::RoomsView& view);

// Whether that reader, who is this node's user or else its guest, is to be told of that message.
bool may_be_for(const meeting::Entry& message, const PeerId& reader);
// Gives a working group's message its text, or for a guest what its page opens. False if it is not theirs.
bool add_enclosure_to(nlohmann::ordered_json& json, const meeting::Meeting& meeting,
                      const meeting::Entry& message, const Member* guest);
// The same for the JSON of one that is read from a state folder.
bool open_saved_message(std::string& text, const meeting::Entry& message, const Identity& reader);

// Those that have come or changed since that version.
std::optional<api::Words> words_since(uint64_t version, const meeting::Meeting& meeting, const Member* guest);

}  // namespace tidemesh
