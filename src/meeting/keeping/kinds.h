#pragma once

#include "keepers/messages.h"
#include "meeting/fields.h"
#include "meeting/kinds.h"

// What the keepers add to the history, and to a node's own log. docs/keepers.md gives the rules.
namespace tidemesh::meeting {

// The era of a meeting's first block: of a new one, and of one that an earlier release has recorded. Any
// later era is one in which the organiser has carried on.
inline constexpr uint64_t kEraOfFounding = 1;
inline constexpr uint64_t kEraOfUpgrade = 2;

// A keeper's word that a majority has accepted that block. A root is signed by the organiser's key.
struct Decided {
  static constexpr uint8_t kKind = 64;
  static constexpr Section kSection = Section::visits;

  keepers::Block block;

  static uint64_t slot() { return 0; }
  bool in_range() const {
    return block.in_range() && block.date <= kLatestDate &&
           std::ranges::all_of(block.keepers, is_label, &keepers::Keeper::name);
  }
  static void fields(auto& code, auto& m) { code(m.block); }
};

// On a node's own disk only. The last one holds.
struct Pledged {
  keepers::Pledge pledge;
  uint64_t home = 0;  // as in Config

  static void fields(auto& code, auto& m) { code(m.pledge, Fixed{m.home}); }
};

}  // namespace tidemesh::meeting
