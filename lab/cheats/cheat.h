#pragma once

#include <deque>

#include "node/node.h"
#include "relay/overlay.h"

namespace tidemesh::lab {

// A member that has turned hostile. Its honest node keeps running, and the cheat works beside it: it reads
// all that the node knows, changes or drops what the node sends, and sends what it likes.
//
// To add a way to cheat, derive from this in a file of its own, and name it in make_cheat() and in
// kWaysToCheat (scenario/scenario.h). This folder is compiled without access control, so private members such
// as `overlay()->router_` and `mesh().parts_` are within reach.
class Cheat : PayloadTap {
 public:
  Cheat(Node::Insides node, Instant now);
  ~Cheat() override;

  // For the host: after each of the node's turns, about every millisecond, and then to drain.
  void take_turn(Instant now, Rate line);
  bool poll_transmit(Instant now, Datagram& out);

 protected:
  // Called on every turn.
  virtual void act(Instant) {}
  // Each record that comes in, before the node sees it.
  virtual void hear(Instant, Peer /*from*/, const Message&) {}
  virtual void hear(Instant, Peer /*from*/, const MediaRecord&) {}
  // Each record that the honest node sends. They may change it, and return whether it is to go.
  virtual bool pass(Instant, Peer /*to*/, Message&) { return true; }
  virtual bool pass(Instant, Peer /*to*/, const MediaRecord&, MutableBytes /*as_written*/) { return true; }

  // Datagrams that it has sealed itself.
  virtual bool poll_own(Datagram&) { return false; }

  // These go round the node's queue and its cap, each in a datagram of its own.
  void send(Peer to, Bytes payload);
  void send(Peer to, const Message& message);
  // Whether the line has carried all that was sent so far. A cheat that floods sends while this holds.
  bool has_room() const { return room_bytes_ > 0; }
  // Counts against that room what was sent some other way, as through the mesh's own parts.
  void spend(size_t packet_bytes) { room_bytes_ -= static_cast<double>(packet_bytes); }

  const NodeConfig& config() const { return node_.config; }
  Mesh& mesh() const { return node_.mesh; }
  Uplink& uplink() const { return node_.uplink; }
  // Null under a rival design.
  Overlay* overlay() const { return dynamic_cast<Overlay*>(&node_.delivery); }
  Random& random() { return random_; }

 private:
  void opened(Instant now, Peer from, ByteView payload) final;
  ByteView sealing(Instant now, Peer to, ByteView payload) final;

  Node::Insides node_;
  Random random_;
  Instant turn_at_;
  double room_bytes_ = 0;
  std::deque<std::pair<Peer, Bytes>> outbox_;
  Bytes passed_;
};

// `how` is one of kWaysToCheat.
std::unique_ptr<Cheat> make_cheat(const std::string& how, Node::Insides node, Instant now);

std::unique_ptr<Cheat> make_beg(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_boast(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_crowd(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_forge(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_impersonate(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_frameup(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_amplify(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_swallow(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_hush(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_drip(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_skim(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_deny(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_plead(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_dawdle(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_starve(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_glut(Node::Insides node, Instant now);
std::unique_ptr<Cheat> make_flatter(Node::Insides node, Instant now);

}  // namespace tidemesh::lab
