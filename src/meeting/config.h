#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/random.h"

namespace tidemesh::meeting {

// What a host knows of its meeting beside the invitation.
struct Config {
  uint64_t date = 1;  // by the wall clock, in milliseconds since 1970
  Bytes saved;        // all that take_unsaved() gave in earlier runs, or any part of it
  std::optional<Seed> organiser_key;
  std::string title;                  // for a chair to give the meeting, if that turns out to have none
  std::vector<Seed> earlier_tickets;  // of the links that this node has had, the latest first
  bool joined = true;                 // or else it only relays, until Meeting::set_joined()
  bool is_relay = false;  // it waits at the door, and stays in through a lock, though nobody has joined at it
  // That part of the history's file, or as much as there is. It is called only while the meeting is made.
  // A host that gives none, such as the simulator, is handed the history with the log's records.
  std::function<Bytes(uint64_t offset, size_t length)> read_history{};
  bool is_history_short = false;  // that file lacks some of what was written to it
  // It stays the same for the folder that holds those files, and differs for any copy. Zero if it is unknown.
  uint64_t home = 0;
};

}  // namespace tidemesh::meeting
