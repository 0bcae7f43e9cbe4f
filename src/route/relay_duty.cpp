#include "route/relay_duty.h"

#include <utility>

namespace tidemesh {
namespace {

constexpr size_t kMaxDuties = 128;
constexpr Duration kLongestSilence = 5s;
constexpr Duration kLinkRenewal = 500ms;
constexpr Duration kReportRenewal = 4s;
constexpr int kDelayChangeWorthReportingMs = 8;
constexpr Duration kOfferMayWait = 30ms;
// A distributor with a large audience has many relays, and sends most of them nothing in a tenth of a second.
// So that offers grow with the work and not with the region, those doze. In a small region they do not: a
// dozing relay's death is noticed later, and among a few relays its stale offer unsettles the price.
constexpr size_t kDozeAboveSeats = 64;
// So does one that many have recruited, while its price is next to nothing.
constexpr size_t kDozeAboveDuties = 8;
constexpr float kDozeBelowLoad = 0.5f;
constexpr int kReviewsPerDoze = 3;
constexpr Duration kUnhurried = 130ms;
// What a relay offers as it leaves. An offer of nothing would be refused, with the rest of its datagram.
constexpr Rate kTokenCapacity = Rate::from_kbps(1);
// Of the capacity that it offers, a relay promises any one distributor this much. More is carried if there is
// room.
constexpr double kShareOfOne = 0.25;
constexpr Duration kDeclineLasts = 30s;
// With this many links a relay opens no more to its seats, and it lets those go at a few more.
constexpr size_t kMostLinksForFarSeats = 160;
constexpr size_t kMostLinksForNearSeats = 210;
constexpr size_t kLinkLoyalty = 50;
constexpr Duration kNearSeatWithin = 20ms;  // beyond the nearest neighbour

}  // namespace

void RelayDuty::handle_roster(Instant now, Peer from, Roster roster) {
  if (roster.seats.empty()) {
    duties_.erase_if([&](const Duty& duty) { return duty.distributor == from; });
    return;
  }
  const bool is_new = !duties_.find(from);
  if (is_new && duties_.size() >= kMaxDuties) return;
  Duty& duty = duties_.obtain(from, from);
  duty.roster = std::move(roster);
  duty.reported_ms.clear();
  open_links(now, duty);
  report(now, duty);
  if (is_new) context_.send(from, offer());
}

void RelayDuty::handle_decline(Instant now, Peer from, const Decline& decline) {
  const std::optional<Peer> distributor = context_.mesh.find(decline.distributor);
  Duty* duty = distributor ? duties_.find(*distributor) : nullptr;
  if (!duty || !contains(duty->seats, from)) return;
  declined_until_[{*distributor, from}] = now + kDeclineLasts;
  std::ranges::replace(duty->seats, std::optional{from}, std::optional<Peer>{});
}

void RelayDuty::forget(Peer peer) {
  std::erase_if(declined_until_,
                [&](const auto& entry) { return entry.first.first == peer || entry.first.second == peer; });
  duties_.erase_if([&](const Duty& duty) { return duty.distributor == peer; });
  for (Duty& duty : duties_) std::ranges::replace(duty.seats, std::optional{peer}, std::optional<Peer>{});
}

void RelayDuty::review(Instant now) {
  std::erase_if(declined_until_, [&](const auto& entry) { return entry.second < now; });
  duties_.erase_if([&](const Duty& duty) {
    return now - context_.mesh.link(duty.distributor).heard_at > kLongestSilence;
  });
  for (Duty& duty : duties_) {
    if (now - duty.linked_at >= kLinkRenewal) open_links(now, duty);
    report(now, duty);
    renew_offer(duty);
  }
}

void RelayDuty::renew_offer(Duty& duty) {
  const bool sparing = duty.seats.size() > kDozeAboveSeats || context_.crossing_load > 0 ||
                       context_.health().thrift() == 1 ||
                       (duties_.size() > kDozeAboveDuties && context_.priced_load() < kDozeBelowLoad);
  const bool dozing = !std::exchange(duty.worked, false) && sparing && !context_.leaving();
  const bool was_dozing = duty.reviews_to_doze > 0;
  if (dozing && was_dozing && --duty.reviews_to_doze > 0) return;
  duty.reviews_to_doze = dozing ? kReviewsPerDoze : 0;
  Offer renewed = offer();
  renewed.dozing = dozing;
  context_.send(duty.distributor, renewed, dozing && was_dozing ? kUnhurried : kOfferMayWait);
}

RelayDuty::Work RelayDuty::take_work(Instant now, Peer distributor, ByteView seats, size_t packet_bytes) {
  Duty* duty = duties_.find(distributor);
  if (!duty) return {};
  duty->worked = true;
  Work work;
  for (const uint8_t seat : seats) {
    const std::optional<Peer> peer = seat < duty->seats.size() ? duty->seats[seat] : std::nullopt;
    if (peer && !contains(work.to, *peer)) work.to.push_back(*peer);
  }
  const Rate share = std::max(context_.uplink.capacity * kShareOfOne, kTokenCapacity);
  const Duration takes = share.time_for(static_cast<double>(packet_bytes * work.to.size()));
  work.beyond_share = duty->paid_until > now + context_.deadline / 2;
  duty->paid_until = std::min(std::max(duty->paid_until, now) + takes, now + context_.deadline);
  return work;
}

void RelayDuty::open_links(Instant now, Duty& duty) {
  Mesh& mesh = context_.mesh;
  duty.linked_at = now;
  duty.seats.clear();
  mesh.want_link(now, duty.distributor);
  for (const RunTag run : duty.roster.seats) {
    std::optional<Peer>& peer = duty.seats.emplace_back(mesh.find(run));
    if (peer && declined_until_.contains({duty.distributor, *peer})) peer.reset();
    if (peer && mesh.could_link(*peer) && has_room_for_link(*peer))
      mesh.want_loose_link(now, *peer, duty.distributor);
  }
}

// Its distributor is told of each seat that it cannot reach, and draws others for those.
bool RelayDuty::has_room_for_link(Peer seat) const {
  const Mesh& mesh = context_.mesh;
  const size_t loyalty = mesh.link(seat).up ? kLinkLoyalty : 0;
  if (mesh.linked().size() < kMostLinksForFarSeats + loyalty) return true;
  return mesh.linked().size() < kMostLinksForNearSeats + loyalty &&
         mesh.likely_rtt(seat).value_or(Duration::max()) <= context_.nearest() + kNearSeatWithin;
}

void RelayDuty::report(Instant now, Duty& duty) {
  SeatDelays report{.version = duty.roster.version};
  bool changed = duty.reported_ms.size() != duty.seats.size();
  for (const std::optional<Peer>& peer : duty.seats) {
    int delay_ms = SeatDelays::kUnreachable;
    if (peer && context_.mesh.link(*peer).up) {
      delay_ms = static_cast<int>(std::min(to_ms(context_.mesh.link(*peer).way_out()) + 0.5, delay_ms - 1.0));
    }
    changed = changed ||
              std::abs(delay_ms - duty.reported_ms[report.delays_ms.size()]) >= kDelayChangeWorthReportingMs;
    report.delays_ms.push_back(static_cast<uint8_t>(delay_ms));
  }
  if (!changed && duty.repeats_left == 0 && now - duty.reported_at < kReportRenewal) return;
  // News is said twice, since nothing acknowledges it. The answer to a roster is asked for again if lost.
  duty.repeats_left = changed && !duty.reported_ms.empty();
  duty.reported_ms = report.delays_ms;
  duty.reported_at = now;
  context_.send(duty.distributor, std::move(report), changed ? Duration{} : kUnhurried);
}

Offer RelayDuty::offer() const {
  return context_.leaving() ? Offer{.capacity = kTokenCapacity} : context_.uplink;
}

}  // namespace tidemesh
