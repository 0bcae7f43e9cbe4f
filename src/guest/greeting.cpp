#include "guest/doors.h"
#include "guest/guests.h"

// What a guest is told while it chooses a host.
namespace tidemesh::guest {
namespace {

constexpr Duration kCompanyLasts = 50ms;
// For the part of a round trip that is spent at its two ends.
constexpr Duration kAnswerTime = 1ms;
// A guest who asks later than this after it was last offered a seat knows that there is none.
constexpr Duration kOfferLasts = 2s;

}  // namespace

void Guests::greet(GuestId id, Guest& guest, const Hello& hello) {
  if (!same_secret(hello.proof, hello_for(context_.secret, guest.connection).proof)) {
    ++context_.counters.bad_messages;
    return;
  }
  if (guest.greeted && guest.is_outdated != (hello.version != kVersion)) return;
  guest.is_outdated = hello.version != kVersion;
  const bool is_first = !std::exchange(guest.greeted, true);
  guest.open_only = hello.open_only;
  if (!guest.hosting) guest.extension = hello.extension;
  send_greeting(id, guest);
  if (is_first && has_new_deadline_ && !guest.is_outdated) tell(id, NewDeadline{context_.deadline});
}

void Guests::answer(Instant now, GuestId id, Guest& guest, Ping ping) {
  guest.spoke_at = now;
  if (now >= company_measured_at_ + kCompanyLasts) {
    company_ = company_meter_.measure(now, context_.mesh, senders_.senders());
    company_measured_at_ = now;
  }
  if (!guest.company || differs(*guest.company, company_)) tell(id, *(guest.company = company_));
  // Its lanes, and its way back from a new address, are opened through those.
  const Member& self = context_.mesh.self();
  if (guest.referrals.poll_new_anchors(self.anchors) && self.reach == Reach::cone) send_greeting(id, guest);
  if (guest.is_far()) measure_remoteness(now);
  if (ping.need > Rate{}) guest.stated_need = ping.need;  // the ping that answers a greeting names none
  if (ping.host != RunTag{}) guest.stated_host = ping.host;
  guest.last_hop.add_queue_bound(now, ping.most_queue);
  Pong pong{ping.number, now, meeting_.next_stamp(now), guest.is_outdated ? 0ms : price_for(guest),
            need_at(guest, 1)};
  pong.standby_price = standby_price_for(guest);
  if (ping.wall != Duration{})
    pong.took = guest.last_hop.add_wall_reading(now, ping.wall, context_.mesh.wall_leads());
  guest.least_ways = pong.least = pong.price ? least_ways_of(guest) : Ways{};
  outbox_.push_back({id, pong, now + 1s, true});
  if (pong.price) guest.offer_lasts_until = now + kOfferLasts;
  // It is still here, so it has found no room elsewhere either.
  if (guest.outrun && now >= guest.offer_lasts_until) take_in(now, id, guest, Arrive{*guest.outrun});
}

Ways Guests::least_ways_of(const Guest& guest) const {
  if (context_.proves_deadline || guest.is_far()) return {};
  const HiddenQueue& hidden = context_.mesh.hidden_queue();
  Duration queue{};
  for (const auto direction : {DelaySample::Direction::in, DelaySample::Direction::out})
    queue = std::max({queue, hidden.at_most(direction) + hidden.untested(direction),
                      hidden.behind_longer_paths(direction)});
  return guest.last_hop.least(queue / 2 + kAnswerTime);
}

void Guests::prove_self(Instant now, GuestId id, Guest& guest) {
  if (guest.afford(now)) tell(id, Proof{context_.mesh.identity().sign(proof_of_host(guest.connection))});
}

void Guests::send_greeting(GuestId id, Guest& guest) {
  const Mesh& mesh = context_.mesh;
  guest.is_owed_doors = !may_know_doors(guest);
  // Nobody can wait for a chair at a node that has no room.
  const bool must_wait_elsewhere = !guest.is_outdated && mesh.is_serving() &&
                                   door_mode(meeting_.log()) != meeting::DoorMode::locked &&
                                   !price_for(guest);
  Greeting greeting{mesh.self().id, mesh.self().run, guest.run,
                    !guest.is_owed_doors  ? draw_doors(mesh, random_, guest.open_only)
                    : must_wait_elsewhere ? front_doors(mesh, meeting_.quiet_guests())
                                          : std::vector<Door>{}};
  if (std::optional<Door> own = guest.is_owed_doors ? std::nullopt : own_door(mesh))
    greeting.doors.push_back(std::move(*own));
  tell(id, std::move(greeting));
}

// Enough greetings give away every open member. Until it shows its key, a guest is anybody who has a link.
bool Guests::may_know_doors(const Guest& guest) const {
  if (guest.is_outdated || !context_.mesh.is_serving()) return false;
  if (guest.hosting) return meeting_.standing(guest.hosting->pass.who) == meeting::Standing::admitted;
  return door_mode(meeting_.log()) == meeting::DoorMode::open && !current_ticket(meeting_.log());
}

}  // namespace tidemesh::guest
