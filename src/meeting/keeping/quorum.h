#pragma once

#include "keepers/replica.h"
#include "meeting/log.h"
#include "meeting/verdict.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Where the keepers are, by the last block and the list of members. It decides how long to wait and what to
// tell the user. It proves nothing.
struct Quorum {
  enum class State : uint8_t {
    unfounded,  // this node holds no block
    here,       // a majority is listed, and in touch
    // No majority is here. Nor are those who were present at the last block, and are not here, a majority. So
    // that call is over, and only another could save more.
    adjourned,
    elsewhere,  // they are, and may be going on
  };
  State state = State::unfounded;
  std::vector<Silent> here{};
  std::vector<Silent> absent{};  // those with most votes first
  // The fewest of those who would have to come, whichever they are.
  size_t needed = 0;

  // As in "2 of Ada (3fa9c2d1), Bo (77e0a1b4) and Cy (0c5d9e12) must come". Empty while a majority is here.
  std::string who_must_come() const;
  bool operator==(const Quorum&) const = default;
};

Quorum find_quorum(Instant now, const keepers::Chain& chain, const keepers::Replica& replica,
                   const Mesh& mesh, const Log& log);

// What stays visible of each time that the organiser carried on. The latest is last.
struct CarriedOn {
  Date date = 0;
  std::vector<Silent> without;

  bool operator==(const CarriedOn&) const = default;
};
std::vector<CarriedOn> find_carried_on(const keepers::Chain& chain);

// As in "Ada (3fa9c2d1), Bo (77e0a1b4) and 3 more".
std::string names_of(std::span<const Silent> nodes, std::string_view conjunction = "and");

}  // namespace tidemesh::meeting
