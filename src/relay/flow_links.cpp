#include "relay/flow_links.h"

namespace tidemesh {
namespace {

// A gateway runs fuller than its relays by choice.
constexpr double kFullerByChoice = 0.15;
// On the scale of Parcel::leave_by: after speech and trunks, and before what only one viewer waits for.
constexpr Duration kGatewayLead = 50ms;
constexpr Duration kRepairLead = 60ms;

}  // namespace

flow::Outflow::Child child_on_link(const Mesh& mesh, Peer peer) {
  const LinkView& link = mesh.link(peer);
  return {.peer = peer,
          .path = link.way_out(),
          .round_trip = link.rtt,
          .onward = kUsualDoubt,
          .loss = link.loss_out};
}

Harm price_of_combinations(Uplink& uplink) { return symbol_price(uplink.state().load - kFullerByChoice, 1); }

void FlowPost::post(Instant now, const FlowTerms& terms) {
  using Kind = flow::Outflow::Send::Kind;
  for (flow::Outflow::Send& send : sends_) {
    const Parcel::Purpose purpose = send.kind == Kind::bundle  ? Parcel::Purpose::needed
                                    : send.kind == Kind::again ? Parcel::Purpose::repair
                                                               : Parcel::Purpose::parity;
    if (send.kind == Kind::bundle) uplink_.carry(terms.following, send.record->size());
    last_turn_ = std::max(last_turn_ + 1us, now);
    const Instant leave_by = last_turn_ + terms.lag - (terms.from_gateway ? kGatewayLead : 0ms);
    uplink_.send(now, {send.to, purpose, leave_by - (send.kind == Kind::again ? kRepairLead : 0ms),
                       send.expires, std::move(send.record)});
  }
  sends_.clear();
}

}  // namespace tidemesh
