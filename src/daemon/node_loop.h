#pragma once

#include "platform/asio.h"

#include <boost/asio/executor_work_guard.hpp>

#include "base/wake_rule.h"
#include "daemon/api/hub.h"
#include "daemon/batch.h"
#include "daemon/guest_port.h"
#include "daemon/nat64_finder.h"
#include "daemon/own_work.h"
#include "daemon/web_door.h"
#include "https/tunnel.h"
#include "platform/metronome.h"
#include "platform/send_thread.h"
#include "platform/udp_socket.h"

namespace tidemesh {

// Gives a node its clock and its socket. Each turn feeds it all that has arrived, sends what it has to send,
// and hands its events to the clients.
//
// While little arrives, each datagram starts a turn at once. Under load, waking up costs more than the work
// itself, so the loop stops watching the socket and takes a turn every `batch`. The socket's receive stamps
// keep that wait out of what the node measures. A client's request always starts a turn at once.
class NodeLoop {
 public:
  NodeLoop(asio::io_context& io, UdpSocket socket, NodeConfig config, Duration batch);

  Node& node() { return node_; }
  Hub& hub() { return hub_; }

  Result<> open_web_door(const DoorName& name, const https::Certificate::Files& files, size_t most_guests);
  WebDoor* web_door() { return web_door_.get(); }
  // For when UDP does not get out. `on_doors` is told where to knock once the tunnel is in use.
  void keep_tunnel_ready(https::Tunnel::Config config,
                         std::function<void(const std::vector<Address>&)> on_doors);
  bool is_tunnels_end(const Address& address) const { return tunnel_ && tunnel_->has_ended_at(address); }

  // Takes turns, and runs `io` between them, until the node has left.
  void run(const std::function<void(Instant)>& after_turn);
  // For after a call to the node from outside a turn.
  void turn_soon() { turn_wanted_ = true; }
  // For after a turn: the next comes no later.
  void turn_by(Instant latest) { turn_by_ = latest; }
  // Asked a second time, it does not wait for the hand-over.
  void leave();
  const UdpSocket& socket() const { return socket_; }
  uint64_t unsent() const { return socket_.unsent() + (to_guests_ ? to_guests_->unsent() : 0); }

 private:
  void turn();
  void report_work(Instant now);
  void report_handover(Instant now);
  Instant next_wake() const;
  void read_wall_clock();
  size_t receive();
  void transmit();
  void deliver_events();
  void on_beat(Duration late);
  void serve_ready();
  void wait_for_beat();
  void wait(Duration longest);

  asio::io_context& io_;
  asio::executor_work_guard<asio::io_context::executor_type> never_out_of_work_{io_.get_executor()};
  UdpSocket socket_;
  std::optional<SendThread> to_guests_;  // from the first datagram for one
  Nat64Finder nat64_{socket_.bound()};
  Node node_;
  Hub hub_;
  GuestPort guests_;
  std::unique_ptr<WebDoor> web_door_;
  std::optional<https::Tunnel> tunnel_;
  Batch batch_;
  OwnWork own_work_;
  Duration worked_{};
  Instant work_read_at_ = kLongAgo;
  Metronome metronome_;
  std::vector<Datagram> outbox_{UdpSocket::kBatch};

  bool turn_wanted_ = false;
  Instant turn_by_ = kNever;
  Instant give_up_at_ = kNever;  // set while leaving
  Instant report_at_ = kNever;   // on the handover

  WakeRule wake_rule_;
};

}  // namespace tidemesh
