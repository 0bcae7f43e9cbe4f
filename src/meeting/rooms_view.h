#pragma once

#include <string>
#include <vector>

#include "audience/placement.h"
#include "meeting/kinds.h"

namespace tidemesh::meeting {

// What one person is told of the audiences. docs/api.md says what each field means.
struct RoomsView {
  struct Room {
    std::string name;
    size_t heads = 0;

    bool operator==(const Room&) const = default;
  };
  struct Companion {
    PeerId id;
    std::string name;

    bool operator==(const Companion&) const = default;
  };

  AudienceId audience = AudienceId::main_room;  // to which they send
  EntryId id = 0;
  std::vector<Room> rooms{};  // the main room first; none while they are closed
  bool is_free = false;
  RoomNumber own = kMainRoom;
  RoomNumber assigned = kMainRoom;
  uint64_t assignment = 0;
  std::vector<Companion> people{};  // in their working group
  std::map<PeerId, std::string> interpreters{};
  std::string language{};

  bool operator==(const RoomsView&) const = default;
};

}  // namespace tidemesh::meeting
