#pragma once

#include "meeting/meeting.h"

namespace tidemesh::meeting {

// As if it had come while no other member was there to be told.
inline bool give(Meeting& to, const Entry& entry) { return const_cast<History&>(to.history()).take(entry); }

inline bool holds(const Meeting& at, EntryId entry) { return at.history().archive().has_body(entry); }
inline size_t messages_at(const Meeting& at) {
  const Archive& archive = at.history().archive();
  return archive.size(Section::chat) - archive.stubs().in(Section::chat).size();
}

// In order, and without those that are hidden.
inline std::vector<std::string> chat_at(const Meeting& at) {
  std::vector<std::string> texts;
  for (const Transcript::Place& place : at.history().transcript().order()) {
    const Entry message = *at.history().archive().find(place.id);
    if (!contains(at.hidden_authors(), message.author)) texts.push_back(said_in(message)->text);
  }
  return texts;
}

inline std::vector<Attendee> rows_of(const PeerId& who, const Meeting& at) {
  std::vector<Attendee> rows = at.attendance();
  std::erase_if(rows, [&](const Attendee& each) { return each.id != who; });
  return rows;
}

// What that node has said of the others.
inline size_t words_as_watcher(const Meeting& of, const PeerId& id) {
  const Archive& archive = of.history().archive();
  return static_cast<size_t>(
      std::ranges::count_if(archive.between(Section::visits, {}, kBeyondAll), [&](const Archive::Item& item) {
        const Entry entry = *archive.find(item.position.second);
        return entry.author == id && entry.as<LastHeard>();
      }));
}

}  // namespace tidemesh::meeting
