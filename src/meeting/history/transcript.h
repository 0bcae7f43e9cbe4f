#pragma once

#include <map>
#include <ranges>
#include <set>
#include <unordered_map>

#include "meeting/history/stubs.h"
#include "meeting/history/true_dates.h"

namespace tidemesh::meeting {

// What a message says, whichever version wrote it.
struct Said {
  Date time = 0;
  const std::string& name;
  const std::string& text;
  std::optional<FileId> file{};
};
struct PostedFile {
  EntryId message = 0;
  PeerId author;
  Date date = 0;
  FileId file;
};
// Nothing if it is no message, or of a kind that this version does not know.
std::optional<Said> said_in(const Entry& entry);

// The order of the chat, and its gaps. A message sorts after those that it names, or else by its date. That
// is worked out here and not signed, so no date need be refused and no count can run out.
class Transcript {
 public:
  // Sorts as the chat does.
  struct Place {
    uint64_t rank = 0;
    Stamp date = 0;
    EntryId id = 0;

    auto operator<=>(const Place&) const = default;
  };

  // A message of which there is a stub leaves no gap.
  explicit Transcript(const Stubs* stubs = nullptr) : stubs_(stubs) {}

  // A message that is here already changes nothing.
  void add(const Entry& message);
  const std::set<Place>& order() const { return order_; }
  bool contains(EntryId message) const { return rows_.contains(message); }
  Place place_of(EntryId message) const { return rows_.at(message).place; }
  const PeerId& author_of(EntryId message) const { return *rows_.at(message).author; }
  std::span<const EntryId> messages_by(const PeerId& author) const { return peek(by_author_, author); }
  When date_of(EntryId message) const {
    return dates_.of(message, author_of(message), place_of(message).date);
  }
  const TrueDates& true_dates() const { return dates_; }
  // Names in it all that it must stand behind.
  void name_those_seen(Post& next) const;
  // In the order in which they came.
  std::span<const PostedFile> files() const { return files_; }
  bool brings_file(EntryId message) const { return rows_.at(message).brings_file; }
  auto authors() const { return by_author_ | std::views::keys; }
  // Those of whom a message is here, and an earlier one of the same run is not.
  std::vector<PeerId> authors_with_gaps() const;

  // Each message as it came, and again whenever something about it has changed.
  const std::vector<EntryId>& changes() const { return changes_; }
  void note_change(EntryId message) { changes_.push_back(message); }

 private:
  struct Row {
    Place place;
    const PeerId* author = nullptr;
    bool brings_file = false;
  };
  struct Numbers {
    uint64_t held = 0;
    uint64_t end = 0;
  };

  uint64_t follow(EntryId message, const Post& post);
  void move_answers_to(EntryId message);

  const Stubs* stubs_;
  std::unordered_map<EntryId, Row> rows_;
  std::unordered_multimap<EntryId, EntryId> answers_;  // by the message that they name
  std::set<Place> order_;
  std::set<EntryId> awaited_;    // named, and not here
  std::vector<EntryId> adrift_;  // the latest that came while any was awaited, and that none names
  TrueDates dates_;
  std::map<PeerId, std::vector<EntryId>> by_author_;
  std::map<std::pair<PeerId, RunTag>, Numbers> runs_;
  std::set<std::pair<PeerId, RunTag>> with_gaps_;
  std::vector<EntryId> changes_;
  std::vector<PostedFile> files_;
};

}  // namespace tidemesh::meeting
