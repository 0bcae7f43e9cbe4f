#pragma once

#include "route/audience.h"
#include "route/context.h"
#include "route/gateways.h"

namespace tidemesh {

// A gateway's own part in keeping the choice of gateways good: it advertises its streams, names a standby
// for each, and hands a stream over to merge with another gateway, to even out load, or to leave.
class Succession {
 public:
  Succession(RouteContext& context, const Gateways& gateways, Audience& audience)
      : context_(context), gateways_(gateways), audience_(audience) {}

  // Call twice a second, and on leaving.
  void review(Instant now);

 private:
  struct Plan {
    std::optional<Peer> standby;
    Handover handover = Handover::none;
  };

  Plan plan_for(Instant now, const StreamRoute& stream, float load);
  std::optional<Peer> senior_twin(const StreamRoute& stream) const;
  bool lighter_at(Peer standby, const StreamRoute& stream, float load) const;
  float own_load() const;
  void advertise(float load);

  RouteContext& context_;
  const Gateways& gateways_;
  Audience& audience_;
  Instant shed_at_ = kLongAgo;
};

}  // namespace tidemesh
