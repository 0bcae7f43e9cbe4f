#pragma once

#include "meeting/fields.h"
#include "meeting/kinds.h"
#include "meeting/roll.h"

// The entries that say who may order, who is in, and who may speak and be seen.
namespace tidemesh::meeting {

enum class DoorMode : uint8_t { open, waiting_room, locked };
enum class Place : uint8_t { line, presenter, barred };

// One Join at a node, or one arrival of a guest at a host. Its owner numbers it above all its earlier ones.
using Stay = uint64_t;
// A node at which nobody has joined has this one. A badge for it roots its holder, and clears no closing.
inline constexpr Stay kNoStay = 1;

// What an order was given in knowledge of. One that has none is an old order: a state folder of 0.1.0 or
// 0.2.0 held it, and its stamp ranks it among the other old ones.
struct Basis {
  static constexpr size_t kMostReplaced = 32;
  static constexpr size_t kMostNames = 64;

  EntryId term = 0;                 // its author's appointment
  std::vector<EntryId> replaces{};  // those that nothing had replaced come first
  Stamp after_old = 0;              // it also replaces the old orders that are stamped before this
  // The chairs whom a muting of everybody spares, the bars that a spotlight lifts or brings back, the
  // hands that are stamped after a lowering, or the amendments that have whom those heard out brought in.
  std::vector<uint64_t> names{};
  bool hides = false;  // a removal hides that member's messages

  static void fields(auto& code, auto& m) { code(Fixed{m.term}, m.replaces, m.after_old, m.names, m.hides); }
};

// A Framed kind of which no entry takes another's place.
template <uint8_t kNumber, Section kIn>
struct Lasting {
  static constexpr uint8_t kKind = kNumber;
  static constexpr Section kSection = kIn;
  uint64_t slot() const { return 0; }
};

// Signed by the organiser's key.

// Shows whose meeting it is: the meeting's secret is a hash of the salt and of this entry's author.
struct Founding {
  Seed salt{};
};
// A member's first has the stamp kFirstAppointment. Any other is old.
struct Appointment {
  PeerId who;
  // 0.1.0 dismissed a chair with `chair` false, which voids all of its orders. Those up to `since` stay void
  // when it is appointed again.
  bool chair = true;
  Stamp since = 0;
};
inline constexpr Stamp kFirstAppointment = 1;

struct Reappointment : Lasting<24, Section::orders> {
  static constexpr size_t kMostFollowed = 16;
  static constexpr size_t kMostRefused = 100;

  PeerId who;
  std::vector<uint64_t> follows;  // the numbers of dismissals. Any other that they do not lead to ends it.
  Stamp after_old = 0;            // so does an old dismissal from this stamp on
  std::vector<EntryId> refused;   // void orders that stay so
  bool refuses_all = false;

  bool in_range() const { return follows.size() <= kMostFollowed && refused.size() <= kMostRefused; }
  static void fields(auto& code, auto& m) { code(m.who, m.follows, m.after_old, m.refused, m.refuses_all); }
};

// A page of one. Its roll names the chair's orders that stand, and the members whose word counts for a
// removal that the organiser had yet to hear of.
struct Dismissal : Lasting<25, Section::orders> {
  static constexpr size_t kMostFollowed = 4;

  PeerId who;
  uint64_t number = 0;  // drawn, and the same on all of its pages
  // The ids of the appointments that it answers, and the numbers of earlier dismissals.
  std::vector<uint64_t> follows;
  bool is_final = false;  // no witness counts any more
  bool mutes = false;     // it puts that member under a muting of everybody
  RollPage roll;
  // If it has several pages: the latest stamp among the orders that they name, but for lowerings of hands.
  std::optional<Stamp> latest_named{};

  bool in_range() const { return follows.size() <= kMostFollowed && roll.in_range(); }
  static void fields(auto& code, auto& m) {
    code(m.who, Fixed{m.number}, m.follows, m.is_final, m.mutes, m.roll, m.latest_named);
  }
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
// Only an old one closes the door.
struct Door {
  DoorMode mode = DoorMode::open;
  RollPage roll{};  // those who were in already
};
struct Mute {
  PeerId who;
  bool on = true;
};
// Its stamp is by the signals' clock. It lowers the hands that are stamped before it.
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

// A lock, a waiting room or a new link. It is short, and is obeyed before its roll has come.
struct Closing : Lasting<26, Section::orders> {
  static constexpr size_t kMostContinued = 8;

  DoorMode mode = DoorMode::waiting_room;
  PeerId ticket;  // of a new link: the public half of the key that it carries
  // The closings that were in force. Whom they shut out stays out.
  std::vector<EntryId> continues;
  bool continues_old = false;
  uint64_t pages = 0;                // of its roll
  std::optional<bool> tells_runs{};  // its roll shows which runs its chair knew of. A stored one may not.

  bool is_link() const { return ticket != PeerId{}; }
  bool in_range() const {
    return mode != DoorMode::open && mode <= DoorMode::locked && continues.size() <= kMostContinued;
  }
  static void fields(auto& code, auto& m) {
    code(m.mode, m.ticket, m.continues, m.continues_old, m.pages, m.tells_runs);
  }
};

// What a closing's chair knew of one key.
struct RollRow {
  static constexpr uint8_t kFree = 1;    // it need not clear the closings that this one continues
  static constexpr uint8_t kHeard = 2;   // the chair had all the badges that it had given
  static constexpr uint8_t kListed = 4;  // it was listed, so a badge for it may have been on its way
  // It was heard out at a closing that this one continues.
  static constexpr uint8_t kHeardEarlier = 8;
  static constexpr uint8_t kShutOut = 16;  // by a closing that this one continues
  // The chair lacked a page that decides whether it clears those.
  static constexpr uint8_t kUnjudged = 32;

  Fingerprint name{};  // veiled
  Stay in = 0;         // its latest stay that was in
  Stay over = 0;       // and its latest that was over
  uint8_t flags = 0;

  static void fields(auto& code, auto& m) { code(m.name, m.in, m.over, m.flags); }
};

// A late badge without which a key would not have been in. It is written down with the key's row, so that the
// badge can be made void after its closing's roll has been let go.
struct Proviso {
  EntryId closing = 0;
  PeerId issuer;
  // These two are zero if an amendment has made it lasting.
  RunTag run{};
  uint64_t at_ms = 0;

  static void fields(auto& code, auto& m) { code(Fixed{m.closing}, m.issuer, m.run, m.at_ms); }
};

// A page of a closing's roll. It speaks for all names from `first` to `last`, listed or not.
struct Roll : Lasting<27, Section::orders> {
  struct Footnote {
    uint8_t row = 0;
    Proviso proviso;

    static void fields(auto& code, auto& m) { code(m.row, m.proviso); }
  };

  EntryId closing = 0;
  Fingerprint first{};
  Fingerprint last{};
  std::vector<RollRow> rows;
  // A stored page that lacks this field marks nobody as shut out, so all whom it leaves off count as that.
  std::optional<std::vector<Footnote>> footnotes{};

  bool in_range() const { return first <= last; }
  static void fields(auto& code, auto& m) { code(Fixed{m.closing}, m.first, m.last, m.rows, m.footnotes); }
};

// What a chair has learnt since a closing.
struct Amendment : Lasting<28, Section::orders> {
  struct Late {
    RollRow row;
    PeerId by;  // whose late badge it holds, unless its stay is over

    static void fields(auto& code, auto& m) { code(m.row, m.by); }
  };

  EntryId closing = 0;
  std::vector<Late> late;
  std::vector<uint64_t> heard;  // the starts of the veiled names of those who can bring in nobody more

  // One that says nothing else says that the pages which its chair lacks are lost.
  bool gives_pages_up() const { return late.empty() && heard.empty(); }
  bool in_range() const { return true; }
  static void fields(auto& code, auto& m) { code(Fixed{m.closing}, m.late, m.heard); }
};

// The true date of its author's order, by its stopwatch and the members' date. The latest counts.
struct Redating : Lasting<29, Section::orders> {
  EntryId order = 0;
  Date date = 0;

  bool in_range() const { return date <= kLatestDate; }
  static void fields(auto& code, auto& m) { code(Fixed{m.order}, m.date); }
};

// Signed by any member.

// Shows that its author has the new link.
struct Ticket {
  PeerId key;
  Signature proof{};  // by that key, over the author's
};

// A node's word that it has shaken hands with these, and served them.
struct Badges {
  static constexpr uint8_t kKind = 30;
  static constexpr Section kSection = Section::badges;
  static constexpr size_t kMostGiven = 30;
  static constexpr size_t kMostUnder = 8;
  static constexpr uint64_t kPlaces = 256;

  struct Given {
    Fingerprint name{};  // veiled
    Stay stay = 0;
    uint64_t at_ms = 0;  // by the issuer's stopwatch

    static void fields(auto& code, auto& m) { code(m.name, m.stay, m.at_ms); }
  };

  uint64_t place = 1;  // an author fills its places, and then the oldest again
  RunTag run{};
  Date started = 0;            // when that run's stopwatch did
  std::vector<EntryId> under;  // the orders on the door and the link that were in force
  std::vector<Given> given;
  bool has_one_clock = false;  // no other member had shown that a chair's agrees with `started`
  std::optional<Stay> stay{};  // the issuer's latest, unless that is `started`

  Stay issuers_stay() const { return stay.value_or(started); }
  uint64_t slot() const { return place; }
  bool in_range() const;
  static void fields(auto& code, auto& m) {
    code(m.place, m.run, m.started, m.under, m.given, m.has_one_clock, m.stay);
  }
};

// The same for good, and with no dates: those who had never been in before.
struct Register : Lasting<31, Section::badges> {
  static constexpr size_t kMostListed = 60;
  std::vector<Fingerprint> listed;  // veiled

  bool in_range() const { return listed.size() <= kMostListed; }
  static void fields(auto& code, auto& m) { code(m.listed); }
};

// Its author's badges of that run, from that moment on, are younger than that closing.
struct Withdrawal {
  static constexpr uint8_t kKind = 32;
  static constexpr Section kSection = Section::badges;

  EntryId closing = 0;
  RunTag run{};
  uint64_t from_ms = 0;
  bool is_sure = true;  // or else only if its clock was as slow in that run as it is now

  uint64_t slot() const { return (closing ^ static_cast<uint32_t>(run)) / 2 + 1; }
  bool in_range() const { return true; }
  static void fields(auto& code, auto& m) { code(Fixed{m.closing}, m.run, m.from_ms, m.is_sure); }
};

// Ends all its author's stays up to the entry's stamp.
struct Goodbye {
  static constexpr uint8_t kKind = 33;
  static constexpr Section kSection = Section::badges;

  Date date = 0;
  std::vector<EntryId> knew;  // the closings of the door under which it was in
  bool was_stopped = false;   // its program or its tab was, and nobody pressed Leave

  uint64_t slot() const { return 1; }
  bool in_range() const { return date <= kLatestDate && knew.size() <= Badges::kMostUnder; }
  static void fields(auto& code, auto& m) { code(m.date, m.knew, m.was_stopped); }
};

// The goodbye of a user whose node stays for its callers, or as a relay. Only that node goes by it, in later
// runs too.
struct Absence {
  static constexpr uint8_t kKind = 47;
  static constexpr Section kSection = Section::signals;

  bool is_over = false;
  std::vector<EntryId> knew{};  // as in a Goodbye

  static uint64_t slot() { return 1; }
  bool in_range() const { return knew.size() <= Badges::kMostUnder; }
  static void fields(auto& code, auto& m) { code(m.is_over, m.knew); }
};

// Only in old logs.

struct OldDismissal {
  PeerId who;
  RollPage roll;  // all of its pages have one stamp
};
struct OldLink {
  PeerId ticket;
  RollPage roll{};  // those who need none
};
// These two name members who had been in, unveiled.
struct Acquaintance {
  std::vector<Fingerprint> listed;
};
struct Sighting {
  Date time = 0;
  std::vector<Fingerprint> listed;
};
// A member's word that a dismissal had undone a removal, while that order on the same member was left.
struct LostRemoval {
  PeerId who;
  EntryId instead = 0;
};
// These two are read only to be passed over.
struct Tally {
  std::array<uint64_t, 17> sums{};
};
struct Dating {
  EntryId order = 0;
  Date given = 0;
  Stamp after = 0;
  uint8_t state = 0;
};

}  // namespace tidemesh::meeting
