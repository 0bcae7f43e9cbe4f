#pragma once

#include <deque>

#include "guest/messages.h"
#include "keys/own_keys.h"

namespace tidemesh::guest {

// A guest hears no orders, so its host tells it when to draw a media key, and holds it to that.
class KeyDuties {
 public:
  std::optional<DrawKey> poll(Instant now, const meeting::BarrierNames& in_force, bool may_send,
                              size_t lapsed = 0, Listeners listeners = {}, Duration extension = {});
  // False if it has not been asked for another. Each costs every viewer a signature.
  bool note_drawn(KeyNumber number);
  // Whether a frame under that key may still be passed on.
  bool allows(Instant now, KeyNumber number);

 private:
  void advance(Instant now);

  KeySchedule schedule_;
  KeyNumber asked_ = 0;
  size_t owed_ = 0;
  KeyNumber least_ = 0;
  std::deque<std::pair<Instant, KeyNumber>> due_;  // when each becomes the least
};

}  // namespace tidemesh::guest
