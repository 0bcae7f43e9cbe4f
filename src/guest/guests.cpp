#include "guest/guests.h"

#include "base/overloaded.h"
#include "guest/pod/host.h"

// Connections, requests and the tick. Each job has a file of its own.
namespace tidemesh::guest {
namespace {

constexpr Duration kTick = 100ms;
constexpr double kBlend = 0.1;  // of rates, in a tick
// With the other, each key frame of the speaker raised every seat's cost, and tiles were shed for seconds.
constexpr double kBlendOfStreams = 0.03;
// A guest's entries spread on its host's credit, so it may make about as many as a member's node would.
constexpr Duration kEntrySpacing = 250ms;
constexpr int kEntryBurst = 40;

}  // namespace

bool Guests::Guest::afford(Instant now) {
  if (!work.has(now)) return false;
  work.spend(now, kEntrySpacing, kEntrySpacing * kEntryBurst);
  return true;
}

Guests::Guests(const DeliveryContext& context, Delivery& delivery, meeting::Meeting& meeting, MediaKeys& keys,
               OwnVoices& voices, size_t most, const Key& secret, Instant now)
    : context_(context),
      delivery_(delivery),
      meeting_(meeting),
      keys_(keys),
      voices_(voices),
      most_(std::min(most, meeting::kMostGuestsOfOneHost)),
      runs_(secret),
      random_(~context.seed),
      tick_(kTick, now),
      senders_(context.mesh, voices.speakers(), std::bind_front(&meeting::Meeting::may_send, &meeting)),
      pods_(std::make_unique<pod::Host>(context.deadline, derive_key(secret, "tidemesh 1 pods"))) {
  if (most == 0) context.mesh.take_no_guests(now);
}

Guests::~Guests() = default;

void Guests::connect(GuestId id, const Key& connection) {
  guests_.try_emplace(id, Guest{connection, draw_run()});
}

void Guests::handle(Instant now, GuestId id, Request request) {
  const auto found = guests_.find(id);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  if (!guest.greeted && !std::holds_alternative<Hello>(request)) return handle_lane(now, id, guest, request);
  guest.heard_at = now;
  if (!guest.is_local) guest.tallied_at = now;
  if (guest.is_here()) meeting_.hear_guest(now, guest.run);
  std::visit(
      Overloaded{[&](Hello& m) {
                   if (guest.afford(now)) greet(id, guest, m);
                 },
                 [&](Ping& m) { answer(now, id, guest, m); }, [&](Challenge) { prove_self(now, id, guest); },
                 [&](Inquire& m) { bear_witness(now, id, guest, m.about); },
                 [&](OwnKey& m) { take_key(now, guest, m.key); },
                 [&](OwnOrders& m) { take_own_orders(now, guest, m); },
                 [&](Arrive& m) { take_in(now, id, guest, m); },
                 [&](Submit& m) { submit(now, id, guest, std::move(m.entry)); },
                 [&](Publish& m) { publish(now, guest, m); },
                 [&](Symbol& m) { take_symbol(now, id, guest, m); }, [](LanePing) {}, [](Load) {},
                 [&](PodWord& m) { take_pod_word(now, id, guest, m.bytes); },
                 [&](Depart) { see_off(now, guest, meeting::End::closed); },
                 [&](Leave) { see_off(now, guest, meeting::End::goodbye); }},
      request);
}

void Guests::follow_deadline() {
  has_new_deadline_ = true;
  pods_->set_deadline(context_.deadline);
  for (auto& [id, guest] : guests_) {
    guest.intake.key_frames.clear();
    if (guest.greeted && !guest.is_outdated) tell(id, NewDeadline{context_.deadline});
  }
}

size_t Guests::count() const {
  return static_cast<size_t>(
      std::ranges::count_if(guests_, [](const auto& each) { return each.second.is_here(); }));
}

void Guests::disconnect(Instant now, GuestId id) {
  pods_->forget(id);
  if (auto gone = guests_.extract(id)) see_off(now, gone->second, meeting::End::unheard);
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

Instant Guests::next_wake() const {
  if (!context_.delivered.empty() || (stale_ && !guests_.empty())) return kLongAgo;
  if (guests_.empty() && upload_ == Rate{} && sent_bytes_ == 0) return kNever;
  return std::min({tick_.next(), bundles_due_, release_at_, dispatch_.next_wake(pace_for_guests())});
}

void Guests::handle_timeout(Instant now) {
  release_held(now);
  dispatch(now);
  if (now >= bundles_due_) send_bundles(now);
  if (now < next_wake() || !tick_.due(now)) return;
  demand_.reset();
  for (auto& [id, guest] : guests_) {
    if (!meeting_.may(meeting::Deed::seat_guests) || needs_another_run(now, guest))
      dismiss(now, id, guest, Answer::Verdict::no_room);
    submit_signals(now, guest);
    give_receipts(now, id, guest);
    if (guest.is_owed_doors && may_know_doors(guest)) send_greeting(id, guest);
    if (guest.is_here()) give_own_orders(id, guest);
    if (guest.is_here()) follow_tracks(now, id, guest);
    follow_voice(id, guest);
    if (guest.intake.rate) steer_camera(now, id, guest);
    refer_to_nearer(now, id, guest);
    refer_if_too_remote(now, id, guest);
    time_standby(now, id, guest);
  }
  make_room(now);
  begin_probes(now);
  forget_rested_cameras(now);
  const auto follow = [](Rate& rate, size_t& bytes, double blend = kBlend) {
    rate = rate + (Rate::of(static_cast<double>(std::exchange(bytes, 0)), kTick) - rate) * blend;
  };
  for (auto& [id, stream] : streams_) follow(stream.rate, stream.bytes, kBlendOfStreams);
  sent_bytes_ -= std::min(std::exchange(probed_bytes_, 0), sent_bytes_);
  if (guests_.empty() && sent_bytes_ == 0) upload_ = {};
  follow(upload_, sent_bytes_);
  context_.uplink.set_aside(upload_);
  processor_.update(now, context_.uplink.upload());
  relaying_ = relaying_ + (context_.uplink.upload() - upload_ - relaying_) * kBlendOfStreams;
  measure_pods();
  follow_drops();
  watches_in_tick_ = 0;
  stale_ = true;
}

void Guests::count_sent(Instant now, size_t packet_bytes, bool more_waits) {
  sent_bytes_ += packet_bytes;
  dispatch_.note_sent(now, packet_bytes, more_waits);
  dispatch(now);
  context_.uplink.sent_to_guest(now, packet_bytes, more_waits || !outbox_.empty());
}

std::optional<Outgoing> Guests::poll_notice() {
  while (!outbox_.empty()) {
    Outgoing outgoing = outbox_.pop_front();
    if (outgoing.to < last_local_) return outgoing;
    if (const auto local = guests_.find(outgoing.to); local != guests_.end())
      local->second.local_notices.push_back(std::move(outgoing.notice));
  }
  return std::nullopt;
}

}  // namespace tidemesh::guest
