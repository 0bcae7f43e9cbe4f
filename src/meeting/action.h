#pragma once

#include "meeting/entry.h"

namespace tidemesh::meeting {

// What a user asks of the meeting. docs/api.md says which verb takes which fields.
struct Action {
  enum class Verb : uint8_t {
    say,
    vote,
    whisper,
    room,
    listen,
    hand,
    // For chairs.
    mute,
    unmute,
    lower_hand,
    spotlight,
    camera,
    places,
    door,
    admit,
    remove,
    new_link,
    title,
    ask,
    close_vote,
    captioner,
    open_rooms,
    assign,
    recall,
    interpreter,
    deadline,
    // For the organiser.
    appoint,
    dismiss,
  };

  enum class Division : uint8_t { evenly, region, hand, choice };

  Verb verb = Verb::say;
  std::string who;  // an id, or the start of one or a name that fits only one person
  bool all = false;
  bool on = true;
  std::string text;   // a message, a title, a question, a choice, a name to vouch for, a room or a language
  int64_t count = 0;  // of places, rooms or milliseconds
  int64_t days = 30;
  Place place = Place::line;
  DoorMode door = DoorMode::open;
  // --now lets a chair who is alone, or held up, replace the link, dismiss, or close the door or a vote. That
  // gain has no figure. Off, because the order then goes by what this node knows: it can strand members, or
  // undo orders that were missed. Use it when the order cannot wait. See journal/bug-organiser-alone.md and
  // journal/bug-outwaited.md.
  bool at_once = false;                // without waiting to hear what happened while this node was away
  bool in_doubt = false;               // of all who wait, only those who may have been in already
  bool hide = false;                   // a removed member's messages
  std::vector<std::string> choices{};  // or the names of rooms
  std::string question{};              // an id, or the start of one
  std::optional<FileId> file{};        // that a message brings, whose text is then its name
  OutOfReach out_of_reach{};           // of a close, as its wait has found
  Division division = Division::evenly;
  std::optional<AudienceId> audience{};  // of the room in which a message was typed
};

}  // namespace tidemesh::meeting
