#pragma once

#include <string>
#include <variant>

#include "meeting/audience_kinds.h"
#include "meeting/caption_kinds.h"
#include "meeting/deadline_kind.h"
#include "meeting/history_kinds.h"
#include "meeting/keeping/kinds.h"
#include "meeting/order_kinds.h"
#include "meeting/votes/kinds.h"

// What a meeting remembers is a set of signed entries. docs/protocol.md gives their bytes.
namespace tidemesh::meeting {

// A frozen kind's number is its place in this list. Those that follow Unknown are Framed.
using Body = std::variant<Founding, Appointment, Title, Certificate, Removal, Door, OldLink, Mute, LowerHand,
                          Spotlight, CameraOrder, Places, Signal, Ticket, Chat, Visit, Departure, OldHosting,
                          OldDismissal, Acquaintance, Sighting, Tally, Dating, LostRemoval,
                          Unknown
                          // Who is in.
                          ,
                          Reappointment, Dismissal, Closing, Roll, Amendment, Redating, Badges, Register,
                          Withdrawal, Goodbye,
                          Absence
                          // Who was there.
                          ,
                          Post, Redated, Attended, LastHeard, GuestVisits, Hosting, Unadmitted,
                          Miscounted
                          // Votes.
                          ,
                          Question, VoteClosed, TallyPage, Ballot,
                          Ballots
                          // What was said.
                          ,
                          Captioner, CaptionDraft,
                          Caption
                          // What is saved.
                          ,
                          Decided
                          // Who hears whom.
                          ,
                          Rooms, Assignments, Interpreter, RoomChoice, LanguageChoice, OwnRegion, PrivateWord,
                          WordReceipt
                          // How late a frame may be.
                          ,
                          Deadline>;

// Null if it has none.
RollPage* roll_of(Body& body);
const RollPage* roll_of(const Body& body);

// What an entry is about. Outside the orders, only the latest on each subject is kept.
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
  // Only on a removal. One member's is as good as another's, so all such copies have one id.
  std::optional<Countersignature> witness{};
  // Only in old logs: the stamp of the appointment under which an order was given, or zero.
  Stamp term = 0;
  // Only on an order.
  std::optional<Basis> basis{};
  // What its frame holds beyond the fields that this version knows.
  Bytes unread{};

  // `meeting` keeps an entry from being carried to another meeting. A roll is veiled.
  static Entry sign(const Identity& author, const Key& meeting, Stamp stamp, Body body,
                    std::optional<Basis> basis = std::nullopt);
  // The same but for its signature, on which its id does not depend.
  static Entry compose(const PeerId& author, const Key& meeting, Stamp stamp, Body body,
                       std::optional<Basis> basis);
  void countersign(const Identity& member, const Key& meeting);
  Entry without_witness() const;
  // By which other entries speak of it: its id, were it not countersigned.
  EntryId name() const { return witness ? ~id : id; }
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
  std::pair<Stamp, EntryId> order() const { return {stamp, name()}; }
  template <typename T>
  const T* as() const {
    return std::get_if<T>(&body);
  }
  template <typename... Kinds>
  bool is() const {
    return holds_any<Kinds...>(body);
  }
};

// The organiser's key decides the meeting's secret, so a link need not carry it.
Founding founding_of(const Seed& organiser_key);
Seed secret_of(const Seed& organiser_key);
// The secret may also bear the mark of a meeting that proves its deadline.
bool is_behind(const Seed& secret, const PeerId& organiser, const Founding& founding);
bool is_behind(const Seed& secret, const Seed& organiser_key);

Ticket make_ticket(const Seed& ticket_key, const PeerId& holder);

}  // namespace tidemesh::meeting
