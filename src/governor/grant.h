#pragma once

#include <cstddef>
#include <cstdint>

namespace tidemesh {

// Why a node wants to do more than pass frames on. Each has two counters in the node's status.
enum class Cause : uint8_t {
  failover,      // to leave an upstream that is dead, or has lost the stream
  escape,        // to leave one that answers, but is slow or keeps the stream back
  move,          // to take a cheaper path
  handover,      // to ask a stream's viewers to go to another gateway
  reroute,       // to move as another's handover, proxy or site calls for
  dial,          // to open a link that a route or the membership needs
  spare_dial,    // to open one for relaying, or in case of a failure
  announcement,  // to tell the whole meeting of a new strength
  inquiry,       // to ask other members about a stream or an upstream
  probe,         // to measure a line with padding
};
inline constexpr size_t kCauses = static_cast<size_t>(Cause::probe) + 1;

// Leave to do one such thing. Only the Governor makes one, and whatever does the work takes it by value.
class [[nodiscard]] Grant {
 public:
  Grant(Grant&&) = default;
  Grant& operator=(Grant&&) = default;

  Cause cause() const { return cause_; }

 private:
  friend class Governor;
  explicit Grant(Cause cause) : cause_(cause) {}

  Cause cause_;
};

}  // namespace tidemesh
