#include "guest/guests.h"
#include "mesh/announcement.h"

// What a seat here costs, and when a guest is referred elsewhere.
namespace tidemesh::guest {
namespace {

// Two large tiles and fourteen small. It is booked for a guest whose wishes cannot be known yet.
constexpr Rate kUsualSeat = Rate::from_kbps(2800);
// A guest's camera leaves its host once for each region that watches.
constexpr size_t kCopiesOfACamera = 12;
// Its key frames take five times that, and have no time to wait. So where hosts are plenty, it books more.
constexpr size_t kMostCopies = 5 * kCopiesOfACamera;
constexpr size_t kMembersForEachCopy = 12;
// The rest of what a host sends to members moves to other relays as its guests grow.
constexpr double kRelayingThatStays = 0.3;
// Of the seat of a guest who keeps this node ready. Were that free, all of a host's guests would pick the
// same standby, and overfill it when their host died. See journal/surge.md.
constexpr double kStandbysShare = 0.3;
// Of the room. Anybody with the link can stand by.
constexpr double kMostForStandbys = 0.3;
// With fewer cameras than this on, what guests watch says little about what they will.
constexpr size_t kTellingCameras = 6;
// Of an open host, for a guest who can reach the others too. It is less than the way to the next town.
constexpr Duration kSurcharge = 6ms;
// Of a host that has to be admitted itself. Any other is better.
constexpr Duration kLastResort = 500ms;
// Of the room. Below this, no other host's price can be enough lower to be worth a move.
constexpr double kCrowdedAbove = 0.6;
// A node whose nearest peer is further is alone in its town, and need not have a slow line.
constexpr Duration kLongestLastMile = 12ms;
constexpr double kKeyFrameBytes = 12'000;
// Fibre has about 7 ms, and a cable line 14.
constexpr Duration kSlowHostAbove = 10ms;

}  // namespace

// A guest's word counts only before it is taken in.
Rate Guests::need_of(const Guest& guest) const {
  if (!guest.is_here()) return guest.stated_need;
  const Rate camera = guest.intake.camera ? guest.intake.camera->max : Rate{};
  const size_t copies =
      std::clamp(context_.mesh.members().size() / kMembersForEachCopy, kCopiesOfACamera, kMostCopies);
  return (camera + std::min(guest.intake.thumbnail, camera)) * static_cast<double>(copies) +
         (guest.seat ? guest.seat->need() : Rate{});
}

Rate Guests::room() const { return room_in(context_.uplink.capacity_with_guests()); }

Rate Guests::booking_of(const Guest& guest) const {
  const bool is_telling =
      need_of(guest) > Rate{} && context_.mesh.cameras() + guests_cameras_ >= kTellingCameras;
  return is_telling ? need_of(guest) : std::max(need_of(guest), kUsualSeat);
}

// Those who wait or have been removed are sent no media, so they need none of the room.
Demand Guests::demand_without(const Guest* guest) const {
  Demand demand{.booked = (context_.uplink.upload() - upload_) * kRelayingThatStays};
  for (const auto& [id, other] : guests_) {
    if (other.seat) demand.speech = std::max(demand.speech, other.seat->speech());
    if (&other == guest || !other.is_here() || other.is_local ||
        meeting_.standing(other.hosting->pass.who) != meeting::Standing::admitted)
      continue;
    ++demand.seats;
    demand.booked = demand.booked + booking_of(other);
  }
  return demand;
}

bool Guests::is_full_for(const Guest& guest) const {
  return count() + (guest.is_here() ? 0 : 1) > (guest.is_local ? most_with_local_ : most_);
}

// Whoever is furthest from being let in, and came last, if that one's place would do.
std::optional<GuestId> Guests::giving_way_to(const Guest& guest, meeting::Standing standing) const {
  if (guest.is_here() || count() > (guest.is_local ? most_with_local_ : most_)) return std::nullopt;
  std::optional<std::tuple<meeting::Standing, Instant, GuestId>> worst;
  for (const auto& [id, other] : guests_) {
    if (!other.is_here() || admitted(other) != nullptr) continue;
    const std::tuple rank{meeting_.standing(other.hosting->pass.who), other.arrived_at, id};
    if (std::get<meeting::Standing>(rank) > standing && (!worst || rank > *worst)) worst = rank;
  }
  return worst ? std::optional{std::get<GuestId>(*worst)} : std::nullopt;
}

std::optional<Duration> Guests::price_for(const Guest& guest, meeting::Standing standing) const {
  if (!meeting_.may(meeting::Deed::seat_guests) || (is_full_for(guest) && !giving_way_to(guest, standing)))
    return std::nullopt;
  if (!guest.is_here() && !meeting_.can_seat_more()) return std::nullopt;
  if (guest.is_local) return 0ms;
  Demand demand = demand_without(&guest);
  ++demand.seats;
  Rate standing_by;
  for (const auto& [id, other] : guests_) {
    if (&other != &guest && !other.hosting) standing_by = standing_by + std::min(need_of(other), kUsualSeat);
  }
  demand.booked =
      demand.booked + booking_of(guest) + std::min(standing_by * kStandbysShare, room() * kMostForStandbys);
  std::optional<Duration> price = price_of(demand, room(), context_.deadline);
  if (!price) return std::nullopt;
  const bool is_kept = context_.mesh.self().reach <= Reach::open && !guest.open_only;
  return *price + own_delay() + (is_kept ? kSurcharge : 0ms) + (meeting_.is_admitted() ? 0ms : kLastResort);
}

// What this node's line adds to a frame's way beyond the guest's round trip, even while it is idle.
Duration Guests::own_delay() const {
  return std::min(context_.mesh.hidden_queue().nearest_rtt() / 2, kLongestLastMile) +
         context_.uplink.capacity_with_guests().time_for(kKeyFrameBytes);
}

void Guests::refer_to_nearer(Instant now, GuestId id, Guest& guest) {
  // Whoever only keeps this node ready is not listening, beyond its first moments.
  if (!guest.greeted || guest.is_owed_doors || (!guest.is_here() && guest.was_handed_on)) return;
  const std::optional<Duration> rtt = guest.downlink.rtt();
  if (!rtt || !may_know_doors(guest)) return;
  guest.was_handed_on = true;
  std::vector<Door> doors = guest.referrals.poll_nearer(now, context_.mesh, random_, *rtt, guest.open_only,
                                                        guest.intake.camera.has_value());
  // Once as it comes, and once as its camera starts, while a move still costs little.
  if (guest.is_here() && own_delay() > kSlowHostAbove &&
      guest.referrals.poll_neighbours(guest.intake.camera.has_value()))
    std::ranges::copy(draw_near_doors(context_.mesh, random_, guest.open_only), std::back_inserter(doors));
  if (!doors.empty()) tell(id, Refer{std::move(doors)});
}

// One guest in a tick, and only as many as have to go, or they would all crowd the next host. Those who can
// reach any host are asked first. A move would cost the viewers of one who sends, so it stays.
void Guests::make_room(Instant now) {
  const Rate booked = demand_without(nullptr).booked;
  Rate excess = booked - room() * kCrowdedAbove;
  const bool is_crowded = excess > Rate{};
  std::vector<std::tuple<bool, Instant, GuestId>> candidates;
  for (auto& [id, guest] : guests_) {
    if (admitted(guest) == nullptr || guest.is_local) continue;
    if (!is_crowded) guest.referrals.note_room();
    if (guest.referrals.may_be_leaving(now)) excess = excess - booking_of(guest);
    const bool stays = is_source(*admitted(guest)) && guest.seat && guest.seat->held_back().empty();
    if (guest.referrals.may_be_asked(now) && !stays)
      candidates.emplace_back(guest.open_only, guest.referrals.asked_at(), id);
  }
  if (excess <= Rate{} || candidates.empty()) return;
  const auto id = std::get<GuestId>(std::ranges::min(candidates));
  Guest& guest = guests_.at(id);
  guest.referrals.note_asked(now);
  if (!may_know_doors(guest)) return;
  // After a failure the strongest neighbours are as crowded, so one who is losing tiles is shown more.
  const bool is_short = booked > room() && guest.seat && !guest.seat->held_back().empty();
  tell(id, Refer{draw_near_doors(context_.mesh, random_, guest.open_only,
                                 is_short ? 2 * kNearDoors : kNearDoors)});
}

}  // namespace tidemesh::guest
