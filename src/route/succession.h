#pragma once

#include "route/audience.h"
#include "route/context.h"
#include "route/gateways.h"

namespace tidemesh {

// A gateway's own part in keeping the choice of gateways good: it advertises its streams, names a standby
// for each, and hands a stream over to merge with another gateway, to even out load, or to leave.
class Succession {
 public:
  Succession(RouteContext& context, const Gateways& gateways, const RelayPool& pool, Audience& audience)
      : context_(context), gateways_(gateways), pool_(pool), audience_(audience) {}

  // Call twice a second, and on leaving.
  void review(Instant now);
  // Whether the next review should not wait for its turn.
  bool urgent() const;

 private:
  struct Plan {
    std::optional<Peer> standby;
    Handover handover = Handover::none;
  };

  bool swamped() const;
  void judge_room(Instant now);
  Plan plan_for(Instant now, const StreamRoute& stream, float load);
  std::optional<RunTag> choose_deputy() const;
  bool kept_for_the_walled() const;
  std::optional<Peer> make_way_for_the_walled(Instant now, const StreamRoute& stream);
  bool feeds_only_the_walled(const StreamRoute& stream) const;
  Plan plan_for_the_walled(const StreamRoute& stream, Handover asked);
  std::optional<Peer> senior_twin(const StreamRoute& stream) const;
  bool lighter_at(Peer standby, const StreamRoute& stream, float load) const;
  float own_load() const;
  bool open_to_more(const StreamRoute& stream) const;
  void advertise(float load);

  RouteContext& context_;
  const Gateways& gateways_;
  const RelayPool& pool_;
  Audience& audience_;
  Instant shed_at_ = kLongAgo;
  Instant busy_at_ = kLongAgo;
  bool overloaded_ = false;
};

}  // namespace tidemesh
