#pragma once

#include "base/address.h"
#include "mesh/allowance.h"
#include "mesh/peer.h"

namespace tidemesh {

// What others can ask of a node. Each has a budget of its own, so a flood of one cannot starve another.
enum class Errand : uint8_t {
  // From an address.
  knock,
  hello,
  // From a member.
  path,  // checks of a link's address
  passed_knock,
  introductions,
  announcement,
  rumours,
  lookup,  // of announcements, and of differences between two directories
  letter,
  load,  // on a line that is being probed, and echoes of its timings
  routing,
  repair,
};

// Bounds how much of this node's uplink and processor anybody else can call on. Ask before an errand, drop it
// if the answer is no, and charge afterwards what it really made the node send.
class Budgets {
 public:
  // `seed` is secret, so that nobody can pick an address that shares another's budget.
  explicit Budgets(uint64_t seed) : seed_(seed) {}

  void set_upload(Rate upload);
  void forget(Peer peer);

  bool allows(Instant now, Peer from, Errand errand) const;
  void charge(Instant now, Peer from, Errand errand, size_t bytes_sent);
  // Addresses cost nothing to make up, so they share two budgets: one for anybody, and one kept for hosts
  // that have asked for little. Asks and charges at once.
  bool admit(Instant now, const Address& from, Errand errand, size_t bytes_to_send);

 private:
  static constexpr size_t kFromAddresses = static_cast<size_t>(Errand::path);
  static constexpr size_t kFromMembers = static_cast<size_t>(Errand::repair) + 1 - kFromAddresses;

  struct Budget {
    Allowance uplink;
    Allowance processor;
    bool has(Instant now) const { return uplink.has(now) && processor.has(now); }
  };
  struct Door {
    Budget for_anybody;
    Budget for_the_modest;
    std::array<Budget, 256> hosts;  // by hash
  };

  void spend(Instant now, Budget& budget, Errand errand, size_t bytes, int times = 1) const;

  // Below this, what an honest meeting asks would not fit.
  static constexpr Rate kLeastUpload = Rate::from_kbps(2000);

  uint64_t seed_;
  Rate upload_ = kLeastUpload;
  std::array<Door, kFromAddresses> doors_;
  std::vector<std::array<Budget, kFromMembers>> members_;  // by handle
};

}  // namespace tidemesh
