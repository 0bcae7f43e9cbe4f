#pragma once

#include <string>
#include <variant>

#include "meeting/roll.h"

// What a meeting remembers is a set of signed entries. docs/protocol.md gives their bytes.
namespace tidemesh::meeting {

// Milliseconds since 1970, by somebody's wall clock.
using Date = uint64_t;
// A hybrid logical clock: a date, moved on where needed to come after what its author had seen.
using Stamp = uint64_t;
inline constexpr Stamp kLatestStamp = uint64_t{1} << 52;
inline constexpr Date kLatestDate = 253'402'300'799'000;  // the end of the year 9999
inline constexpr Date kHour = 3'600'000;
inline constexpr Date kDay = 24 * kHour;

// The start of an entry's hash.
using EntryId = uint64_t;

inline constexpr size_t kMaxChatBytes = 1000;
inline constexpr size_t kMaxLabelBytes = 64;  // names and titles
inline constexpr uint64_t kMaxPlaces = 256;
// Stands for all in an order to mute or lower hands, and for nobody in the spotlight.
inline constexpr PeerId kEverybody{};

enum class DoorMode : uint8_t { open, waiting_room, locked };
enum class Place : uint8_t { line, presenter, barred };

// Signed by the organiser's key.

// Shows whose meeting it is: the meeting's secret is a hash of the salt and of this entry's author.
struct Founding {
  Seed salt{};
};
struct Appointment {
  PeerId who;
  // Older logs dismiss a chair with `chair` false, which voids all of its orders. Those up to `since` stay
  // void when it is appointed again.
  bool chair = true;
  Stamp since = 0;
};
// Ends an appointment. Its roll names the chair's orders that stand, and the members whose word counts for a
// removal that the organiser had yet to hear of. All of its pages have one stamp.
struct Dismissal {
  PeerId who;
  RollPage roll;
};

// Orders, signed by a chair or the organiser's key.

struct Title {
  std::string text;
};
struct Certificate {
  PeerId who;
  std::string name;
  Date until = 0;
};
struct Removal {
  PeerId who;
  std::string name;
};
struct Door {
  DoorMode mode = DoorMode::open;
  RollPage roll;  // those who were in already
};
struct NewLink {
  PeerId ticket;  // the public half of the key that the new link carries
  RollPage roll;  // those who need none
};
struct Mute {
  PeerId who;
  bool on = true;
};
struct LowerHand {
  PeerId who;
};
struct Spotlight {
  PeerId who;
};
struct CameraOrder {
  PeerId who;
  Place place = Place::line;
};
struct Places {
  uint64_t count = 0;
};

// Signed by any member, about itself.

// Holds only for as long as that run is present.
struct Signal {
  enum class Kind : uint8_t { hand, camera, present, screen, screen_only, recording };
  static constexpr size_t kKinds = 6;
  Kind kind = Kind::hand;
  RunTag run{};
  bool on = true;
};
// Shows that its author has the new link.
struct Ticket {
  PeerId key;
  Signature proof{};  // by that key, over the author's
};
struct Chat {
  Date time = 0;
  std::string name;
  std::string text;
};
struct Visit {
  RunTag run{};
  std::string name;
  Date arrived = 0;
  Date left = 0;  // zero until it leaves

  struct Ended {
    Date arrived = 0;
    Date left = 0;
  };
  // The last visit of this run that has ended. The other entries about that one may never arrive.
  std::optional<Ended> ended{};

  void write(Writer& out) const;
  static Visit read(Reader& in);
};
// A witness's word for when a visit ended, in case its owner could not say so.
struct Departure {
  PeerId who;
  RunTag run{};
  Date time = 0;
};

// A node's word that it has seen these keys take part. A key that is merely made up never has. It spares
// their entries from a flood and lets nobody in, so it takes any host's word for a guest, as a sighting must
// not.
struct Acquaintance {
  static constexpr size_t kMostListed = 60;
  std::vector<Fingerprint> listed;
};

// A member's word that its node saw these in the meeting at that time. Rolls go by it.
struct Sighting {
  Date time = 0;
  std::vector<Fingerprint> listed;
};

// A chair's word for how far its orders go, as sums of their stamps. See tallies.h.
struct Tally {
  // Orders are spread over these by subject, so that one which a node has seldom hides one that it lacks.
  static constexpr size_t kParts = 8;
  struct Part {
    uint64_t all = 0;
    uint64_t barriers = 0;  // those that shut somebody out
  };
  uint64_t authority = 0;  // appointments and dismissals
  std::array<Part, kParts> parts{};
};

// A chair's word for when it gave an order whose stamp may not tell. See clashes.h. One about another chair's
// order has no dates: it is unsure, or shared if that order has proved to be the later.
struct Dating {
  enum class State : uint8_t {
    shared,
    unshared,  // it was given out of everybody's reach, and its chair has not caught up since
    unsure,    // it met an opposite one, and nobody can tell which came first
    again,     // it is given again, having lost to a wrong date
  };
  EntryId order = 0;
  Date given = 0;   // by that chair's own clock
  Stamp after = 0;  // it knew of no rival with a later stamp
  State state = State::shared;
};

// A member's word that it had accepted a removal which a dismissal made void, and that its countersignature
// did not count. It shuts nobody out: the chairs are shown it, and decide.
struct LostRemoval {
  PeerId who;
  EntryId instead = 0;  // the order on that admission which was left, if any. A newer one answers this.
};

// A guest's word that it has come to one run of one node.
struct Pass {
  PeerId who;
  RunTag run{};
  RunTag host{};
  Stamp since = 0;  // of a guest's passes, the latest counts
  std::string name;
  Signature signature{};

  Bytes signed_part(const Key& meeting, const PeerId& host_id) const;
  void write(Writer& out) const;
  static Pass read(Reader& in);
};
// A host's word for how a guest stands with it. It holds only for as long as that run of the host is present.
struct Hosting {
  enum class Stage : uint8_t { here, no_room, gone };
  Pass pass;
  Stage stage = Stage::here;
  bool camera = false;
  bool microphone = false;
  bool thumbnail = false;
};

// An entry's type on the wire is its place in this list. Only ever append.
using Body = std::variant<Founding, Appointment, Title, Certificate, Removal, Door, NewLink, Mute, LowerHand,
                          Spotlight, CameraOrder, Places, Signal, Ticket, Chat, Visit, Departure, Hosting,
                          Dismissal, Acquaintance, Sighting, Tally, Dating, LostRemoval>;

// Null if it has none.
RollPage* roll_of(Body& body);
const RollPage* roll_of(const Body& body);

// Each is bounded and compared with other nodes' by itself, so that chat cannot hold up or push out an order.
enum class Section : uint8_t { orders, signals, chat, visits };
inline constexpr size_t kSections = 4;

// What an entry is about. Of those about the same thing, only the latest is kept.
struct Subject {
  size_t topic = 0;
  PeerId who;
  uint64_t which = 0;

  auto operator<=>(const Subject&) const = default;
};

template <typename T>
inline const size_t kTopic = Body{T{}}.index();

// A member's word that it had accepted a removal before it heard that its author was dismissed.
struct Countersignature {
  PeerId by;
  Signature signature{};
};

struct Entry {
  PeerId author;
  Stamp stamp = 0;
  Body body;
  Signature signature{};
  EntryId id = 0;  // not sent
  // Only on a removal. It is no part of the id, so one member's is as good as another's.
  std::optional<Countersignature> witness{};
  // Only on an order: the stamp of the appointment under which it was given. An appointment has its own.
  // Zero in older logs, and for the first appointment of one who holds the organiser's key.
  // An appointment or a dismissal can have a muting's stamp here instead: see muting_outlived_by().
  Stamp term = 0;

  // `meeting` keeps an entry from being carried to another meeting. A roll is veiled.
  static Entry sign(const Identity& author, const Key& meeting, Stamp stamp, Body body, Stamp term = 0);
  void countersign(const Identity& member, const Key& meeting);
  // Twice as long as the id, which is short enough for an author to give two of its entries the same.
  Fingerprint fingerprint() const;
  bool is_in_range() const;
  bool is_authentic(const Key& meeting) const;

  void write(Writer& out) const;
  // Checks every range, but not the signature.
  static Entry read(Reader& in);

  Section section() const;
  Subject subject() const;
  // The one order in which everybody sees entries.
  std::pair<Stamp, EntryId> order() const { return {stamp, id}; }
  template <typename T>
  const T* as() const {
    return std::get_if<T>(&body);
  }
};

// Each page of each dismissal is a subject of its own, so that one dismissal holds until the next is whole.
// They sort by their stamps.
Subject subject_of_page(const PeerId& dismissed, Stamp stamp, uint64_t pages, uint64_t page);

// The organiser's key decides the meeting's secret, so a link need not carry it.
Founding founding_of(const Seed& organiser_key);
Seed secret_of(const Seed& organiser_key);
// The secret may also bear the mark of a meeting that proves its deadline.
bool is_behind(const Seed& secret, const PeerId& organiser, const Founding& founding);
bool is_behind(const Seed& secret, const Seed& organiser_key);

Ticket make_ticket(const Seed& ticket_key, const PeerId& holder);

// Valid UTF-8, with no control characters.
bool is_plain_text(std::string text, bool several_lines = false);

}  // namespace tidemesh::meeting
