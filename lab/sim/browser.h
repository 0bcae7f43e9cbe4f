#pragma once

#include "base/periodic.h"
#include "base/result.h"
#include "client/messages.h"
#include "keys/own_keys.h"
#include "node/own_tracks.h"
#include "sim/guest_decoder.h"
#include "sim/guest_hosts.h"

namespace tidemesh::lab {

// A guest's page, with no node of its own: see web/src/guest/connection.ts. It checks every frame's
// signature, keeps the deadline by its host's clock, and signs what it sends. To its host and its application
// it is driven as a Node is.
class Browser {
 public:
  Browser(PeerConnections& connections, const Seed& identity, uint64_t seed, const Invitation& invitation,
          std::string name, Instant now);

  // Before it has a host.
  void consent_to_pods(PodPart part, Rate offer) { std::tie(pod_part_, offer_) = std::pair{part, offer}; }
  void extend(Duration extension);

  // Takes what its connections have received.
  void read(Instant now);
  void set_wall_clock(Instant now, Duration reading) { hosts_.wall_lead = reading - now.time_since_epoch(); }
  void handle_timeout(Instant now);
  std::optional<Event> poll_event();
  Instant next_wake() const;

  void watch(Instant now, Watch watch);
  void set_camera(Instant now, std::optional<RateRange> range);
  void set_thumbnail(Instant now, Rate rate);
  void set_microphone(Instant now, bool on);
  void set_cap(Instant, Rate) {}
  Result<FrameNumber> publish(Instant now, Instant handed_at, Track track, const FrameInfo& info,
                              ByteView data);
  void leave();

  bool is_taken_in() const { return taken_in_; }
  // These three need that.
  void send_on_file_channel(const api::Request& request);
  std::vector<api::Notice> take_file_notices();
  void post(const std::string& name, const FileId& file);

  PeerId id() const { return identity_.id(); }
  GuestStatus status() const { return hosts_.status(); }
  StreamId own_stream(Track track) const { return stream_of(run_, track); }

 private:
  struct Sending {
    OwnTrack track;
    FrameSeal seal;
  };

  void read(Instant now, GuestLine& line);
  void arrive(GuestLine& host);
  void take(Instant now, guest::Answer answer);
  void take(Instant now, const guest::DrawKey& draw);
  // It is said again to each new host.
  void say(api::Request request);
  void tell_host(const api::Request& request);

  const Identity identity_;
  const Invitation invitation_;
  const std::string name_;
  PeerConnections& connections_;
  PodPart pod_part_ = PodPart::none;
  Rate offer_;
  Duration extension_{};
  GuestHosts hosts_;
  Periodic tick_;
  RunTag run_{};  // each host gives it another
  meeting::Stamp stamp_ = 0;
  bool taken_in_ = false;
  bool is_speech_held_ = false;
  bool is_thumbnail_only_ = false;
  size_t held_frames_ = 0;
  std::map<size_t, api::Request, std::greater<>> said_;  // by type, so a thumbnail comes before its camera

  std::deque<Event> events_;
  GuestDecoder decoder_;
  std::map<Track, Sending> sending_;
  OwnKeys own_keys_;
  KeyNumber own_key_number_ = 0;
  SecretSource secrets_;
};

}  // namespace tidemesh::lab
