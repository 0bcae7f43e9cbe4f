#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "base/time.h"

namespace tidemesh::webrtc {

// Round robin among the connections that have something to send. It remembers when each will next have, so
// that a packet does not cost a visit to hundreds that are idle.
//
// `due_at(id)` is when that connection next wants to send, and `has_room(id)` whether its path can take it.
class Turns {
 public:
  using Id = uint32_t;

  // Call it for a new connection, and whenever one may have become due sooner.
  void touch(Id id) { not_before_[id] = kLongAgo; }
  void erase(Id id) { not_before_.erase(id); }

  // Offers the turn to each that is due, until `send(id)` says that it has sent. False if none has.
  bool take(Instant now, const auto& due_at, const auto& has_room, const auto& send) {
    return is_any_due(now, due_at, [&](Id id) {
      if (!has_room(id) || !send(id)) return false;
      served_last_ = id;
      return true;
    });
  }

  // Asks each that is due, in turn, until one `qualifies`.
  bool is_any_due(Instant now, const auto& due_at, const auto& qualifies) const {
    auto at = not_before_.upper_bound(served_last_);
    for (size_t tried = 0; tried < not_before_.size(); ++tried, ++at) {
      if (at == not_before_.end()) at = not_before_.begin();
      auto& [id, due] = *at;
      if (due <= now) due = due_at(id);
      if (due <= now && qualifies(id)) return true;
    }
    return false;
  }

  Instant next(const auto& due_at, const auto& has_room) const {
    Instant soonest = kNever;
    for (auto& [id, due] : not_before_) {
      if (due < soonest) due = due_at(id);
      if (due < soonest && has_room(id)) soonest = due;
    }
    return soonest;
  }

 private:
  mutable boost::container::flat_map<Id, Instant> not_before_;
  Id served_last_ = 0;
};

}  // namespace tidemesh::webrtc
