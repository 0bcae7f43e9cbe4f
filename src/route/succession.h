#pragma once

#include "route/audience.h"
#include "route/context.h"
#include "route/gateways.h"

namespace tidemesh {

// A gateway's own part in keeping the choice of gateways good: it advertises its streams, names a standby
// for each, and hands a stream over to merge with another gateway, to a cheaper one, or to leave.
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
  Plan plan_for(Instant now, const StreamRoute& stream, Rate demand);
  std::optional<RunTag> choose_deputy() const;
  std::optional<Peer> senior_twin(const StreamRoute& stream) const;
  Cost gain_of_handover(const StreamRoute& stream, Peer standby, Rate demand) const;
  void advertise();
  void send_advert(Advert advert, const std::vector<Peer>& hearers);

  RouteContext& context_;
  const Gateways& gateways_;
  const RelayPool& pool_;
  Audience& audience_;
  Advert last_news_;
  size_t adverts_ = 0;
  size_t adverts_since_news_ = 0;
  std::vector<Peer> steady_hearers_;  // sorted
};

}  // namespace tidemesh
