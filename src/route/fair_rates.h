#pragma once

#include <map>

#include "control/target.h"
#include "route/context.h"
#include "route/relay_pool.h"
#include "wire/keys.h"

namespace tidemesh {

// Finds the rate that each camera's viewers can bear, and brings it to the source.
//
// A distributor tells its subscribers the fair rate of its uplinks. A viewer that hears of a shortage from
// several reports it, under a key that only it and the source share. The lowest reports travel up with the
// subscriptions, and the source goes by a quorum of them. So nobody can speak for an audience.
class FairRates {
 public:
  FairRates(RouteContext& context, const RelayPool& pool) : context_(context), pool_(pool) {}

  // Call ten times a second. Sets each stream's rates and reports.
  void review(Instant now);
  void forget(Peer peer) { keys_.erase(peer); }

  // For this node's own camera.
  const RateLimit& limit() const { return limit_; }
  // The share of the cameras it wants that this node's upstreams have room for, if any has said.
  std::optional<double> room() const;
  // The load that this node's processor shares with most of its upstreams'.
  double shared_processor_load() const { return processor_load_; }

 private:
  void measure_load_scale();
  void share_out_own_uplink(Instant now);
  void share_out_crossing();
  std::optional<Rate> told_rate(const StreamRoute& stream) const;
  void weigh_upstreams();
  void weigh_processors();
  std::optional<Rate> by_processors(const StreamRoute& stream) const;
  Rate own_opinion() const;
  std::optional<Rate> bearable(const StreamRoute& stream) const;
  void gather_reports(Instant now, StreamRoute& stream);
  RateReport own_report(Instant at_source, const StreamRoute& stream, Rate rate);
  RateLimit judge_reports(Instant now, const StreamRoute& camera);
  bool is_genuine(Instant now, StreamId stream, const RateReport& report);
  uint32_t tag_of(Peer other, StreamId stream, const RateReport& report, int64_t period);

  RouteContext& context_;
  const RelayPool& pool_;
  Instant reviewed_at_ = kLongAgo;
  Rate usual_control_;
  double cut_ = 1;  // the share of their load that the cameras mean to keep
  double processor_load_ = 0;
  // No one upstream is believed below these.
  std::optional<Rate> least_at_relays_;

  std::map<Peer, Key> keys_;
  RateLimit limit_;
};

}  // namespace tidemesh
