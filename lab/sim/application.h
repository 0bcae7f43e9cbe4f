#pragma once

#include <deque>
#include <variant>

#include "director/performer.h"
#include "meeting/action.h"
#include "node/node.h"
#include "record/peer_log.h"
#include "sim/options.h"
#include "sim/wrong_clock.h"

namespace tidemesh::lab {

// What runs on top of a simulated node, or of a guest's page: the user's program and the client library. It
// writes what it hands in and what it plays into the peer's log. Its requests wait, as they would in the
// socket, until the node wakes.
class Application {
 public:
  Application(const Scenario& scenario, const Cast& cast, PeerIndex peer, PeerLog& log,
              const SimOptions& options);

  void watch(Duration now, Watch watch);
  void set_cap(Duration now, Rate cap);
  void set_camera(Duration now, bool on);
  void give_order(Duration now, meeting::Action action) { ask({now, std::move(action)}); }
  // Its node has stopped, or been told to.
  void disconnect();

  // When it has or will have something for the node; Duration::max() if nothing is in sight.
  Duration next_request() const;
  // Hands the node all that was asked for up to `now`.
  template <typename NodeOrBrowser>
  void hand_over(Duration now, NodeOrBrowser& node);
  // Takes all that the node has to tell.
  template <typename NodeOrBrowser>
  void take_events(Duration now, NodeOrBrowser& node);

 private:
  struct CameraSwitch {
    bool on;
  };
  struct Request {
    Duration at;
    std::variant<Watch, Rate, CameraSwitch, CapturedFrame, meeting::Action> what;
  };

  void ask(Request request);
  void capture_until(Duration now);
  void publish(Instant now, const CapturedFrame& frame, auto& node);
  void play(Duration now, const PlayFrame& frame);

  const PeerIndex peer_;
  const SimOptions& options_;
  WrongClock clock_;
  PeerLog& log_;
  std::optional<Performer> performer_;
  std::deque<Request> requests_;
};

}  // namespace tidemesh::lab
