#pragma once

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
};

}  // namespace tidemesh::meeting
