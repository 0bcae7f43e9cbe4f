#pragma once

#include <bitset>

#include "meeting/admission.h"
#include "meeting/keeping/quorum.h"
#include "meeting/rooms_view.h"
#include "meeting/roster.h"
#include "meeting/stops.h"
#include "meeting/votes/vote.h"

namespace tidemesh::meeting {

struct Person {
  PeerId id;
  std::string name;  // the one that a chair has vouched for, if any
  bool chair = false;
  bool guest = false;
  Date vouched_until = 0;  // zero if the name is only claimed
  bool muted = false;
  bool camera = false;
  Place place = Place::line;
  std::bitset<Signal::kKinds> signals;
  Doubt doubt = Doubt::none;          // why it waits
  std::optional<PeerId> let_in_by{};  // only for a chair, if it is in by a late badge
  RoomNumber room = kMainRoom;
  Duration extension{};  // of a far partner

  bool has(Signal::Kind kind) const { return signals[static_cast<size_t>(kind)]; }
  bool operator==(const Person&) const = default;
};

// The part of a view that is the same for all who are in.
struct Crowd {
  std::vector<Person> people;  // in a view, its user first
  std::vector<Person> relays;  // nodes at which nobody has joined
  std::vector<Person> waiting;
  std::vector<Person> removed;
  std::vector<Person> no_room;  // guests for whom no node has upload to spare
  std::vector<PeerId> hands;
  std::vector<PeerId> line;
  std::vector<PeerId> recording;
  std::optional<PeerId> spotlight;
  size_t head_count = 0;  // it can be ahead of `people`

  bool operator==(const Crowd&) const = default;
};

// The meeting as its user sees it. docs/api.md says what each field means.
struct View : Crowd {
  std::vector<PeerId> streaming;  // those of `recording` who are among these send it out live
  std::string title;
  Standing standing = Standing::catching_up;
  Doubt doubt = Doubt::none;  // why the user waits
  bool organiser = false;
  DoorMode door = DoorMode::open;
  bool all_muted = false;
  std::optional<size_t> places;
  std::optional<PeerId> captioner;
  std::vector<std::string> unsure_orders;       // only for a chair
  std::vector<std::string> lost_removals;       // the same
  std::vector<std::string> witnessed_removals;  // the same
  std::vector<std::string> void_orders;         // those that a dismissal has undone
  std::vector<PeerId> may_lack_orders_of;       // they claimed more, and none came
  bool date_is_unconfirmed = false;  // it matters to a certificate, and no chair or member bears it out
  std::optional<EntryId> unmuting;   // the orders in force that have ended a ban on the user
  std::optional<EntryId> unbarring;
  std::vector<Stop> stops;
  std::vector<EntryId> closings;  // only for a guest: for its goodbye
  std::optional<PeerId> ticket;   // only for a guest: of the link in force
  bool people_partial = false;
  bool chat_complete = false;
  bool attendance_complete = false;
  std::optional<std::vector<PeerId>> attendance_lacks;
  // Those whose word, or whose numbering, shows that there is more than this node could get.
  std::vector<PeerId> chat_missed;
  std::vector<PeerId> attendance_missed;
  std::vector<PeerId> attendance_disputed;
  Quorum quorum{Quorum::State::here};
  std::vector<CarriedOn> carried_on;
  std::vector<PeerId> hidden;  // whose messages are not to be shown
  bool chat_trimmed = false;   // only for a guest, who is given the latest
  bool chat_of_own_calls = false;
  bool joined = true;
  // How many other members have the worst kept of the user's, if those are fewer than three.
  std::optional<size_t> order_copies;
  std::optional<size_t> caption_copies;
  bool captions_pending = false;    // the user's last one waits for a majority to come
  std::optional<PeerId> spotlit{};  // even while they are away
  std::vector<Vote> votes;
  bool votes_complete = false;
  std::optional<RoomsView> rooms;  // only while rooms are open, or somebody interprets

  bool operator==(const View&) const = default;
};

// `placed` are the cameras that have a place, in order.
Person person_of(const Log& log, const Member& member, bool is_guest, std::span<const PeerId> placed,
                 Date today);
// As far as those people show it: all but the relays, those at the door and the count.
Crowd crowd_of(const Log& log, const Roster& roster, const Present& present, Date today);
std::vector<Person> those_who_wait(const Log& log, const Present& outside, Date today);

}  // namespace tidemesh::meeting
