#pragma once

#include <deque>

#include "https/dial.h"

namespace tidemesh::https {

// Tries a link's web doors, since a browser opens only the first that it names.
class DoorCheck {
 public:
  DoorCheck(asio::io_context& io, std::vector<DoorName> doors, std::optional<Proxy> proxy)
      : io_(io), doors_(std::move(doors)), proxy_(std::move(proxy)) {}

  // The first door that answers, or if none does, the first of all. Nothing while they are being tried, which
  // takes 3 s at most. They are tried only when this is called, and the answer holds for a second.
  std::optional<DoorName> poll(Instant now);

 private:
  struct Try {
    std::optional<Dial> dial;  // until it is over
    bool has_answered = false;
  };

  asio::io_context& io_;
  std::vector<DoorName> doors_;
  std::optional<Proxy> proxy_;
  std::deque<Try> tries_;
  Instant began_at_ = kLongAgo;
  Instant ended_at_ = kLongAgo;
  DoorName best_;
};

}  // namespace tidemesh::https
