#pragma once

#include <deque>

#include "base/ids.h"
#include "https/dial.h"

namespace tidemesh::https {

// Tries a link's web doors, and learns which member keeps each. A browser opens the first that a link names,
// and gives the whole link to the page that it finds there.
class DoorCheck {
 public:
  enum class Trust : uint8_t { admitted, unknown, kept_out, removed };

  DoorCheck(asio::io_context& io, const Invitation& link, std::optional<Proxy> proxy,
            std::function<Trust(const PeerId&)> trust_in);

  // False while they are being tried, which takes 3 s at most. They are tried only when this is called, and
  // the answer holds for a second.
  bool poll(Instant now);
  void begin_afresh() { began_at_ = ended_at_ = kLongAgo; }
  // For a link, the best first. Those of removed members are left out.
  std::vector<DoorName> doors() const;
  std::vector<DoorName> removed() const;
  bool has_more_to_learn() const;

 private:
  struct Door {
    DoorName name;
    std::optional<Dial> dial;  // until it is over
    bool has_answered = false;
    std::optional<PeerId> keeper;  // the last that it has shown
  };

  Trust trust_in(const Door& door) const { return door.keeper ? trust_in_(*door.keeper) : Trust::unknown; }
  void follow(Door& door, bool is_overdue);

  asio::io_context& io_;
  Seed secret_;
  std::optional<Proxy> proxy_;
  std::function<Trust(const PeerId&)> trust_in_;
  std::deque<Door> doors_;
  Instant began_at_ = kLongAgo;
  Instant ended_at_ = kLongAgo;
};

}  // namespace tidemesh::https
