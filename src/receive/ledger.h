#pragma once

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <span>
#include <vector>

#include "base/peer.h"
#include "base/time.h"

namespace tidemesh {

// What a frame's symbols have in common. A relay is not used twice for one frame if that can be helped.
struct FrameSoFar {
  size_t symbols_sent = 0;
  boost::container::static_vector<Peer, 24> relays_used;
};

// What a distributor has sent of one frame, and when each symbol should arrive. A subscriber cannot tell a
// lost symbol from one that drew a slow relay. Its distributor can, since it made the draw.
class Ledger {
 public:
  // As far as requests for repair have shown. No request is good news.
  enum class Fate : uint8_t { came, missed, unclear };
  struct Entry {
    Peer to;
    Peer first_hop;
    uint8_t generation;
    float loss;  // along its path
    Instant arrives;
    Fate fate = Fate::came;
  };
  void add(const Entry& entry) { entries_.push_back(entry); }
  std::span<Entry> entries() { return entries_; }
  std::span<const Entry> entries() const { return entries_; }

  // Of one generation's symbols to one peer, those that arrive after some moment.
  struct Outlook {
    size_t symbols = 0;
    float loss = 0;  // their mean
    Instant last = kLongAgo;
    size_t paths = 0;  // that they take
  };
  Outlook outlook(Peer to, size_t generation, Instant after = kLongAgo) const {
    Outlook outlook;
    uint64_t first_hops = 0;
    for (const Entry& entry : entries_) {
      if (entry.to != to || entry.generation != generation || entry.arrives <= after) continue;
      outlook.loss += (entry.loss - outlook.loss) / static_cast<float>(++outlook.symbols);
      outlook.last = std::max(outlook.last, entry.arrives);
      first_hops |= uint64_t{1} << index(entry.first_hop) % 64;
    }
    outlook.paths = static_cast<size_t>(std::popcount(first_hops));
    return outlook;
  }

 private:
  std::vector<Entry> entries_;
};

}  // namespace tidemesh
