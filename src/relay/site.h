#pragma once

#include <map>

#include "mesh/mesh.h"
#include "relay/site_report.h"

namespace tidemesh {

// The members that share this node's LAN and line, and how they share it. docs/sites.md tells the whole.
//
// One of them is the site's gateway. It takes every stream from outside and passes it on over the LAN, it
// alone measures the line, and it has all of the upload that the others do not need. So the meeting sees a
// site as one member and its cameras. Each votes for whoever has the most votes, so a newcomer changes
// nothing and the loss of the gateway costs one silence.
class Site {
 public:
  explicit Site(Mesh& mesh) : mesh_(mesh) {}

  // For each datagram that goes up the line. Returns its bytes and those that the others have probably sent
  // since the one before, which is what an estimator of the line must count.
  size_t on_sent(Instant now, size_t bytes);
  void on_received(size_t bytes) { bytes_received_ += bytes; }
  // Over the last second or so.
  Rate others_receiving() const { return others_receiving_; }
  Rate others_sending() const { return others_sending_; }

  void handle(Instant now, Peer from, SiteReport report) { others_[from] = {std::move(report), now}; }
  void forget(Peer peer);
  void leave() { leaving_ = true; }
  // What this node will report, for its other parts to keep up to date.
  SiteReport& own() { return own_; }
  // Votes anew, and returns true, if it is time to send that to all on the site.
  bool review(Instant now);

  // Nothing if it is this node, as it is for a node that has its line to itself.
  std::optional<Peer> gateway() const { return gateway_; }
  // The gateway's latest, which may be this node's own.
  const SiteReport& gateways_report() const { return gateway_ ? others_.at(*gateway_).report : own_; }

  // Of all together. There is no cap unless each has one.
  std::optional<Rate> cap() const;
  Rate reserved() const;
  // The cameras that must come down the line, those first that matter most to most.
  std::vector<StreamId> wanted() const;
  // This node's part of a rate that all share, within its own cap.
  Rate part_of(Rate whole) const;

 private:
  struct Other {
    SiteReport report;
    Instant heard_at;

    bool is_heard(Instant now) const;
  };

  void sum_up_traffic(Instant now);
  bool reaches_outside(Instant now);
  Handicap own_handicap() const;
  void choose_gateway(Instant now);

  Mesh& mesh_;
  SiteReport own_;
  std::map<Peer, Other> others_;
  std::optional<Peer> gateway_;
  Rate others_sending_;
  Rate others_receiving_;
  size_t bytes_received_ = 0;
  size_t bytes_sent_ = 0;  // since the last report
  Instant sent_at_ = kLongAgo;
  Instant reported_at_ = kLongAgo;
  size_t probes_ = 0;
  bool leaving_ = false;
};

}  // namespace tidemesh
