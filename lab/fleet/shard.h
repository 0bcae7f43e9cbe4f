#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "director/cue.h"
#include "fleet/guest_sockets.h"
#include "fleet/true_clock.h"
#include "fleet/udp.h"
#include "network/stranger.h"
#include "record/record.h"
#include "shim/cable.h"

namespace tidemesh::lab {

// The switch counts a datagram under the moment when it was sent, but only once it has read it. That is never
// this much later in a run that is valid.
inline constexpr Duration kOfferedSettlesIn = 300ms;

struct SwitchTally {
  uint64_t delivered = 0;
  uint64_t dropped = 0;  // by the lab itself, for want of time: never what the scenario asked for
  LagHistogram lag;

  void merge(const SwitchTally& other);
};

// A datagram in the switch. It is copied once as it comes in, and from then on only this changes hands.
struct Held {
  Envelope envelope;
  Bytes datagram;
  bool forged = false;
  bool past_last_mile = false;
  std::optional<PeerIndex> stalled_at;  // its sender, which it has yet to leave
  SocketIndex socket = 0;               // by which it will
};
using HeldBatch = std::vector<std::unique_ptr<Held>>;

// One thread's share of the switch: some lines' ports, and the datagrams on their way to those peers.
// Only post() may be called while another thread is inside.
class Shard {
 public:
  // Takes those that have left their senders.
  using Dispatch = std::function<void(HeldBatch& batch)>;

  Shard(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers, AddressPlan plan,
        std::vector<Fd> sockets, const TrueClock& clock, Dispatch dispatch);

  // Reads what the peers have sent, and gives them what is due.
  void tick();
  void post(std::span<std::unique_ptr<Held>> batch);
  void plug_in(PeerIndex peer, Cable& cable);

  void apply(const Cue& cue);
  const OfferedBytes& offered(PeerIndex peer) const { return lines_[peer]->offered; }
  const OfferedBytes& inbound(PeerIndex peer) const { return lines_[peer]->inbound; }
  GuestSockets& sockets_of(PeerIndex guest) { return guests_.at(guest); }
  SwitchTally tally() const;

 private:
  struct Line {
    Port port;
    Stranger stranger;
    OfferedBytes offered;
    OfferedBytes inbound;
    Cable* cable = nullptr;
  };
  struct Waiting {
    Duration until;
    uint64_t turn;  // equal times keep their order
    std::unique_ptr<Held> held;

    bool operator>(const Waiting& other) const {
      return std::tie(until, turn) > std::tie(other.until, other.turn);
    }
  };

  void read_sockets();
  void read_cables();
  void take_in(const Received& received, uint16_t to_port);
  void offer(PeerIndex sender, SocketIndex socket, Duration sent_at, const Address& to, ByteView datagram);
  void put_on_air(PeerIndex sender, SocketIndex socket, Duration now, const Address& to, ByteView datagram);
  void empty_mailbox();
  void flood(Duration now);
  void hold(Duration until, std::unique_ptr<Held> held);
  void release(Duration now);
  void cross_last_mile(std::unique_ptr<Held> held);
  void deliver_to_guest(Duration at, Held& held);
  bool deliver_by_cable(const Held& held, int64_t wall_ns);
  void deliver(std::span<const Waiting> due);

  AddressPlan plan_;
  const TrueClock& clock_;
  Dispatch dispatch_;
  std::vector<Fd> sockets_;  // by port, from plan_.port
  Fd epoll_;
  UdpReader reader_;
  std::vector<std::unique_ptr<Line>> lines_;  // by peer; null for those of other shards
  std::map<PeerIndex, GuestSockets> guests_;
  std::vector<PeerIndex> cabled_;
  std::vector<PeerIndex> flooded_;
  std::vector<Waiting> waiting_;  // a heap, soonest first; the links' buffers and delays bound it
  uint64_t turns_ = 0;
  SwitchTally tally_;
  // Kept from tick to tick only for their room.
  HeldBatch batch_;
  std::vector<Waiting> due_;
  std::vector<Outgoing> outgoing_;

  std::mutex mailbox_mutex_;
  HeldBatch mailbox_;
  std::atomic<uint64_t> mailbox_overflows_ = 0;
};

}  // namespace tidemesh::lab
