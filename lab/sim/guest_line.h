#pragma once

#include <map>

#include "roaming/reading.h"
#include "sim/guest_lane.h"
#include "sim/guest_pod.h"

namespace tidemesh::lab {

// A lab guest's connection to one node, and what pinging it shows. It follows web/src/guest/line.ts.
class GuestLine {
 public:
  GuestLine(const Seed& secret, Duration deadline, const guest::Door& door, PeerConnections& connections,
            const Duration& wall_lead, Instant now);

  std::optional<guest::Notice> poll_notice(Instant now);

  void send(const guest::Request& request) {
    connection->send({guest::reliable_channel, guest::encode(request)});
  }
  void publish(Instant now, const guest::Publish& frame) {
    lane_.send(now, frame, *connection, now - received_at_);
  }
  void send_api(Bytes request) { connection->send({guest::api_channel, std::move(request)}); }
  // Each answer brings other doors.
  void greet(bool needs_open_host);
  // It fills in the number and the wall clock.
  void ping(Instant now, guest::Ping ping);
  // Lowers `most` to what the latest pong shows, if that is fresh. Only a host is trusted to date frames.
  void bound_queue(Instant now, Duration& most) const;
  void restart(const guest::Door& latest);

  // Once it is greeted. No other line has the same.
  uint32_t name() const { return static_cast<uint32_t>(greeting->run); }
  bool answers() const { return !closed && rtt_.has_value(); }
  Duration rtt() const { return *rtt_; }
  roaming::Reading reading(roaming::DoorId id) const;
  // Before it opens.
  void extend(Duration extension) { lane_.extend(extension_ = extension); }

  // Each errs on the early side, so that no deadline is stretched.
  Duration most_ahead(Instant now) const { return most_ahead_.at(now, 1); }
  Instant hosts_now(Instant now) const { return now + least_ahead_.at(now, -1); }

  const std::shared_ptr<PeerConnection> connection;
  guest::Door door;
  std::optional<GuestPod> pod;  // from its arrival, if it consents
  std::optional<guest::Greeting> greeting;
  guest::Company company;
  std::vector<guest::Refer> referrals;  // since it was last emptied
  std::vector<Bytes> file_notices;      // the same
  meeting::Stamp stamp = 0;
  Rate need;  // of this guest's seat, as the node has said
  bool closed = false;
  bool has_hosted = false;  // its frames are taken until it closes, so that a move leaves no gap
  bool open_only = false;   // as its first hello is to say

 private:
  // On how far the host's clock is ahead. It loosens with age.
  struct Bound {
    Duration ahead{};
    Instant found_at;
    Duration at(Instant now, int direction) const;
  };

  void take_pong(Instant now, const guest::Pong& pong);

  const Seed secret_;
  const Duration deadline_;
  Duration extension_{};
  const Duration& wall_lead_;
  GuestLane lane_;
  Instant answered_at_;
  Instant received_at_;
  Instant measured_at_;
  bool opened_ = false;
  std::map<uint32_t, Instant> pings_;
  uint32_t next_ping_ = 0;
  std::optional<Duration> rtt_;
  std::optional<Duration> price_;
  Duration standby_price_{};
  Duration most_queue_{};
  guest::Ways ways_;
  Bound most_ahead_;
  Bound least_ahead_;
};

}  // namespace tidemesh::lab
