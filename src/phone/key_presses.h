#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace tidemesh::phone {

// An exchange may report one press of a key in several ways at once. This counts it once.
class KeyPresses {
 public:
  enum class Way : uint8_t { event, info, tone };

  // Call it once for each press that a way reports. False if another way has reported that press.
  bool is_new(Instant now, Way way, char key);
  // The key that this way reported last is still down.
  void hold(Instant now, Way way);

 private:
  struct Press {
    uint64_t number;
    char key;
    Instant down_at;  // the latest sign of that
  };

  uint64_t& latest(Way way) { return latest_[static_cast<size_t>(way)]; }

  std::deque<Press> recent_;
  std::array<uint64_t, 3> latest_{};  // the number of the last press that each way has reported
  uint64_t presses_ = 0;
  uint64_t doubled_ = 0;
};

// The key in the body of a SIP INFO, of the type application/dtmf-relay or application/dtmf.
std::optional<char> key_in_info(std::string_view body);
// RFC 4733 numbers the keys.
std::optional<char> key_of_event(unsigned code);

}  // namespace tidemesh::phone
