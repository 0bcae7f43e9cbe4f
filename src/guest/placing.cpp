#include "base/ramp.h"
#include "governor/governor.h"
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
// A bridge keeps lines free beyond these, for callers who are keying in the PIN.
constexpr size_t kMostLocalGuests = 64;
// The rest of what a host sends to members moves to other relays as its guests grow.
constexpr double kRelayingThatStays = 0.3;
// Of the seat of a guest who keeps this node ready, which those who sit here leave free. See
// journal/surge.md.
constexpr double kStandbysShare = 0.3;
// Of the room. Anybody with the link can stand by.
constexpr double kMostForStandbys = 0.3;
constexpr Rate kMostCopiesOfAStandby = Rate::from_kbps(30'000);
// A standby is priced beside all the others of its host, and this share of the rest. The price must outweigh
// the way to another town: with two fifths of this slope, narrow lines took about as many orphans as before.
constexpr double kShareOfOtherHosts = 0.3;
constexpr double kOverbookedFrom = 0.7, kOverbookedAt = 1.5;
constexpr double kPriceOfOverbooking = 0.8;  // in deadlines
// Of the deadline. Without it some stood by across an ocean, and then missed most frames.
constexpr double kFurthestStandby = 0.45;
// A line that is younger than this may be of a guest who has been referred here.
constexpr Duration kLooksFor = 1500ms;
constexpr double kShareOfLookers = 0.3;
constexpr Duration kWaryFor = 15s;
constexpr double kWaryDownTo = 0.8;
// Of what a camera pays for its host's stalls.
constexpr double kViewersShareOfStalls = 0.7;
// With fewer cameras than this on, what guests watch says little about what they will.
constexpr size_t kTellingCameras = 6;
// Of an open host, for a guest who can reach the others too. It is less than the way to the next town.
constexpr Duration kSurcharge = 6ms;
// Of a host that has to be admitted itself. Any other is better.
constexpr Duration kLastResort = 500ms;
// Of the room. Below this, no other host's price can be enough lower to be worth a move.
constexpr double kCrowdedAbove = 0.6;
constexpr double kUsable = 0.85;  // of a line
// Of the copies of a host's cameras. With all of them, wide hosts seemed full at 60%, and narrow ones
// overflowed.
constexpr double kShareOfCameras = 0.35;
// A machine that cannot keep up is as dear as a line that is short.
constexpr double kFullnessOfAStrainedHost = 1.2;
// For a guest in a pod. Elsewhere it would be served directly until its links were open.
constexpr Duration kWorthStaying = 10ms;
constexpr Duration kShortageIsNewsAfter = 5s;
// A node whose nearest peer is further is alone in its town, and need not have a slow line.
constexpr Duration kLongestLastMile = 12ms;
constexpr double kKeyFrameBytes = 12'000;
// Of its camera. With half of that, real-call's speaker stayed at a host of 60 Mbit/s beside one of 220.
constexpr Duration kKeyFrameCopiesHold = 150ms;
// In deadlines, for each share of the time that a host stalls. All of a camera's viewers wait with it.
constexpr double kPriceOfStalls = 2;
// Fibre has about 7 ms, and a cable line 14.
constexpr Duration kSlowHostAbove = 10ms;

Rate camera_of(const Intake& intake) {
  const Rate camera = intake.camera ? intake.camera->max : Rate{};
  return camera + std::min(intake.thumbnail, camera);
}

// By the one figure that every node is told, so that all price a camera alike.
Rate copies_in(Rate need) { return need > kLargestSeat ? need - kUsualSeat : Rate{}; }

}  // namespace

// A guest's word counts only before it is taken in.
Rate Guests::need_at(const Guest& guest, double cost_factor) const {
  if (!guest.is_here()) return guest.stated_need;
  const size_t copies =
      std::clamp(context_.mesh.members().size() / kMembersForEachCopy, kCopiesOfACamera, kMostCopies);
  return camera_of(guest.intake) * static_cast<double>(copies) +
         (guest.seat ? guest.seat->need() * cost_factor : Rate{});
}

Rate Guests::watched_by(const Guest& guest) const {
  if (!guest.is_here()) return guest.stated_need;
  if (!guest.seat) return std::min(guest.stated_need, kUsualSeat);
  return guest.downlink.within_limit(guest.seat->need()) * cost_factor(guest);
}

Rate Guests::room() const { return room_in(capacity()); }

Rate Guests::booking_of(const Guest& guest) const {
  const bool is_telling =
      need_of(guest) > Rate{} && context_.mesh.cameras() + guests_cameras_ >= kTellingCameras;
  return is_telling ? need_of(guest) : std::max(need_of(guest), kUsualSeat);
}

// Those who wait or have been removed are sent no media, so they need none of the room.
Demand Guests::demand_of(const Guest& guest) const {
  if (!guest.hosting) {
    const Rate seat = std::min(need_of(guest), kUsualSeat);
    const Rate copies = std::min(copies_in(need_of(guest)), kMostCopiesOfAStandby) * kShareOfCameras;
    return {.standing_by = seat + copies,
            .looking = tick_.next() < guest.last_hop.since() + kLooksFor ? seat : Rate{}};
  }
  if (!guest.is_here() || guest.is_local ||
      meeting_.standing(guest.hosting->pass.who) != meeting::Standing::admitted)
    return {};
  return {.seats = 1,
          .booked = booking_of(guest),
          .watched = watched_by(guest),
          .cameras = camera_of(guest.intake) * kCopiesOfACamera};
}

// Every ping asks for a price, so this is summed up only after a change, and at each tick.
Demand Guests::demand_without(const Guest* guest) const {
  if (!demand_) {
    demand_ = Demand{.booked = (context_.uplink.upload() - upload_) * kRelayingThatStays};
    standing_by_.clear();
    if (const Member& self = context_.mesh.self(); self.camera)
      demand_->cameras = self.ceiling * kCopiesOfACamera;
    for (const auto& [id, each] : guests_) {
      if (each.seat) demand_->speech = std::max(demand_->speech, each.seat->speech());
      demand_->add(each.counted = demand_of(each));
      if (!each.hosting)
        standing_by_[each.stated_host] = standing_by_[each.stated_host] + each.counted.standing_by;
    }
  }
  return guest ? demand_->without(guest->counted) : *demand_;
}

// Cameras need room whether or not they are being watched large just now, but seldom all at once.
double Guests::fullness_of(const Demand& demand) const {
  const Rate line = capacity() * kUsable;
  const double of_machine = context_.mesh.governor().health().thrift() * kFullnessOfAStrainedHost;
  return std::max({of_machine, demand.watched / most_for_seats(),
                   (demand.watched + demand.cameras * kShareOfCameras) / line});
}

// With that guest too. Guests who move do so in herds, by prices that are a round trip old. So a newcomer is
// priced beside those who are looking with it, and as if a shortage ended only slowly.
double Guests::fullness_for(const Guest& guest, Demand demand) const {
  const Rate copies = copies_in(need_of(guest));
  demand.cameras = demand.cameras + copies;
  if (copies > Rate{}) return fullness_of(demand);
  demand.watched = demand.watched + watched_by(guest);
  if (guest.is_here()) return fullness_of(demand);
  demand.watched = demand.watched + std::min(demand.looking * kShareOfLookers, room() * kMostForStandbys);
  const Instant now = tick_.next();
  const double lately =
      now < short_at_ + kWaryFor ? std::lerp(1.0, kWaryDownTo, to_ms(now - short_at_) / to_ms(kWaryFor)) : 0;
  return std::max(fullness_of(demand), lately);
}

size_t Guests::most_beside(const Guest& guest) const {
  if (!guest.is_local) return most_;
  const auto browsers = std::ranges::count_if(
      guests_, [](const auto& each) { return each.second.is_here() && !each.second.is_local; });
  return std::min(most_with_local_, static_cast<size_t>(browsers) + kMostLocalGuests);
}

bool Guests::is_full_for(const Guest& guest) const {
  return count() + (guest.is_here() ? 0 : 1) > most_beside(guest);
}

// Whoever is furthest from being let in, and came last, if that one's place would do.
std::optional<GuestId> Guests::giving_way_to(const Guest& guest, meeting::Standing standing) const {
  if (guest.is_here() || count() > most_beside(guest)) return std::nullopt;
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
  // Those who only watch make way for a camera, since their moves cost nobody else.
  const Rate copies = copies_in(need_of(guest));
  if (copies > Rate{}) {
    demand.booked = demand.booked * kShareOfCameras;
    demand.watched = {};
  }
  demand.booked = demand.booked + booking_of(guest) +
                  std::min(demand.standing_by * kStandbysShare, room() * kMostForStandbys);
  std::optional<Duration> price = price_of(demand, room(), context_.deadline);
  if (!price) return std::nullopt;
  if (guest.is_in_pod) price = std::max(*price - kWorthStaying, Duration{});
  const bool is_kept = context_.mesh.self().reach <= Reach::open && !guest.open_only;
  return *price + price_of_shortage(fullness_for(guest, demand), guest.is_here(), context_.deadline) +
         own_delay(guest) + price_of_remoteness(guest) + (is_kept ? kSurcharge : 0ms) +
         (meeting_.is_admitted() ? 0ms : kLastResort);
}

// By how full this node would be after a failure. A camera needs a near standby, and others make way for it.
Duration Guests::standby_price_for(const Guest& guest) const {
  if (guest.hosting || copies_in(need_of(guest)) > Rate{}) return 0ms;
  Demand demand = demand_without(&guest);
  const auto found = standing_by_.find(guest.stated_host);
  const Rate all = demand.standing_by + guest.counted.standing_by;
  const Rate together = found == standing_by_.end() ? Rate{} : found->second;
  demand.watched = demand.watched + together + (all - together) * kShareOfOtherHosts;
  const bool is_too_far = guest.downlink.rtt() > context_.deadline * kFurthestStandby;
  const double overbooked = is_too_far ? 1 : ramp(fullness_of(demand), kOverbookedFrom, kOverbookedAt);
  return from_ms(to_ms(context_.deadline) * kPriceOfOverbooking * overbooked);
}

// What this node's line adds to a frame's way beyond the guest's round trip, even while it is idle.
Duration Guests::own_delay(const Guest& guest) const {
  const Rate copies = copies_in(need_of(guest));
  const double stalls =
      context_.mesh.governor().health().waits().tail() * (copies > Rate{} ? 1 : kViewersShareOfStalls);
  return std::min(context_.mesh.hidden_queue().nearest_rtt() / 2, kLongestLastMile) +
         capacity().time_for(kKeyFrameBytes + copies.bytes_in(kKeyFrameCopiesHold)) +
         from_ms(to_ms(context_.deadline) * kPriceOfStalls * stalls);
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
  if (guest.is_here() && own_delay(guest) > kSlowHostAbove &&
      guest.referrals.poll_neighbours(guest.intake.camera.has_value()))
    std::ranges::copy(draw_near_doors(context_.mesh, random_, guest.open_only), std::back_inserter(doors));
  if (!doors.empty()) tell(id, Refer{std::move(doors)});
}

// Only as many as have to go, or they would all crowd the next host, and one in a tick unless tiles are being
// lost. Those who can reach any host are asked first, and of those the ones with no links to lose. A move
// would cost the viewers of one who sends, so it is asked last, and only if it loses tiles.
void Guests::make_room(Instant now) {
  const Demand demand = demand_without(nullptr);
  Rate excess = demand.booked - room() * kCrowdedAbove;
  Rate shortage = demand.watched - most_for_seats();
  const bool is_crowded = excess > Rate{}, is_short = shortage > Rate{};
  const bool has_become_short = is_short && now > short_at_ + kShortageIsNewsAfter;
  if (is_short) short_at_ = now;
  std::vector<std::tuple<bool, bool, bool, Instant, GuestId>> candidates;
  for (auto& [id, guest] : guests_) {
    if (admitted(guest) == nullptr || guest.is_local) continue;
    if (!is_crowded || has_become_short) guest.referrals.note_room();
    if (guest.referrals.may_be_leaving(now)) {
      excess = excess - booking_of(guest);
      shortage = shortage - watched_by(guest);
    }
    const bool sends = is_source(*admitted(guest));
    if (guest.referrals.may_be_asked(now) && !(sends && guest.seat && guest.seat->held_back().empty()))
      candidates.emplace_back(sends, guest.open_only, guest.is_linked, guest.referrals.asked_at(), id);
  }
  if (excess <= Rate{}) return;
  std::ranges::sort(candidates);
  for (const auto& [sends, is_walled, is_linked, asked_at, id] : candidates) {
    Guest& guest = guests_.at(id);
    guest.referrals.note_asked(now);
    // After a failure the nearest are as crowded, so one who is losing tiles is shown more, and further ones.
    if (may_know_doors(guest))
      tell(id, Refer{is_short ? draw_doors_with_room(context_.mesh, random_, guest.open_only)
                              : draw_near_doors(context_.mesh, random_, guest.open_only)});
    shortage = shortage - watched_by(guest);
    if (shortage <= Rate{}) break;
  }
}

}  // namespace tidemesh::guest
