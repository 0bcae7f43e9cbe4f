#pragma once

#include <functional>
#include <mutex>

#include "fleet/ticker.h"
#include "fleet/true_clock.h"
#include "fleet/udp.h"
#include "hosts/layout.h"
#include "hosts/offset_gauge.h"
#include "record/peer_log.h"

namespace tidemesh::lab {

// A stretch in which one host heard nothing from another.
struct Silence {
  HostIndex speaker = 0;
  Span span;
};

struct TrunkTally {
  std::vector<uint64_t> sent;  // parcels, by host
  std::vector<uint64_t> received;
  uint64_t late = 0;  // of those received
  std::vector<Silence> silences;
  Duration clock_uncertainty{};
  Duration delay{};
};

// UDP between the hosts of a run. It carries parcels, and beats that keep true time and show who is there.
// A parcel leaves early and waits at the far end until it is due, so the real delay between two hosts is
// part of the scenario's delay, not added to it.
class Trunk {
 public:
  using Accept = std::function<void(ByteView batch)>;

  Trunk(const HostList& hosts, std::vector<HostIndex> layout, Fd socket, TrueClock& clock);

  // Begins to beat, and to pass parcels to `accept` on a thread of its own.
  void start(Accept accept);
  // Sends those parcels of the batch that are for other hosts, and any that have waited long enough.
  // For any thread.
  void send(ByteView batch);

  // For the first host. The others set their clocks from its beats.
  void set_zero(Instant zero);
  bool keeps_time();
  Duration quiet_for(HostIndex host);
  bool is_in_touch(HostIndex host);
  TrunkTally tally();

 private:
  struct Beat {
    Instant sent;
    Instant your_last;  // kLongAgo if none has been heard
    Instant your_last_heard;
    Instant zero;  // of true time; kNever until it is known
  };
  struct Packet {
    HostIndex to = 0;
    Bytes bytes;
    Duration leave_at = Duration::max();
  };
  struct Far {
    Packet open;  // under `packing_`
    Beat beat{kLongAgo};
    Instant beat_heard = kLongAgo;
    OffsetGauge gauge;
    std::atomic<uint64_t> sent = 0;
    uint64_t received = 0;
  };

  void tick();
  void take_in(const Received& packet);
  void hear(HostIndex host, const Beat& beat, Instant at);
  void follow_first_host();
  void send_beats();
  std::optional<Silence> silence_of(HostIndex host, Instant until) const;

  HostList hosts_;
  std::vector<HostIndex> layout_;
  Fd socket_;
  TrueClock& clock_;
  Accept accept_;
  UdpReader reader_{kLargestMtu};
  std::mutex packing_;
  std::vector<Far> far_;
  std::vector<Silence> silences_;
  uint64_t late_ = 0;
  Instant beat_at_ = kLongAgo;
  bool keeps_time_ = false;
  Duration uncertainty_{};
  std::optional<Ticker> ticker_;
};

}  // namespace tidemesh::lab
