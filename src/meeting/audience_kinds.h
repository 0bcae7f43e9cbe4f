#pragma once

#include <algorithm>

#include "audience/sealed.h"
#include "base/audience.h"
#include "meeting/order_kinds.h"

// The entries that say who is in which room, who interprets, and what is said in private.
namespace tidemesh::meeting {

inline constexpr size_t kMaxRoomNameBytes = 40;  // and a language's, and a region's
inline bool is_room_name(const std::string& name) {
  return name.size() <= kMaxRoomNameBytes && is_plain_text(name);
}

// Signed by a chair.

// With no names, it recalls everybody.
struct Rooms : Lasting<70, Section::orders> {
  static constexpr size_t kMostNameBytes = 900;  // of all together

  std::vector<std::string> names;
  bool is_free = false;

  bool in_range() const { return names.size() <= kMostRooms && std::ranges::all_of(names, is_room_name); }
  static void fields(auto& code, auto& m) { code(m.names, m.is_free); }
};

// Of those that name somebody, the one with the highest number counts. It is let go of with its rooms.
struct Assignments : Lasting<71, Section::orders> {
  static constexpr size_t kMostRows = 110;

  struct Row {
    uint64_t name = 0;
    RoomNumber room = kMainRoom;

    static void fields(auto& code, auto& m) { code(Fixed{m.name}, m.room); }
  };
  EntryId rooms = 0;
  uint64_t number = 0;
  std::vector<Row> rows;

  bool in_range() const { return number <= kLatestStamp; }
  static void fields(auto& code, auto& m) { code(Fixed{m.rooms}, m.number, m.rows); }
};

// With no language, they no longer are one.
struct Interpreter : Lasting<72, Section::orders> {
  PeerId who;
  std::string language;

  bool in_range() const { return is_room_name(language); }
  static void fields(auto& code, auto& m) { code(m.who, m.language); }
};

// Signed by anybody, about themselves. These outlast their run.

template <uint8_t kNumber>
struct OwnLatest {
  static constexpr uint8_t kKind = kNumber;
  static constexpr Section kSection = Section::signals;
  static uint64_t slot() { return 1; }
};

struct RoomChoice : OwnLatest<73> {
  EntryId rooms = 0;
  uint64_t after = 0;  // the number of their assignment
  RoomNumber room = kMainRoom;

  bool in_range() const { return true; }
  static void fields(auto& code, auto& m) { code(Fixed{m.rooms}, m.after, m.room); }
};

struct LanguageChoice : OwnLatest<74> {
  std::string language;

  bool in_range() const { return is_room_name(language); }
  static void fields(auto& code, auto& m) { code(m.language); }
};

// What a node's user calls the part of the world that it is in.
struct OwnRegion : OwnLatest<75> {
  std::string name;

  bool in_range() const { return is_room_name(name); }
  static void fields(auto& code, auto& m) { code(m.name); }
};

// These two are passed on and never kept: see private_words.h. Each try is signed afresh.

struct PrivateWord : Lasting<76, Section::signals> {
  static constexpr size_t kMostBytes = 500;
  static constexpr size_t kMostReaders = 24;

  bool is_to_chairs = false;
  audience::Sealed sealed;

  uint64_t id() const { return Reader{sealed.shown}.u64(); }
  bool in_range() const { return sealed.rows.size() <= kMostReaders; }
  static void fields(auto& code, auto& m) { code(m.is_to_chairs, m.sealed); }
};

struct WordReceipt : Lasting<77, Section::signals> {
  PeerId to;
  uint64_t word = 0;

  bool in_range() const { return true; }
  static void fields(auto& code, auto& m) { code(m.to, Fixed{m.word}); }
};

// The end of a message in a working group, whose own text is empty. It takes no bytes in any other.
struct Enclosure {
  static constexpr uint8_t kMark = 's';
  static constexpr size_t kMostTextBytes = 600;
  // With the longest name, this much fits an entry.
  static constexpr size_t kMostSealedBytes = 990;
  static constexpr size_t kMostParts = 16;

  struct Part {
    uint64_t audience = 0;
    uint8_t place = 0;  // among the parts of its message, each of which is for other readers
    uint8_t count = 1;
    audience::Sealed sealed;

    static void fields(auto& code, auto& m) { code(m.audience, m.place, m.count, m.sealed); }
  };
  std::optional<Part> part;

  static void fields(auto& code, auto& m) {
    if (code.marks(kMark, m.part.has_value())) code(m.part);
  }
};

}  // namespace tidemesh::meeting
