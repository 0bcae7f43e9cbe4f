#pragma once

#include <vector>

#include "roaming/reading.h"

namespace tidemesh::roaming {

// The latest reading of a line, and what follows from the earlier ones.
struct Line : Reading {
  // At 2% loss each way, so many are lost together once in 16,000 times.
  static constexpr int kSilentPings = 3;

  Line(const Door& to, Instant now);

  // `waited` is how much of the time since the last reading counts as silence.
  void update(Instant now, const Reading& reading, Duration waited);
  void note_ping(Instant now);

  bool answers() const { return stage == Stage::answers; }
  bool is_closed() const { return stage == Stage::closed; }
  bool is_alive() const { return answers() && overdue < kSilentPings; }
  bool has_had_all_pings() const { return std::ssize(pings_) >= kSilentPings; }
  bool is_trusted() const { return trust == Trust::trusted || trust == Trust::doubted; }
  bool has_room() const { return answers() && price; }
  // A guest takes the host where this is least.
  Duration cost() const { return has_room() ? rtt + *price : kNoRoom; }
  Duration cost_as_standby() const { return has_room() ? cost() + standby_price : kNoRoom; }

  uint32_t network;
  bool behind_nat;
  bool only_hands_on = false;
  Instant dialled_at;
  Duration dial_took{};  // until the node answered a check: one round trip, or more
  Instant pinged_at = kLongAgo;
  Instant restarted_at = kLongAgo;
  Instant alive_since = kNever;
  Duration least_rtt = Duration::max();
  Duration silence{};  // since anything was received
  int overdue = 0;     // pings since its last answer, whose own should have come by now
  bool has_answered = false;

 private:
  std::vector<Instant> pings_;  // the first few since its last answer
};

}  // namespace tidemesh::roaming
