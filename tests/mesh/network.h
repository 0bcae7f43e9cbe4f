#pragma once

#include <functional>
#include <map>
#include <queue>
#include <set>

#include "mesh/mesh.h"

namespace tidemesh::test {

struct HostSpec {
  int region = 0;  // regions lie on a line, 10 ms apart one way
  Duration access = 3ms;
  Reach nat = Reach::open;
  Rate upload = Rate::from_kbps(20'000);
  Duration clock_offset{};
  double drift = 0;
  bool ipv6 = false;
  std::optional<size_t> lan_of;  // shares that host's LAN and its cone NAT, which does not hairpin
};

// A machine on the test network. Tests change its fields as they please.
struct Host {
  HostSpec spec;
  Address address;
  Address local;
  std::optional<Address> earlier_nat;  // on its disk
  Duration up_queue{};
  Duration down_queue{};
  bool paused = false;
  bool usual_port_only = false;            // a firewall drops what it sends from any other
  bool filters_by_host = false;            // its cone lets in any port of a host that it has sent to
  std::pair<Address, Duration> backdates;  // it says that what comes from there arrived so much earlier
  int side = 0;                            // nothing passes between different sides
  std::set<size_t> wants;                  // hosts that it keeps asking for a link to
  bool talks = false;                      // sends each of them a payload every 20 ms
  size_t payload_bytes = 8;                // or as many as the link carries
  int payloads_sent = 0;
  std::map<size_t, int> payloads_from;
  std::vector<DelaySample> samples;
  bool keeps_samples = false;
  Counters counters;
  std::unique_ptr<Mesh> mesh;

  std::map<Address, Instant> holes;   // in its NAT: when it last sent to each address
  std::map<Address, uint16_t> ports;  // of a symmetric NAT
  Instant wake_at = kNever;
};

// Meshes on a lossy network with NATs and wrong clocks, in virtual time. The first three hosts are the doors.
class Network {
 public:
  struct Packet {
    Address from;
    Address to;
    Bytes bytes;
  };

  explicit Network(uint64_t seed = 1) : random_(seed) {}

  size_t add(const HostSpec& spec);
  // A fresh run, with the same identity unless told otherwise.
  void start(size_t host, bool new_identity = false);
  void crash(size_t host) { hosts_[host].mesh.reset(); }
  void copy_identity(size_t from, size_t to) { identities_[to] = identities_[from]; }
  void move(size_t host);
  void resume(size_t host);
  void inject(Packet packet, Duration after = {});

  void run_for(Duration duration);
  // How long it took, or `limit` if it never came about.
  Duration run_until(const std::function<bool()>& done, Duration limit);

  Host& operator[](size_t host) { return hosts_[host]; }
  size_t size() const { return hosts_.size(); }
  Instant clock(size_t host) const;
  std::optional<Peer> peer(size_t host, size_t other) const;
  // What `host` has measured of its link to `other`; a link that is down if it does not know it.
  LinkView link(size_t host, size_t other) const;
  bool everyone_knows_everyone() const;

  double loss = 0.02;
  Duration nat_memory = 30s;
  Duration jitter = 2ms;
  Duration lan_delay = 300us;
  Invitation invitation{.secret = {42}};
  std::function<void(const Packet&)> tap;
  std::function<bool(const Packet&)> drops;

 private:
  struct Happening {
    Instant at;
    uint64_t order;
    std::function<void()> action;
    bool operator<(const Happening& other) const {
      return std::pair{at, order} > std::pair{other.at, other.order};
    }
  };

  void schedule(Instant at, std::function<void()> action);
  std::optional<size_t> host_at(const Address& address) const;
  void tick(size_t host);
  void send(size_t host, const Datagram& datagram);
  void arrive(size_t host, Packet packet);
  void hand_over(size_t host, Instant arrived, Packet& packet);
  void drain(size_t host);

  Random random_;
  Instant now_{1000s};
  uint64_t order_ = 0;
  uint32_t fresh_ports_ = 0;
  uint32_t next_ip_ = 0xc6120001;
  std::deque<Host> hosts_;
  std::vector<Seed> identities_;
  std::map<std::array<uint8_t, 16>, size_t> by_ip_;
  std::map<Address, size_t> by_address_;  // for local addresses, and for hosts that share an IP address
  std::map<size_t, std::vector<std::pair<Instant, Packet>>> sockets_;  // of paused hosts
  std::priority_queue<Happening> agenda_;
};

// A meeting like the daily call: a tenth open, a twentieth behind symmetric NATs, all joining within
// `joining`.
void gather(Network& network, size_t members, int regions, Duration joining);

}  // namespace tidemesh::test
