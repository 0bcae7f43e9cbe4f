#include "guest/guests.h"

#include <ranges>

#include "base/overloaded.h"
#include "control/fair_rate.h"
#include "guest/doors.h"
#include "mesh/guest_run.h"

// Taking guests in, and passing on what they send. forwarding.cpp has the other direction.
namespace tidemesh::guest {
namespace {

using meeting::Hosting;

constexpr Duration kTick = 100ms;
constexpr double kBlend = 0.1;  // of rates, in a tick
// Its copies are sent from its host's uplink. The page asks for 800 kbit/s at most, and an encoder may
// overshoot by a fifth.
constexpr Rate kMostForCamera = Rate::from_kbps(800);
constexpr Rate kPolicedCamera = Rate::from_kbps(1000 / Policer::kTolerance);
// A guest's entries spread on its host's credit, so it may make about as many as a member's node would.
constexpr Duration kEntrySpacing = 250ms;
constexpr int kEntryBurst = 40;
// A move stops a guest's pictures for a moment, so nobody can make it move more often than this.
constexpr Duration kShortestContestedStay = 10s;
// A claim that is heard of later than this after a guest has come second at every node.
constexpr Duration kNewsSpreadsWithin = 1500ms;
// With the most connections, well over a third of a host's runs are still free.
constexpr size_t kMostSpentRuns = kRunsOfAHost / 2;
constexpr int kMostDraws = 64;

bool afford(Instant now, Allowance& work) {
  if (!work.has(now)) return false;
  work.spend(now, kEntrySpacing, kEntrySpacing * kEntryBurst);
  return true;
}

std::vector<RunTag> sorted_runs(const Mesh& mesh) {
  std::vector<RunTag> runs;
  for (const Peer peer : mesh.members()) runs.push_back(mesh.member(peer).run);
  std::ranges::sort(runs);
  return runs;
}

}  // namespace

Guests::Guests(const DeliveryContext& context, Delivery& delivery, meeting::Meeting& meeting, MediaKeys& keys,
               size_t most, const Key& secret, Instant now)
    : context_(context),
      delivery_(delivery),
      meeting_(meeting),
      keys_(keys),
      most_(std::min(most, meeting::kMostGuestsOfOneHost)),
      runs_(secret),
      random_(~context.seed),
      tick_(kTick, now) {}

void Guests::connect(GuestId id, const Key& connection) {
  guests_.emplace(id, Guest{connection, draw_run()});
}

// A guest that came back under a run that it has had would number its frames afresh, and not be played.
RunTag Guests::draw_run() {
  const Mesh& mesh = context_.mesh;
  const RunTag own = mesh.self().run;
  for (int tries = 0; tries < kMostDraws && mesh.is_earned(own); ++tries) {
    const RunTag run = run_under(own, static_cast<uint32_t>(runs_.next_u64()));
    const auto has_it = [&](const auto& each) { return each.second.run == run; };
    if (run != RunTag{} && !mesh.is_earned(run) && !contains(spent_runs_, run) &&
        std::ranges::none_of(guests_, has_it))
      return run;
  }
  return RunTag{static_cast<uint32_t>(1 + runs_.next_u64() % INT32_MAX)};
}

void Guests::handle(Instant now, GuestId id, Request request) {
  const auto found = guests_.find(id);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  if (!guest.greeted && !std::holds_alternative<Hello>(request)) return;
  if (guest.is_here()) meeting_.hear_guest(now, guest.run);
  std::visit(
      Overloaded{[&](Hello& m) {
                   if (afford(now, guest.work)) greet(id, guest, m);
                 },
                 [&](Ping& m) { answer(now, id, guest, m); }, [&](Challenge) { prove_self(now, id, guest); },
                 [&](Inquire& m) { bear_witness(now, id, guest, m.about); },
                 [&](OwnKey& m) { take_key(now, guest, m.key); },
                 [&](Arrive& m) { take_in(now, id, guest, m); },
                 [&](Submit& m) { submit(now, id, guest, std::move(m.entry)); },
                 [&](Publish& m) { publish(now, guest, m); },
                 [&](Depart) { see_off(now, guest, meeting::End::closed); },
                 [&](Leave) { see_off(now, guest, meeting::End::goodbye); }},
      request);
}

void Guests::greet(GuestId id, Guest& guest, const Hello& hello) {
  if (!same_secret(hello.proof, hello_for(context_.secret, guest.connection).proof)) {
    ++context_.counters.bad_messages;
    return;
  }
  guest.greeted = true;
  send_greeting(id, guest);
}

void Guests::answer(Instant now, GuestId id, Guest& guest, Ping ping) {
  if (now >= company_measured_at_ + kTick / 2) {
    company_ = company_meter_.measure(now, context_.mesh);
    company_measured_at_ = now;
  }
  if (!guest.company || differs(*guest.company, company_)) tell(id, *(guest.company = company_));
  outbox_.push_back({id, Pong{ping.number, now, meeting_.next_stamp(now), price_for(guest)}, now + 1s, true});
}

void Guests::prove_self(Instant now, GuestId id, Guest& guest) {
  if (afford(now, guest.work))
    tell(id, Proof{context_.mesh.identity().sign(proof_of_host(guest.connection))});
}

void Guests::send_greeting(GuestId id, Guest& guest) {
  const Mesh& mesh = context_.mesh;
  guest.is_owed_doors = !may_know_doors(guest);
  // Nobody can wait for a chair at a node that has no room.
  const bool must_wait_elsewhere =
      mesh.is_serving() && door_mode(meeting_.log()) != meeting::DoorMode::locked && !price_for(guest);
  tell(id, Greeting{mesh.self().id, mesh.self().run, guest.run,
                    !guest.is_owed_doors  ? draw_doors(mesh, random_)
                    : must_wait_elsewhere ? front_doors(mesh, meeting_.quiet_guests())
                                          : std::vector<Door>{}});
}

// Enough greetings give away every open member. Until it shows its key, a guest is anybody who has a link.
bool Guests::may_know_doors(const Guest& guest) const {
  if (!context_.mesh.is_serving()) return false;
  if (guest.hosting) return meeting_.standing(guest.hosting->pass.who) == meeting::Standing::admitted;
  return door_mode(meeting_.log()) == meeting::DoorMode::open && !current_ticket(meeting_.log());
}

size_t Guests::count() const {
  return static_cast<size_t>(
      std::ranges::count_if(guests_, [](const auto& each) { return each.second.is_here(); }));
}

// Those who wait or have been removed are sent no media, so they need none of the room.
std::optional<Duration> Guests::price_for(const Guest& guest) const {
  const Mesh& mesh = context_.mesh;
  if (count() + !guest.is_here() > most_ || !meeting_.is_admitted()) return std::nullopt;
  const auto others = std::ranges::count_if(mesh.guests(), [&](const GuestMember& each) {
    return each.host == mesh.self().run && each.run != guest.run;
  });
  const size_t cameras =
      mesh.cameras() + mesh.self().camera + std::ranges::count(mesh.guests(), true, &Member::camera);
  return price_of(static_cast<size_t>(others) + 1, usual_need(cameras),
                  room_in(context_.uplink.capacity_with_guests()), context_.deadline);
}

void Guests::take_in(Instant now, GuestId id, Guest& guest, const Arrive& arrival) {
  const meeting::Pass& pass = arrival.pass;
  const Member& self = context_.mesh.self();
  const bool sound =
      afford(now, guest.work) && pass.run == guest.run && pass.host == self.run &&
      (!guest.hosting || guest.hosting->pass.who == pass.who) &&
      meeting::Entry{.body = Hosting{pass}}.is_in_range() &&
      is_signed_by(pass.who, pass.signed_part(meeting_.log().key(), self.id), pass.signature) &&
      is_signed_by(pass.who, proof_of_arrival(guest.connection, guest.run), arrival.proof);
  if (!sound) {
    ++context_.counters.bad_messages;
    return;
  }
  // A page that is reloaded need not wait for its last connection to fall silent.
  for (auto& [other_id, other] : guests_) {
    if (other_id != id && other.is_here() && other.hosting->pass.who == pass.who)
      dismiss(now, other_id, other, Answer::Verdict::no_room);
  }
  const bool fits = guest.is_here() || price_for(guest);
  if (!guest.hosting) {
    if (spent_runs_.size() == kMostSpentRuns) spent_runs_.pop_front();
    spent_runs_.push_back(guest.run);
  }
  if (!guest.is_here()) {
    guest.arrived_at = now;
    guest.present_at_arrival = sorted_runs(context_.mesh);
  }
  Hosting hosting = guest.hosting.value_or(Hosting{});
  hosting.pass = pass;
  hosting.stage = fits ? Hosting::Stage::here : Hosting::Stage::no_room;
  meeting_.host(now, *(guest.hosting = hosting));
  ask_for_key(now, id, guest);
  tell(id, Answer{fits ? Answer::Verdict::taken_in : Answer::Verdict::no_room});
}

// Between two claims that are as good, each node goes by the first that it heard of. An early rival may
// have won that race anywhere, and a node that joins later cannot tell. So the guest is sent on, and comes back under a run that this node
// will hear of before any copy.
bool Guests::needs_another_run(Instant now, Guest& guest) const {
  if (!guest.is_here()) return false;
  if (meeting_.has_lost_run(guest.hosting->pass)) return true;
  const bool contested =
      meeting_.is_contested(guest.hosting->pass) || context_.mesh.is_claimed_by_a_node(guest.run);
  if (contested) guest.contested_at = std::min(guest.contested_at, now);
  if (!contested || now < guest.arrived_at + kShortestContestedStay) return false;
  if (guest.announced_at != kNever && guest.contested_at < guest.announced_at + kNewsSpreadsWithin) return true;
  for (const Peer peer : context_.mesh.members()) {
    const RunTag run = context_.mesh.member(peer).run;
    if (std::ranges::binary_search(guest.present_at_arrival, run)) continue;
    // Whoever makes the claim has not been misled by it.
    if (!meeting_.is_claimed_by(guest.hosting->pass, run)) return true;
  }
  return false;
}

void Guests::see_off(Instant now, Guest& guest, meeting::End end) {
  if (!guest.hosting || guest.hosting->stage == Hosting::Stage::gone) return;
  guest.hosting = Hosting{guest.hosting->pass, Hosting::Stage::gone};
  guest.intake.camera.reset();
  guest.intake.rate.reset();
  guest.intake.microphone = false;
  guest.watch.reset();
  guest.receipts = {};  // it repeats those messages wherever it comes next
  meeting_.host(now, *guest.hosting, end);
  stale_ = true;
}

void Guests::dismiss(Instant now, GuestId id, Guest& guest, Answer::Verdict why) {
  if (!guest.is_here()) return;
  see_off(now, guest, meeting::End::unheard);
  tell(id, Answer{why});
}

void Guests::leave(Instant now) {
  most_ = 0;
  for (auto& [id, guest] : guests_) dismiss(now, id, guest, Answer::Verdict::no_room);
}

void Guests::disconnect(Instant now, GuestId id) {
  if (auto gone = guests_.extract(id)) see_off(now, gone.mapped(), meeting::End::unheard);
}

void Guests::submit(Instant now, GuestId id, Guest& guest, meeting::Entry entry) {
  if (!guest.is_here() || entry.author != guest.hosting->pass.who) return;
  const bool is_chat = entry.as<meeting::Post>();
  if (is_chat && guest.receipts.is_full()) return;
  // A page says each signal once, and gets no answer. So the last of each kind waits until it can be taken.
  if (const meeting::Signal* signal = entry.as<meeting::Signal>()) {
    const meeting::Signal::Kind kind = signal->kind;
    guest.signals.insert_or_assign(kind, std::move(entry));
    return submit_signals(now, guest);
  }
  const meeting::EntryId message = entry.id;
  if (is_chat) {
    guest.receipts.add(now, message, submit_message(now, guest, std::move(entry)));
  } else if (afford(now, guest.work)) {
    std::ignore = meeting_.submit(now, std::move(entry));
  }
  give_receipts(now, id, guest);
}

// One that was already on its way when an earlier was refused would leave a gap in the numbers for good.
Result<> Guests::submit_message(Instant now, Guest& guest, meeting::Entry entry) {
  const std::pair number{entry.as<meeting::Post>()->run, entry.as<meeting::Post>()->number};
  if (guest.refused && guest.refused->first == number.first && guest.refused->second < number.second)
    return fail("your last message was not taken, so neither is this; send them again");
  const Result<> done = afford(now, guest.work) ? meeting_.submit(now, std::move(entry))
                                                : fail("you are sending too fast; wait a moment");
  if (!done) guest.refused = number;
  if (done && guest.refused == number) guest.refused.reset();
  return done;
}

void Guests::submit_signals(Instant now, Guest& guest) {
  while (!guest.signals.empty() && guest.is_here() &&
         meeting_.standing(guest.hosting->pass.who) == meeting::Standing::admitted && afford(now, guest.work))
    (void)meeting_.submit(now, std::move(guest.signals.extract(guest.signals.begin()).mapped()));
}

void Guests::give_receipts(Instant now, GuestId id, Guest& guest) {
  while (std::optional<Receipt> receipt = guest.receipts.poll(now, meeting_)) tell(id, std::move(*receipt));
}

Guests::Guest* Guests::find_here(GuestId id) {
  const auto found = guests_.find(id);
  return found != guests_.end() && found->second.is_here() ? &found->second : nullptr;
}

const GuestMember* Guests::admitted(const Guest& guest) const {
  return guest.is_here() ? context_.mesh.guest(guest.run, guest.hosting->pass.who) : nullptr;
}

std::optional<Member> Guests::member(GuestId id) const {
  const auto found = guests_.find(id);
  if (found == guests_.end() || !found->second.is_here()) return std::nullopt;
  const Guest& guest = found->second;
  const meeting::Pass& pass = guest.hosting->pass;
  return Member{.id = pass.who,
                .run = pass.run,
                .name = pass.name,
                .camera = guest.intake.camera.has_value(),
                .microphone = guest.intake.microphone};
}

void Guests::set_camera(Instant now, GuestId id, std::optional<RateRange> range) {
  Guest* guest = find_here(id);
  if (!guest) return;
  if (range) range = RateRange{std::min(range->min, kMostForCamera), std::min(range->max, kMostForCamera)};
  guest->intake.camera = range;
  if (range && guest->intake.rate) guest->intake.rate->set_range(*range, now);
  follow_tracks(now, id, *guest);
  if (range && !guest->intake.rate) tell(id, Target{});
}

void Guests::set_thumbnail(Instant now, GuestId id, Rate rate) {
  Guest* guest = find_here(id);
  if (!guest) return;
  guest->intake.thumbnail = rate;
  follow_tracks(now, id, *guest);
}

void Guests::set_microphone(Instant now, GuestId id, bool on) {
  Guest* guest = find_here(id);
  if (!guest) return;
  guest->intake.microphone = on;
  follow_tracks(now, id, *guest);
}

bool Guests::may_send(const Guest& guest, Track track) const {
  const GuestMember* member = admitted(guest);
  return member && meeting_.may_send(*member, track) &&
         (track == Track::speech ? guest.intake.microphone : guest.intake.camera.has_value()) &&
         (track != Track::thumbnail || guest.intake.thumbnail > Rate{});
}

// The meeting is told of the tracks that the guest has on and the chairs allow.
void Guests::follow_tracks(Instant now, GuestId id, Guest& guest) {
  Intake& intake = guest.intake;
  const bool camera = may_send(guest, Track::video);
  const bool microphone = may_send(guest, Track::speech);
  if (camera && !intake.rate) intake.rate.emplace(*intake.camera, intake.camera->max, now);
  if (!camera && intake.rate) {
    intake.rate.reset();
    if (intake.camera) tell(id, Target{});
  }
  Hosting& told = *guest.hosting;
  const std::tuple sent{camera, microphone, may_send(guest, Track::thumbnail)};
  auto announced = std::tie(told.camera, told.microphone, told.thumbnail);
  if (announced == sent || !afford(now, guest.work)) return;
  if (told.microphone != microphone) told.speech_frames = intake.next_number(Track::speech);
  announced = sent;
  guest.announced_at = std::min(guest.announced_at, now);
  meeting_.host(now, told);
}

void Guests::steer_camera(Instant now, GuestId id, Guest& guest) {
  CameraRate& rate = *guest.intake.rate;
  const StreamId stream = stream_of(guest.run, Track::video);
  const RateLimit limit = delivery_.steer_guests_camera(stream, rate.following(), rate.range());
  rate.hold_to(guest.intake.limit(now, context_.deadline));
  const Mesh& mesh = context_.mesh;
  rate.count_heads(now, mesh.heads(), mesh.cameras());
  rate.update(now, limit, context_.uplink.spare());
  if (const std::optional<Rate> target = rate.poll_target()) tell(id, Target{*target});
  if (const Rate small = guest.intake.thumbnail; small > Rate{})
    delivery_.steer_guests_camera(other_size(stream), small, {small, small});
  for (const Track size : {Track::video, Track::thumbnail}) {
    KeyFrameLimiter& limiter = guest.intake.key_frames.try_emplace(size, context_.deadline).first->second;
    if (delivery_.poll_guests_key_request(stream_of(guest.run, size))) limiter.request();
    if (limiter.poll(now)) tell(id, KeyWanted{size});
  }
}

void Guests::publish(Instant now, Guest& guest, const Publish& published) {
  if (!may_send(guest, published.track)) return;
  if (published.track == Track::video &&
      !cameras_[guest.hosting->pass.who].admit(now, published.sealed.size(), kPolicedCamera))
    return;
  std::optional<PlainFrame> frame =
      guest.intake.open(now, context_.secret, guest.hosting->pass, context_.deadline, published);
  if (!frame || !guest.keys.allows(now, frame->key_number)) return;
  const StreamId stream = stream_of(guest.run, published.track);
  delivery_.publish_for_guest(now, stream, published.number, *frame);
  context_.delivered.push_back(
      {{}, stream, published.number, std::move(*frame), {.wander = {}}, guest.hosting->pass.who});
}

void Guests::handle_timeout(Instant now) {
  if (now < next_wake() || !tick_.due(now)) return;
  for (auto& [id, guest] : guests_) {
    if (!meeting_.is_admitted() || needs_another_run(now, guest))
      dismiss(now, id, guest, Answer::Verdict::no_room);
    submit_signals(now, guest);
    give_receipts(now, id, guest);
    if (guest.is_owed_doors && may_know_doors(guest)) send_greeting(id, guest);
    if (guest.is_here()) follow_tracks(now, id, guest);
    if (guest.intake.rate) steer_camera(now, id, guest);
  }
  std::erase_if(cameras_, [&](const auto& each) { return each.second.is_rested(now, kPolicedCamera); });
  const auto follow = [](Rate& rate, size_t& bytes) {
    rate = rate + (Rate::of(static_cast<double>(std::exchange(bytes, 0)), kTick) - rate) * kBlend;
  };
  for (auto& [id, stream] : streams_) follow(stream.rate, stream.bytes);
  follow(upload_, sent_bytes_);
  if (guests_.empty()) upload_ = {};
  context_.uplink.set_aside(upload_);
  watches_in_tick_ = 0;
  stale_ = true;
}

void Guests::count_sent(Instant now, size_t packet_bytes, bool more_waits) {
  sent_bytes_ += packet_bytes;
  context_.uplink.sent_to_guest(now, packet_bytes, more_waits);
}

std::optional<Outgoing> Guests::poll_notice() {
  if (outbox_.empty()) return std::nullopt;
  Outgoing outgoing = std::move(outbox_.front());
  outbox_.pop_front();
  return outgoing;
}

}  // namespace tidemesh::guest
