#pragma once

#include <functional>
#include <map>
#include <set>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// Which entries of a bounded section stay. The latest do, whoever wrote them. But keys and stamps cost
// nothing, so a flood can always be the latest. As many again are therefore spared, of the older entries
// whose authors are known to be real, and that room is shared evenly between those authors.
class Retention {
 public:
  using Spares = std::function<bool(const Entry&)>;

  explicit Retention(size_t capacity) : capacity_(capacity) {}

  bool would_keep(const Entry& entry, const Spares& spares) const;
  // Returns the entry that has to go in its place, or null. That one is no longer counted.
  const Entry* add(const Entry& entry, const Spares& spares);
  void remove(const Entry& entry);
  std::vector<const Entry*> no_longer_spared(const Spares& spares) const;

 private:
  using Age = std::pair<Stamp, EntryId>;
  using ByAge = std::map<Age, const Entry*>;
  // The one that has most gives way first, and of equals the one with the oldest.
  struct Share {
    size_t count;
    Age oldest;
    const Entry* first_to_go;
    bool operator<(const Share& other) const {
      return std::tie(other.count, oldest) < std::tie(count, other.oldest);
    }
  };

  static Share share_of(const ByAge& entries);
  void spare(const Entry& entry);

  size_t capacity_;
  ByAge latest_;
  std::map<PeerId, ByAge> spared_;  // by author; none is empty
  std::set<Share> shares_;
  size_t spared_count_ = 0;
};

}  // namespace tidemesh::meeting
