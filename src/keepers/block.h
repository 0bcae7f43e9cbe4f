#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"

// A few named nodes, the keepers, decide by majority what is saved. Each decision is a block of a chain, and
// each place in the chain is a write-once register: one instance of Paxos. docs/keepers.md has the rules.
//
// `fields` lists a type's layout, for meeting/fields.h.
namespace tidemesh::keepers {

// Of an entry of the meeting. This module never sees the entries themselves.
using Id = uint64_t;
// Names a block, and with it all that come before it. Zero names none.
using Digest = uint64_t;
// Some of the keepers, by their places in the list.
using Mask = uint8_t;

inline constexpr size_t kMostKeepers = 5;

struct Keeper {
  static constexpr size_t kMostNameBytes = 64;

  PeerId id;
  // A node draws this afresh when it may have forgotten a promise. It is then not that keeper.
  uint64_t disk = 0;
  uint8_t votes = 1;
  std::string name{};

  bool operator==(const Keeper&) const = default;
  static void fields(auto& code, auto& m) { code(m.id, m.disk, m.votes, m.name); }
};
using Keepers = std::vector<Keeper>;

Mask mask_of(std::span<const Keeper> keepers, const auto& is_among) {
  Mask mask = 0;
  for (size_t place = 0; place < keepers.size(); ++place) {
    if (is_among(keepers[place])) mask |= static_cast<Mask>(1U << place);
  }
  return mask;
}
// Whether those have over half of the votes.
bool is_majority(std::span<const Keeper> keepers, Mask those);
Keepers select(std::span<const Keeper> keepers, Mask those);

struct Block {
  // With the rest, these fit one letter. A block that names keepers lists nothing.
  static constexpr size_t kMostIds = 96;
  static constexpr size_t kMostOrders = 8;
  static constexpr size_t kMostStops = 4;
  static constexpr uint64_t kMostNumber = uint64_t{1} << 48;

  uint64_t number = 1;
  Digest previous = 0;
  // Unless it is zero, this is a root: the organiser has written it alone, and it outranks all of earlier
  // eras. The first block is a root, and so is one by which the organiser carries on without a majority.
  uint64_t era = 0;
  uint64_t date = 0;         // when it was first proposed, in milliseconds since 1970
  Keepers keepers{};         // who decide the blocks after it, if they change
  Mask present = 0;          // of those who decide the next block
  std::vector<Id> ids{};     // of the history: these are saved
  std::vector<Id> orders{};  // the same for the orders on which votes and captions rest
  std::vector<Id> stops{};   // questions on which no later block's ballots count
  Mask holders = 0;          // of those who decide this block: each had all of `ids` on its disk

  bool is_root() const { return era != 0; }
  bool in_range() const;
  // It is no secret and resists no attack: only keepers' blocks are ever named by it.
  Digest digest() const;

  bool operator==(const Block&) const = default;
  static void fields(auto& code, auto& m) {
    code(m.number, m.previous, m.era, m.date, m.keepers, m.present, m.ids, m.orders, m.stops, m.holders);
    code.require(m.in_range());
  }
};

}  // namespace tidemesh::keepers
