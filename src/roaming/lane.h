#pragma once

#include "coding/stripe.h"
#include "roaming/reading.h"

namespace tidemesh::roaming {

// A guest's second connection to its host, for its frames. At 2% loss a browser's congestion window falls to
// about four packets, which a camera overruns. Nothing on the lane is worth sending again, so the host
// acknowledges it all, lost or not, and the window stays open. guest/uplink_control.h does that window's job.
class Lane {
 public:
  // Whatever a host asks for. They open a window for 50 kB.
  static constexpr size_t kMostPaddingPackets = 80;

  // Likewise, for the probes of one lane: 3.4 MB, or thirty usual rounds.
  static constexpr size_t kMostLoadPackets = 3000;

  // A far partner's extension, which is more than its round trip.
  explicit Lane(Duration extension = {}) : extension_(extension) {}

  // What the host has last said.
  struct Terms {
    bool is_wanted = false;
    double loss = stripe::Receiver::kUsualLoss;
    size_t padding_packets = 0;
  };
  enum class Step : uint8_t { none, dial, close, ping };
  // `answered_at` is of the lane's last pong, or kLongAgo.
  Step tick(Instant now, Terms terms, Instant answered_at);
  // How many full packets to send on it now, ahead of any ping. A window grows only while it is full, so
  // without them the first key frames would each wait a round trip.
  size_t take_padding(Instant now);

  // How many of the full packets that a host's probe asks for are to be sent. See guest/line_probe.h.
  size_t take_load(Instant now, size_t packets);

  // Whether frames go by the lane now, or else by the first connection, whose silence that is.
  bool is_usable(Instant now, Duration silence) const;
  std::vector<Bytes> cut(ByteView message) { return sender_.cut(message, terms_.loss); }
  std::vector<Bytes> make_up(const stripe::Shortfall& shortfall) { return sender_.make_up(shortfall); }

 private:
  struct Dialled {
    Instant at;
    Instant answered_at = kLongAgo;
    Instant padded_at = kNever;
    size_t loads = 0;
  };

  Duration dead_after() const;

  Duration extension_;
  Terms terms_;
  std::optional<Dialled> dialled_;
  int failures_ = 0;  // in a row
  Instant pinged_at_ = kLongAgo;
  stripe::Sender sender_;
};

}  // namespace tidemesh::roaming
