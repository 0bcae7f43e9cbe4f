#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"

namespace tidemesh {

// Where others see this node, going by the last few who have said. If each sees it somewhere else, it is
// behind a symmetric NAT. Anybody can lie, so it takes two to change the address.
class OwnAddress {
 public:
  struct Report {
    RunTag observer;
    Address from;
    Address seen;
  };

  explicit OwnAddress(std::vector<Address> local) : local_(std::move(local)) {}

  void set_local(std::vector<Address> local);
  // True if this shows that the node has moved. `observers` is how many could be asked: if there is only
  // one, its word has to do.
  bool observe(Instant now, const Report& report, size_t observers);
  // The latest report, if it is of a move that nobody else has borne out.
  const std::optional<Report>& claim() const { return claim_; }

  const std::optional<Address>& seen_at() const { return seen_at_; }
  const std::vector<Address>& local() const { return local_; }
  // seen_at() and then the local ones; none until it has been seen.
  std::vector<Address> all() const;
  bool is_symmetric() const { return symmetric_; }
  bool is_untranslated() const { return seen_at_ && is_local(*seen_at_); }
  bool is_sure(size_t observers) const;
  // Whether a datagram from there has come the way that one from the world at large would.
  bool is_outside(const Address& from) const;

 private:
  struct Observation : Report {
    Instant at;
  };

  bool is_local(const Address& address) const;
  bool is_public_face_of(const Address& outer, const Address& inner) const;
  bool is_side_view(Instant now, const Address& seen) const;

  std::vector<Address> local_;
  std::optional<Address> seen_at_;
  std::deque<Observation> observations_;  // each by another observer, newest last
  std::optional<Report> claim_;
  Instant moved_at_ = kLongAgo;
  bool symmetric_ = false;
};

}  // namespace tidemesh
