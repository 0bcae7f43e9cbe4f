#pragma once

#include "meeting/meeting.h"
#include "overview/digest.h"

namespace tidemesh::overview {

// The whole meeting as a chair is shown it. docs/api.md says what each field means.
struct Picture {
  struct Area {
    std::string place;   // empty if no member has said
    std::string member;  // the name of a member there; empty too for all the rest together
    Totals totals;
  };
  struct Person {
    PeerId id;
    std::string name;
    Trouble cause = Trouble::network;
    uint8_t speech_lost = 0;
    uint8_t video_lost = 0;
    uint32_t viewers = 0;  // of a speaker: how many get them badly
  };

  Totals totals;
  size_t unreported = 0;    // people who are in the meeting, and in no digest
  std::vector<Area> areas;  // the largest first
  size_t unheard_nodes = 0;
  bool counts_too_many = false;  // for some seconds after a member has died, its branch can be there twice
  size_t cameras = 0;
  std::array<uint32_t, kTroubles> causes{};
  std::vector<Person> troubled;  // speakers, and then the worst
};

// Gives a digest its names, and decides which troubles are a speaker's.
Picture portray(Instant now, Digest whole, const Mesh& mesh, const meeting::Meeting& meeting);

// Whether so many get that source badly that the fault must be at its end.
bool is_to_blame(const Suspect& suspect, uint32_t receiving);

}  // namespace tidemesh::overview
