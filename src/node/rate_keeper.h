#pragma once

#include <deque>

#include "base/algorithms.h"
#include "base/periodic.h"
#include "control/camera_rate.h"
#include "control/ration.h"
#include "control/shedder.h"
#include "control/size_changes.h"
#include "estimate/downlink_capacity.h"
#include "governor/governor.h"
#include "relay/delivery.h"

namespace tidemesh {

// Connects the rules in src/rate to the rest of a node: how fast its camera sends, and how much it takes.
class RateKeeper {
 public:
  RateKeeper(const DeliveryContext& context, Delivery& delivery, std::deque<Event>& events, Instant now);

  void set_camera(Instant now, std::optional<RateRange> range);
  // It is too small to be worth adapting, so it keeps its rate and the video yields. Zero: none is sent.
  void set_thumbnail(Rate rate);
  // Whether one of this node's own frames may be sent.
  bool admit(Instant now, Track track, size_t bytes);
  Rate target() const { return camera_ ? camera_->target() : Rate{}; }

  LineStatus line(Instant now) const;

  // Every datagram, with no bytes if it came over the LAN.
  void on_received(Instant now, Instant arrived, size_t bytes_on_line);
  // False unless it is a report from the site.
  bool handle_payload(Instant arrived, Peer from, ByteView payload);
  // Returns whether a key frame of its stream should be asked for.
  bool on_delivered(const DeliveredFrame& frame);
  // Drops the old size of each picture whose new one has come, or is overdue.
  void end_size_changes(Instant now);
  void take_delay_samples();
  void expect_turn() const { shedder_.expect_turn(); }

  // All that the user wants, most important first. The delivery is told to fetch as much of it as fits.
  void set_wanted(Instant now, std::span<const StreamId> streams, bool takes_thumbnails);
  // These are fetched too, and are the first to be shed.
  void set_wanted_by_guests(Instant now, std::span<const StreamId> streams);
  // Whether the delivery fetches it for the user: as wanted, as a fallback, or as the old size of a picture.
  bool takes(StreamId stream) const { return contains(taken_, stream); }
  // The size in which a camera is fetched, or is about to be.
  StreamId picture_of(RunTag source) const;
  // Streams that have been shed since the last call.
  std::vector<StreamId> take_newly_shed() { return std::exchange(newly_shed_, {}); }
  uint8_t layers(StreamId stream) const;

  // Call at least ten times a second.
  void handle_timeout(Instant now);

 private:
  LocalHealth& health() const { return context_.mesh.governor().health(); }
  void follow_lines(Instant now);
  void announce_strength(Instant now);
  Rate starting_rate_for(RateRange range) const;
  void steer_camera(Instant now);
  std::map<StreamId, uint8_t> choose_what_to_shed(Instant now);
  std::optional<StreamId> fallback_for(StreamId stream) const;
  void follow_wanted(Instant now);
  void fit_wanted(Instant now, bool changed);

  const DeliveryContext context_;
  Delivery& delivery_;
  std::deque<Event>& events_;
  Periodic tick_;

  std::optional<CameraRate> camera_;
  Instant camera_on_at_;
  Policer speech_;
  Rate thumbnail_rate_;
  Policer thumbnail_;
  DownlinkCapacity downlink_;
  Ration ration_;
  Shedder shedder_;
  std::map<StreamId, uint8_t> shed_;  // as in SiteReport
  std::vector<StreamId> wanted_;
  std::vector<StreamId> wanted_by_guests_;
  bool takes_thumbnails_ = false;
  std::vector<StreamId> fitting_;  // of those, or their fallbacks
  SizeChanges size_changes_;
  std::vector<StreamId> taken_;
  std::vector<StreamId> newly_shed_;
  bool line_announced_ = false;
  Instant strength_in_doubt_since_ = kNever;
};

}  // namespace tidemesh
