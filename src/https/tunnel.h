#pragma once

#include <set>

#include "base/algorithms.h"
#include "base/datagram.h"
#include "https/dial.h"
#include "https/opening.h"

namespace tidemesh::https {

// Carries a node's datagrams by WebSocket to a TunnelExit, for as long as UDP does not get out. It dials the
// link's web doors in turn when nobody on the internet has answered for a while. It then sends that door
// probes by UDP, and is used only while none of them comes back.
class Tunnel {
 public:
  struct Config {
    Seed secret{};  // the meeting's
    std::vector<DoorName> doors;
    std::optional<Proxy> proxy;
    Seed identity{};
    Seed entropy{};
  };
  struct Owner {
    std::function<void(const Address& from, MutableBytes)> on_datagram;
    std::function<void(const std::vector<Address>&)> on_doors;  // where the far end's own node is
    // Whether the node is heard by anybody at such an address.
    std::function<bool(const std::function<bool(const Address&)>&)> has_link_at;
  };

  Tunnel(asio::io_context& io, Config config, Owner owner, Instant now);
  Tunnel(const Tunnel&) = delete;
  ~Tunnel();

  // Is shown all that comes by UDP. True if it was the tunnel's own.
  bool handle_datagram(Instant now, const Address& from, ByteView bytes);
  // Is shown all that the node sends. True if it need not go by UDP.
  bool divert(const Datagram& datagram);
  // Call it a few times a second.
  void tend(Instant now);
  // Whether that is on the machine through which it goes, or last went.
  bool has_ended_at(const Address& address) const {
    return contains(used_addresses_, address.ip, &Address::ip);
  }
  // Probes are to be sent by UDP.
  bool has_probe() const { return !probes_due_.empty(); }
  void take_probe(Datagram& out);

 private:
  enum class Stage : uint8_t { idle, dialling, awaits_nonce, awaits_welcome, probing, in_use };

  const DoorName& door() const { return config_.doors[tries_ % config_.doors.size()]; }
  bool is_outside(const Address& address) const;
  bool seems_served(Instant now) const;  // by UDP
  void enter(Stage stage, Instant now);
  void follow_dial(Instant now);
  void take_packet(MutableBytes packet);
  void probe(Instant now);
  void end(Instant now, const std::string& complaint);

  asio::io_context& io_;
  Config config_;
  Owner owner_;
  SecretSource nonces_;

  Stage stage_ = Stage::idle;
  Instant since_;
  size_t tries_ = 0;
  Duration pause_{};
  std::optional<Dial> dial_;
  std::shared_ptr<PacketSocket> socket_;
  Key token_{};
  std::vector<Address> far_addresses_;
  std::vector<Address> used_addresses_;
  std::vector<Address> probes_due_;
  Instant probed_at_ = kLongAgo;
  Instant far_end_heard_at_ = kLongAgo;
  std::set<std::string> complaints_;  // each is made once

  Instant udp_heard_at_;
  bool is_answered_ = false;         // what comes in may otherwise be from those who seek a lost member
  bool is_way_out_shut_ = false;     // until a probe is answered, since a firewall may let UDP in and not out
  bool is_meeting_private_ = false;  // a web door has answered from a private address
  std::set<Address> on_lan_;         // those that are reached without the tunnel
};

// What a tunnel's probes hold. The web door sends each back as it came.
inline Key probe_token(const Key& connection) { return derive_key(connection, "tidemesh 1 probe"); }

}  // namespace tidemesh::https
