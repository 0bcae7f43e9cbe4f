#pragma once

#include <map>

#include "sim/guest_wire.h"

namespace tidemesh::lab {

// A simulated guest's connection to one node, and what pinging it shows. It follows web/src/guest/line.ts.
class GuestLine {
 public:
  static constexpr Duration kNoRoom = Duration::max();

  GuestLine(const Seed& secret, Duration deadline, const guest::Door& door, uint32_t name, Instant now);

  void handle_packet(Instant now, const guest_wire::Packet& packet);
  std::optional<guest::Notice> poll_notice(Instant now);
  bool poll_transmit(Instant now, Datagram& out);
  Instant next_wake() const;

  void send(const guest::Request& request) { sctp_.send({guest::reliable_channel, guest::encode(request)}); }
  void send_timely(Instant now, const guest::Request& request);
  void send_api(Bytes request) { sctp_.send({guest::api_channel, std::move(request)}); }
  // Each answer brings other doors.
  void greet(bool needs_open_host);
  void ping(Instant now, Rate seats_need);

  bool is_reached() const { return flight_ > 0; }
  bool answers() const { return !closed && rtt_.has_value(); }
  Duration rtt() const { return *rtt_; }
  Duration cost() const;
  // Each errs on the early side, so that no deadline is stretched.
  Instant to_own_clock(Instant now, Instant hosts) const { return hosts - most_ahead_.at(now, 1); }
  Instant hosts_now(Instant now) const { return now + least_ahead_.at(now, -1); }

  const Address door;
  const uint32_t name;
  const Instant dialled_at;
  std::optional<guest::Greeting> greeting;
  guest::Company company;
  Instant heard_at;    // its last answer
  int unanswered = 0;  // pings since then
  meeting::Stamp stamp = 0;
  Rate need;  // of this guest's seat, as the node has said
  bool closed = false;
  bool open_only = false;  // as its first hello is to say

 private:
  // On how far the host's clock is ahead. It loosens with age.
  struct Bound {
    Duration ahead{};
    Instant found_at;
    Duration at(Instant now, int direction) const;
  };

  void take_pong(Instant now, const guest::Pong& pong);

  const guest::Door way_;
  size_t checks_owed_ = 0;  // to those of `way_.via`
  const Seed secret_;
  const Duration deadline_;
  webrtc::Sctp sctp_;
  uint8_t flight_ = 0;
  Instant repeat_at_;  // the present step of the opening
  std::map<uint32_t, Instant> pings_;
  uint32_t next_ping_ = 0;
  std::optional<Duration> rtt_;
  std::optional<Duration> price_;
  Bound most_ahead_;
  Bound least_ahead_;
};

}  // namespace tidemesh::lab
