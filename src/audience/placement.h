#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/audience.h"
#include "base/ids.h"
#include "base/time.h"

namespace tidemesh::audience {

// The start of a key, by which a chair's list names somebody.
using Name = uint64_t;
Name name_of(const PeerId& id);
AudienceId channel_of(const std::string& language);

// What the chairs have ordered.
struct Plan {
  struct Assignment {
    uint64_t number = 0;  // of the list that made it. A later list has a higher one.
    RoomNumber room = kMainRoom;
  };

  uint64_t id = 0;                   // of the order that opened the rooms
  std::vector<std::string> rooms{};  // their names, which may be empty. None while they are closed.
  bool is_free = false;              // anybody may enter any
  std::map<Name, Assignment> assigned{};
  std::map<PeerId, std::string> interpreters{};  // and their languages
};

// What one person has chosen.
struct Wish {
  uint64_t plan = 0;
  uint64_t after = 0;  // the number of the assignment that they knew of
  RoomNumber room = kMainRoom;
  bool is_chair = false;
  std::string language{};
};

// The one rule for who is heard by whom, and who may be given a key. Whatever sends, plays, mixes or shows
// asks here. Each node has its own, by its own log. See journal/audiences.md.
class Placement {
 public:
  // Both return whether anybody's audience has changed.
  bool set_plan(Instant now, Plan plan, const std::map<PeerId, Wish>& wishes);
  bool set_wish(Instant now, const PeerId& id, const Wish& wish);

  const Plan& plan() const { return plan_; }
  // Everybody hears everybody.
  bool is_plain() const { return plan_.rooms.empty() && plan_.interpreters.empty(); }
  Plan::Assignment assignment_of(const PeerId& id) const;
  bool may_enter(const PeerId& id, RoomNumber room, bool is_chair) const;
  // It may be kAllRooms.
  RoomNumber room_of(const PeerId& id) const;
  // The language that they listen to, or nothing.
  const std::string& language_of(const PeerId& id) const;

  // The room that they listen and write in.
  AudienceId company_of(const PeerId& id) const;
  // Those to whom they send.
  AudienceId audience_of(const PeerId& speaker) const;
  bool hears(const PeerId& listener, AudienceId audience) const;
  bool hears(const PeerId& listener, const PeerId& speaker) const {
    return is_plain() || hears(listener, audience_of(speaker));
  }

  // A closed audience's key is for those who were in it when that was drawn, and still are.
  bool may_have_key(const PeerId& listener, AudienceId audience, Instant drawn_at) const;
  // It changes whenever somebody enters or leaves a closed audience, whose senders then draw new keys.
  uint64_t edition_of(AudienceId audience) const;

 private:
  struct Seat {
    AudienceId audience = AudienceId::main_room;
    Instant since = kLongAgo;
    std::string language{};
  };

  Seat seat_for(Instant now, Name name, const Wish& wish) const;
  const Seat& seat_of(const PeerId& id) const;
  bool put(Name name, Seat seat);

  Plan plan_;
  std::map<Name, Seat> seats_;  // but for those in the main room who listen to the floor
  std::map<AudienceId, uint64_t> editions_;
};

// For those who mix the speech of one room.
constexpr bool is_heard_in(AudienceId room, AudienceId audience) {
  return audience == room || audience == AudienceId::all_rooms;
}

}  // namespace tidemesh::audience
