#pragma once

#include <functional>
#include <map>
#include <set>

#include "meeting/credit.h"
#include "meeting/entry.h"

namespace tidemesh::meeting {

// Which entries of a bounded section stay. The latest do, whoever wrote them. But keys and stamps cost
// nothing, so a flood can always be the latest. As many again are therefore spared, of the older entries
// whose authors have any credit, and that room is shared between those authors by their credit.
class Retention {
 public:
  // Zero for an entry that is not spared.
  using Spares = std::function<Credit(const Entry&)>;

  explicit Retention(size_t capacity) : capacity_(capacity) {}

  bool is_full() const { return latest_.size() >= capacity_; }
  bool would_keep(const Entry& entry, const Spares& spares) const;
  // Returns the entry that has to go in its place, or null. That one is no longer counted.
  const Entry* add(const Entry& entry, const Spares& spares);
  void remove(const Entry& entry);
  // Takes note of each author's credit as it is now, and returns the entries that are no longer spared.
  std::vector<const Entry*> review(const Spares& spares);

 private:
  using Age = std::pair<Stamp, EntryId>;
  using ByAge = std::map<Age, const Entry*>;
  struct Spared {
    Credit credit = 0;
    ByAge entries;
  };
  // The one that has most for its credit gives way first, and of equals the one with the oldest.
  struct Share {
    size_t count;
    Credit credit;
    Age oldest;
    const Entry* first_to_go;
    bool operator<(const Share& other) const {
      return std::pair{other.count * credit, oldest} < std::pair{count * other.credit, other.oldest};
    }
  };

  static Share share_of(const Spared& own);
  void spare(const Entry& entry, Credit credit);

  size_t capacity_;
  ByAge latest_;
  std::map<PeerId, Spared> spared_;  // by author; none is empty
  std::set<Share> shares_;
  size_t spared_count_ = 0;
};

}  // namespace tidemesh::meeting
