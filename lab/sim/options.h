#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/wake_rule.h"
#include "director/cue.h"
#include "director/performer.h"
#include "node/node.h"
#include "scenario/scenario.h"

namespace tidemesh::lab {

// The daemon's own, moved by as many microseconds as $TIDEMESH_SHAKE_US says. That stands for any harmless
// change to the nodes, and so shows which tests pass only by the luck of their run.
Duration shaken_batch();

struct SimOptions {
  unsigned threads = 1;              // changes nothing but the speed
  DeliveryFactory design = nullptr;  // null for Tidemesh's own
  Tuning tuning;
  // A daemon under load wakes this often, and for its clients. Zero: for every datagram, always.
  Duration batch = shaken_batch();
  // The share of a core that each daemon may have. Without one, its work takes no time.
  std::optional<double> cores;
  // On a busy machine it then waits for a core as well: this long on average, exponentially distributed.
  Duration stall{};
  // And about once a second it loses its core for up to this long, between sealing datagrams and sending
  // them.
  Duration hiccup{};
  EncoderHabits encoder;
  std::map<CameraIndex, EncoderHabits> odd_encoders;  // those that differ from the rest
  bool caps_told = true;  // otherwise no node is given one, and each must find what its link can spare

  // The callbacks are optional, and are called one at a time.
  std::function<void(Duration now)> on_second;
  // For each running node, at each of these moments.
  std::set<Duration> status_at;
  std::function<void(Duration now, PeerIndex peer, const Status& status)> on_status;
  // For each frame that a node gives its application, with `play_by` in true time. Only on one thread.
  std::function<void(PeerIndex receiver, const PlayFrame& frame, Duration play_by)> on_frame;
  // In each turn of each node, which it may act on. Called for different peers at once.
  std::function<void(Duration now, PeerIndex peer, Node& node, Instant reading)> on_turn;
  // Called with each of the director's cues, before it is obeyed.
  std::function<void(Duration now, const Cue& cue)> on_cue;
};

}  // namespace tidemesh::lab
