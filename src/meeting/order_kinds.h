#pragma once

#include "meeting/kinds.h"
#include "meeting/roll.h"

// The entries that say who may order, who is in, and who may speak and be seen.
namespace tidemesh::meeting {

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

// Shows that its author has the new link.
struct Ticket {
  PeerId key;
  Signature proof{};  // by that key, over the author's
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

}  // namespace tidemesh::meeting
