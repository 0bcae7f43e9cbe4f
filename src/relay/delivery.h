#pragma once

#include <functional>

#include "base/tuning.h"
#include "control/target.h"
#include "mesh/mesh.h"
#include "relay/key_carrier.h"
#include "relay/uplink.h"
#include "route/spoken_count.h"
#include "wire/frame_seal.h"

namespace tidemesh {

struct StreamRoute;
struct Symbol;

// Lopsided last miles put a clock estimate out by half the difference between the source's and the
// receiver's, and a difference of 10 ms is always allowed for; for more, see Caution.
inline constexpr Duration kAsymmetryMargin = 5ms;

// The part of a deadline in which a frame can be played, before the clocks' own uncertainty.
constexpr Duration usable(Duration deadline) { return deadline - kAsymmetryMargin; }

// The first byte of a record for the chairs' overview, and what takes one. It returns false for a malformed
// one.
inline constexpr uint8_t kDigestRecord = 0x52;
using DigestHandler = std::function<bool(Instant now, Peer from, Reader& in)>;

// A frame that has been decoded and has passed its seal.
struct DeliveredFrame {
  Peer source;
  StreamId stream;
  FrameNumber number;
  PlainFrame frame;
  ClockInterval clock;  // from the source's clock to this host's
  PeerId signer;        // the key that it was checked against: its stream's run may have changed hands since
};

// What a node lends to its delivery, for as long as that lives.
struct DeliveryContext {
  Mesh& mesh;
  Uplink& uplink;
  Counters& counters;
  const Tuning& tuning;
  std::vector<DeliveredFrame>& delivered;  // append the frames of watched streams here
  Seed secret;
  const Duration& deadline;  // a chair may change it
  uint64_t seed;
  // The invitation's. NodeOptions::proves_deadline says what it gains, and why it is off.
  bool proves_deadline = false;
};

// How frames get from sources to receivers. Tidemesh's own way is Overlay; the lab has rivals.
class Delivery {
 public:
  virtual ~Delivery() = default;

  // Only streams whose source the mesh knows.
  virtual void set_watched(Instant now, std::span<const StreamId> streams) = 0;
  virtual void publish(Instant now, StreamId stream, FrameNumber number, const PlainFrame& frame) = 0;

  // `arrived` is when the datagram reached the host, which may be before `now`.
  virtual void handle_payload(Instant now, Instant arrived, Peer from, ByteView payload) = 0;
  // A hint: see Node::expect_turn().
  virtual void expect_turn() const {}
  virtual void handle_gone(Peer peer) = 0;
  virtual void handle_timeout(Instant now) = 0;
  virtual Instant next_wake() const = 0;

  // The context has another.
  virtual void follow_deadline() {}

  virtual void request_key_frame(Instant, StreamId) {}
  // Whether anybody has asked for a key frame of that track since the last call.
  virtual bool poll_key_request(Track /*own*/) { return false; }

  // Rates. A delivery that has no prices leaves every camera at its ceiling.
  virtual void set_rate(Track /*own*/, Rate /*following*/, RateRange) {}
  virtual RateLimit rate_limit() const { return {}; }                           // for this node's camera
  virtual std::optional<Rate> rate_of(StreamId) const { return std::nullopt; }  // a watched camera's
  virtual void set_layers(StreamId, uint8_t) {}
  // The share of the cameras that this node wants that there is room for, and the share that it takes.
  virtual std::optional<double> room() const { return std::nullopt; }
  virtual void set_ration(double) {}
  // Of the latest few hundred frames that it has taken.
  virtual double share_missed() const { return 0; }

  // So many guests are sent a watched stream, and need each frame this much before its deadline.
  virtual void set_guests(StreamId, size_t /*count*/, Duration /*lead*/) {}
  // The streams of this node's guests. A guest's frame has been opened, and carries its signature.
  virtual void publish_for_guest(Instant, StreamId, FrameNumber, const PlainFrame&) {}
  // A symbol of one that is still coming, and so unchecked. It is never the frame's last, and no frame
  // that disagrees with it may follow.
  virtual void begin_for_guest(Instant, Instant /*sent_at*/, const Symbol&) {}
  virtual bool poll_guests_key_request(StreamId) { return false; }
  virtual RateLimit steer_guests_camera(StreamId, Rate /*following*/, RateRange) { return {}; }

  // Media keys follow the streams' routes. Under a delivery that carries none, no source draws any.
  virtual bool carry_keys(KeyCarrier&) { return false; }
  virtual const StreamRoute* route_of(StreamId) const { return nullptr; }

  // Digests share datagrams with other records. Under a delivery that carries none, none is sent.
  virtual bool carry_digests(DigestHandler) { return false; }

  // Starts to hand over whatever others depend on this node for. It can go once handed_over().
  virtual void leave(Instant) {}
  virtual bool handed_over() const { return true; }

  // Why a watched stream is not playing.
  virtual StreamState diagnose(Instant, StreamId) const { return StreamState::connecting; }
  // Fills in what its deadline rests on, and the deadline that it needs if it is too far for this one.
  virtual void explain_deadline(Instant, StreamId, StreamStatus&) const {}
  // The frames of that speech that should have been played by now.
  virtual std::optional<FrameSpan> speech_due(Instant, StreamId) const { return std::nullopt; }
  virtual size_t streams_relayed() const { return 0; }
};

}  // namespace tidemesh
