#include "guest/guests.h"

// Far partners, whose last hop has more time: see journal/far-partners.md.
namespace tidemesh::guest {
namespace {

// Of the deadline, for a round trip. Few frames come in time from further away.
constexpr double kOutOfReachAbove = 1.2;
// For a host that has the whole meeting out of reach: more than any round trip that an extension covers.
constexpr Duration kPriceOutOfReach = 1s;
constexpr double kSenderWeight = 5;
constexpr Duration kRemotenessLasts = 1s;
// Of the meeting. A host that misses more sends its far partners on, near as they may be.
constexpr double kTooRemoteAbove = 0.3;
// For its padding to pass.
constexpr int kRoundTripsToOpen = 3;
// A handshake of seven round trips, and losses. One who comes through a web door never has a lane.
constexpr Duration kLaneComesWithin = 7s;

}  // namespace

// A host in the partner's own town is as late as the partner, and no extension covers the way to it.
void Guests::measure_remoteness(Instant now) {
  if (now < remoteness_measured_at_ + kRemotenessLasts) return;
  remoteness_measured_at_ = now;
  const Mesh& mesh = context_.mesh;
  double all = 1, out_of_reach = 0;
  for (const Peer peer : mesh.members()) {
    const std::optional<Duration> rtt = mesh.likely_rtt(peer);
    if (!rtt) continue;
    const double weight = mesh.member(peer).camera || mesh.member(peer).microphone ? kSenderWeight : 1;
    all += weight;
    if (*rtt > context_.deadline * kOutOfReachAbove) out_of_reach += weight;
  }
  remoteness_ = out_of_reach / all;
}

Duration Guests::price_of_remoteness(const Guest& guest) const {
  return guest.is_far() ? from_ms(to_ms(kPriceOutOfReach) * remoteness_) : 0ms;
}

void Guests::refer_if_too_remote(Instant now, GuestId id, Guest& guest) {
  if (!guest.is_far() || !guest.is_here() || remoteness_ < kTooRemoteAbove || !may_know_doors(guest) ||
      !guest.referrals.may_be_asked(now))
    return;
  guest.referrals.note_asked(now);
  tell(id, Refer{draw_doors(context_.mesh, random_, guest.open_only)});
}

// On so long a line pictures would fill the first connection's window. Its pings would then wait, and the
// guest would take this node for deaf, and move on, again and again.
void Guests::follow_far_lane(Instant now, Guest& guest) {
  const Duration opening = guest.downlink.rtt().value_or(0ms) * kRoundTripsToOpen;
  guest.awaits_lane =
      guest.is_far() && now < guest.arrived_at + kLaneComesWithin && now - opening < guest.lane_at;
}

// Its sender may have been muted, moved or removed while a frame waited.
void Guests::release_held(Instant now) {
  if (now < release_at_) return;
  release_at_ = kNever;
  for (auto& [id, guest] : guests_) {
    while (std::optional<HeldFrames::Held> held = guest.intake.held.poll(now)) {
      const GuestMember* member = admitted(guest);
      if (member && meeting_.may_send(*member, held->track))
        pass_on(now, guest, held->track, held->number, std::move(held->frame));
    }
    release_at_ = std::min(release_at_, guest.intake.held.next_wake());
  }
}

}  // namespace tidemesh::guest
