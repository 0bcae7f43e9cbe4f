#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidemesh::phone {

// Tells a telephone that is only silent from one whose goodbye was lost. A call lasts only while something
// shows that it does.
class Lifeline {
 public:
  enum class Step : uint8_t {
    none,
    offer,  // a re-INVITE, which only the telephone itself can answer
    ask,    // an OPTIONS within the call, since the library keeps to itself why an offer has failed
    end
  };
  static constexpr Duration kGap = 10s;

  explicit Lifeline(Instant now) : heard_at_(now) {}

  // Its sound, a request of its own, or an answer to an offer.
  void hear(Instant at);
  // Of the answer to the question.
  void take_status(Instant now, uint16_t status);
  // Call it every kGap. It counts the calls, so that nobody is blamed when this program is held up.
  Step step();
  Instant heard_at() const { return heard_at_; }

 private:
  Instant heard_at_;
  int silent_steps_ = 0;
  bool is_unknown_ = false;
};

}  // namespace tidemesh::phone
