#pragma once

#include "estimate/dispersion.h"
#include "mesh/mesh.h"

namespace tidemesh {

// Carries probes: sends this node's and collects the reports of them, and answers other nodes'.
class Probes {
 public:
  explicit Probes(Mesh& mesh) : mesh_(mesh) {}

  // Whether the payload was part of a probe, a report of one, or a request for one.
  bool handle_payload(Instant now, Instant arrived, Peer from, ByteView payload);

  // Whether there are peers enough to probe the uplink with.
  bool can_probe(Instant now);
  // Packets of these sizes go to several neighbours in turn, so that no one downlink is the limit.
  void start(Instant now, std::span<const size_t> sizes);
  // They must leave back to back, whatever the pace.
  bool is_sending() const { return next_ < probe_.size(); }
  bool poll_probe(Instant now, Datagram& out);
  // The probe, once its reports are in or overdue.
  std::optional<std::vector<ProbeDatagram>> poll_result(Instant now);

  // To probe the downlink: asks the nearest few for that much padding between them. `lasting` is for a trial,
  // which goes on asking.
  void ask_for(size_t bytes, bool lasting);
  // Those requests, reports, and padding that others asked for. They keep to the pace.
  bool has_transmit() const { return !letters_.empty() || owed_ > 0; }
  bool poll_transmit(Instant now, Datagram& out);

 private:
  std::vector<Peer> candidates() const;
  std::vector<Peer> with_upload_to_spare() const;
  bool has_candidates() const;
  std::vector<Peer> take_turns(const std::vector<Peer>& all, size_t count);
  void note_arrival(Instant arrived, Peer from, uint16_t number);
  void handle_report(Instant now, Peer from, Reader& in);

  Mesh& mesh_;
  Instant first_peer_at_ = kNever;
  size_t turn_ = 0;

  std::vector<Peer> lanes_;
  std::vector<std::optional<uint32_t>> origins_;  // of each lane's arrival times
  std::vector<ProbeDatagram> probe_;
  uint16_t first_number_ = 0;
  size_t next_ = 0;
  size_t reported_ = 0;
  Instant done_at_;

  std::vector<std::pair<Peer, Bytes>> letters_;
  Peer owed_to_{};
  size_t owed_ = 0;
  size_t owed_bytes_ = 0;  // in each
  Instant obliging_from_ = kLongAgo;
};

}  // namespace tidemesh
