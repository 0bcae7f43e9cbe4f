#pragma once

#include <deque>
#include <functional>

#include "base/datagram.h"
#include "base/id_map.h"
#include "base/random.h"
#include "mesh/allowance.h"
#include "webrtc/acquaintances.h"
#include "webrtc/dtls.h"
#include "webrtc/lobby.h"
#include "webrtc/openings.h"
#include "webrtc/sctp.h"
#include "webrtc/stun.h"
#include "webrtc/turns.h"

namespace tidemesh::webrtc {

// Where a packet comes from or goes to.
struct Path {
  Address address;
  bool tcp = false;
  bool web = false;  // by WebSocket, where TLS does what DTLS would
  auto operator<=>(const Path&) const = default;
};

// Takes browsers' data channels with no signalling: ICE-lite, then DTLS, then SCTP. It has no socket. Only a
// check made with the meeting's password is answered, or makes it keep any state. But a check can be copied,
// so a connection may say little, and gives way to others, until its user has seen it prove itself.
class Endpoint {
 public:
  using Id = uint32_t;
  struct Event {
    enum class Kind : uint8_t { opened, closed, message };
    Kind kind;
    Id id;
    Message message;
    Key fingerprint{};  // of the browser's certificate, when it has opened
  };

  // Is given each check that names a member, and says whether it was for another. If so, it is not answered.
  using PassOn = std::function<bool(RunTag target, const Address& from)>;

  // Runs `work` on any thread, and afterwards `then` on this one, unless the endpoint has gone by then.
  using Offload = std::function<void(std::function<void()> work, std::function<void(Instant now)> then)>;

  Endpoint(const Seed& meeting_secret, uint64_t seed, PassOn pass_on = {});
  // A handshake takes 2 ms of a core, so a rush of guests would hold up every frame.
  void shake_hands_by(Offload offload) { offload_ = std::move(offload); }
  static std::string password_of(const Seed& meeting_secret);

  // False if the packet is not WebRTC's.
  bool handle_packet(Instant now, const Path& from, ByteView packet);
  // Takes a path on the web, whose other end has shown that it has the meeting's secret. `name` stands for
  // the fingerprint. False if there is no room.
  bool open_on_web(Instant now, const Path& path, const Key& name);
  void handle_web_packet(Instant now, const Path& from, ByteView packet);
  void close(const Path& path);
  // Call it every few tens of milliseconds.
  void handle_timeout(Instant now);
  std::optional<Event> poll_event();
  bool is_idle() const { return connections_.empty() && answers_.empty(); }
  bool has_connection(const Path& path) const { return paths_.contains(path); }
  // The connection has shown that it has the meeting's secret.
  void note_proof(Id id);
  // Its guest has one of the host's few places. Anybody with the secret can open all the other connections.
  void set_seated(Id id, bool seated);
  // Whether such a connection is using this path.
  bool is_proven(const Path& path) const;

  struct Packet {
    Path to;
    Bytes bytes;
  };
  // The connections take turns. `can_take` says whether a path has room for a packet. Null if none
  // has one, and otherwise it lasts until the next call.
  using CanTake = std::function<bool(const Path&)>;
  const Packet* poll_packet(Instant now, const CanTake& can_take);
  Instant next_packet_at(const CanTake& can_take) const;
  // As `next_packet_at() <= now`, which would ask every connection.
  bool has_packet(Instant now, const CanTake& can_take) const;
  // A hint, for before a batch of datagrams is handled.
  void expect_packets(std::span<const Address> from) const;

  // Null once it has closed. Ask again after each poll, or what is sent on it may wait.
  Sctp* association(Id id);
  // It tells the browser, which then stops sending at once (RFC 7675, 5.2).
  void close(Id id);

 private:
  struct Connection {
    size_t name;               // a hash of its user name
    std::optional<Dtls> dtls;  // nothing on the web
    Sctp sctp;
    // Where its last authentic packet came from. A browser sends by the pair that it has nominated, so this
    // follows USE-CANDIDATE (RFC 8445, 7.3.2) without believing a check, which anybody can copy.
    Path path;
    std::deque<Path> paths;  // those that have passed a check
    Instant heard_at;
    Bytes handshake;  // to send
    bool announced = false;
    bool proven = false;
    bool seated = false;
    size_t unproven_bytes = 0;
    Allowance work;
    std::vector<Transaction> checks;  // those that came while it was shaking hands
    Key web_name{};
    // While a step of its handshake is offloaded, `dtls` is an empty shell, and its packets wait here.
    std::optional<std::vector<Packet>> held;

    bool has_keys() const { return !dtls || dtls->is_established(); }
  };

  // Any order would do, and this one seldom has to compare whole addresses.
  struct ByTail {
    static uint64_t tail_of(const Address& address) {
      return Reader{ByteView{address.ip}.last(8)}.u64() + address.port;
    }
    bool operator()(const Path& a, const Path& b) const {
      const uint64_t first = tail_of(a.address), second = tail_of(b.address);
      return first != second ? first < second : a != b && a < b;
    }
  };

  void handle_check(Instant now, const Path& from, ByteView packet);
  bool handle_in_lobby(Instant now, const Address& from, ByteView packet);
  std::optional<Id> find(size_t name) const;
  std::optional<Id> open(Instant now, const Path& from, size_t name, Openings::Sender sender,
                         Dtls::Role role);
  bool join(Id id, const Path& from, const Transaction& check);
  void add_path(Id id, const Path& path);
  void handle_records(Instant now, Id id, const Path& from, ByteView packet);
  void offload_step(Id id, const Path& from, ByteView packet);
  void handle_opened(Instant now, Id id, const Path& from, const auto& texts);
  void handle_text(Instant now, Connection& connection, Id id, ByteView text);
  bool make_room(Instant now);
  bool write_packet(Instant now, Connection& connection);
  Instant due_at(Id id) const;
  void forget(Id id);

  Certificate certificate_;
  Certificate named_certificate_;
  std::string password_;
  Random random_;
  PassOn pass_on_;
  Offload offload_;
  IdMap<Id, Connection> connections_;
  boost::container::flat_map<Path, Id, ByTail> paths_;
  Openings openings_;
  Lobby lobby_;
  Acquaintances acquaintances_;
  Allowance common_work_;
  std::deque<Packet> answers_;
  Ring<Event> events_;
  // Their memory stays in the cache.
  Bytes received_;
  Bytes text_;
  Packet sent_;
  Id next_id_ = 1;
  Turns turns_;
  bool answered_last_ = false;
};

}  // namespace tidemesh::webrtc
