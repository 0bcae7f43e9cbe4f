#pragma once

#include "wire/keys.h"

namespace tidemesh::meeting {

// The first half of a member's key, or a hash of an entry.
using Fingerprint = std::array<uint8_t, 16>;
Fingerprint fingerprint_of(const PeerId& id);
inline uint64_t start_of(const Fingerprint& name) { return Reader{name}.u64(); }

// What stands for that name on the rolls of one meeting. Among up to 512 pages it falls on the same. It is
// the same on every roll, so that one roll can take over the names of another without knowing them.
Fingerprint veil_of(const Key& meeting, const Fingerprint& name);

inline Fingerprint veil_of(const Key& meeting, const PeerId& id) {
  return veil_of(meeting, fingerprint_of(id));
}

// Part of a list of members that is too long for a datagram. A page speaks for every key that falls on it,
// listed or not, so it can be obeyed before the others have come.
struct RollPage {
  static constexpr size_t kMostListed = 60;
  // They hold all the orders that a chair can give, and all witnesses, at under half of their room.
  static constexpr uint64_t kMostPages = 8192;
  static uint64_t page_of(const Fingerprint& member, uint64_t pages);

  uint64_t pages = 1;  // a power of two
  uint64_t page = 0;
  std::vector<Fingerprint> listed;
  // A page is shown to those whom it shuts out, so it is veiled as it is signed. Those of 0.1.0 are not.
  bool veiled = false;

  bool in_range() const;
  void veil(const Key& meeting);

  void write(Writer& out) const;
  static RollPage read(Reader& in);
};

// As few pages as will hold them. Should one page overflow even so, the first are kept.
std::vector<RollPage> make_roll(const std::vector<Fingerprint>& members, bool veiled = false);

}  // namespace tidemesh::meeting
