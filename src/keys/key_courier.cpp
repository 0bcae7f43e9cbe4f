#include "keys/key_courier.h"

#include "base/algorithms.h"
#include "route/stream_route.h"

namespace tidemesh {
namespace {

// A key has half a second until its first frame. Feeds repeat the word after these.
constexpr int kTellings = 3;
constexpr Duration kTellingGap = 60ms;
// So that a room's questions do not reach a home line all at once.
constexpr Duration kAskingSpread = 60ms;
// A little over the round trip to a source that is still within the deadline.
constexpr Duration kAskingGap = 200ms;
constexpr Duration kWantLasts = 1500ms;
constexpr Duration kCourierWaits = 5ms;  // for a datagram to share
// A seal takes 0.15 ms, so this is a third of a core at most.
constexpr Duration kSealCost = 500us;
constexpr Duration kSealBurst = 500ms;
// The one in use, and the next. More would not fit a datagram beside the way back.
constexpr size_t kMostSealedKeys = 3;
constexpr Duration kSourceLasts = 10s;

}  // namespace

void KeyCourier::note_key(Instant now, const MediaKey& key) {
  if (is_closed(key.audience)) return announce(now, key.run, key.number);
  if (const auto found = sources_.find(key.run); found != sources_.end())
    found->second.open = std::max(found->second.open, key.number);
}

void KeyCourier::announce(Instant now, RunTag run, KeyNumber number) {
  Source& source = sources_[run];
  source.heard_at = now;
  if (number <= source.latest) return;
  source.latest = number;
  source.tellings_left = kTellings;
  tell(now, run, source);
}

void KeyCourier::tell(Instant now, RunTag run, Source& source) {
  std::vector<Peer> subscribers;
  for (const Track track : kTracks) {
    const StreamRoute* route = delivery_.route_of(stream_of(run, track));
    if (route == nullptr) continue;
    for (const Subscriber& each : route->subscribers) subscribers.push_back(each.peer);
    for (const LanSubscriber& each : route->lan_subscribers) subscribers.push_back(each.peer);
  }
  sort_unique(subscribers);
  for (const Peer peer : subscribers) remind(now, peer, run, kCourierWaits);
  source.tell_at = --source.tellings_left > 0 && !subscribers.empty() ? now + kTellingGap : kNever;
  wake_at_ = std::min(wake_at_, source.tell_at);
}

void KeyCourier::remind(Instant now, Peer to, RunTag run, Duration may_wait) {
  const auto found = sources_.find(run);
  if (found == sources_.end() || found->second.latest <= found->second.open) return;
  found->second.heard_at = now;
  context_.uplink.send_control(now, to, encode(ClosedKey{run, found->second.latest}), may_wait);
}

void KeyCourier::handle(Instant now, Peer from, const ClosedKey& closed) {
  const bool is_upstream = std::ranges::any_of(kTracks, [&](Track track) {
    const StreamRoute* route = delivery_.route_of(stream_of(closed.run, track));
    return route != nullptr && route->takes_from(from);
  });
  if (!is_upstream) return;
  // So what a false one has claimed lasts only until the next one's feed.
  if (const auto known = sources_.find(closed.run);
      known != sources_.end() && known->second.latest > closed.number + KeyRing::kMostOfOneSource)
    known->second.latest = 0;
  announce(now, closed.run, closed.number);
  const uint64_t draw = scramble(context_.seed + closed.number + static_cast<uint32_t>(closed.run));
  want(now, closed.run, closed.number, Duration{draw % kAskingSpread.count()});
}

bool KeyCourier::expect(Instant now, const PeerId& source, RunTag run, KeyNumber number) {
  const auto found = sources_.find(run);
  const bool is_announced = found != sources_.end() && number == found->second.latest;
  if (!is_announced && !is_closed(meeting_.placement().audience_of(source))) return false;
  want(now, run, number, 0ms);
  return true;
}

void KeyCourier::want(Instant now, RunTag run, KeyNumber number, Duration wait) {
  const Member* member = context_.mesh.participant(run);
  if (member == nullptr || ring_.has(member->id, run, number)) return;
  Source& source = sources_[run];
  source.heard_at = now;
  source.wanted = source.ask_at == kNever ? number : std::max(source.wanted, number);
  source.wanted_until = now + kWantLasts;
  if (source.ask_at == kNever) source.ask_at = now + wait;
  wake_at_ = std::min(wake_at_, source.ask_at);
}

std::optional<Peer> KeyCourier::next_hop(RunTag run, bool goes_direct) const {
  const Mesh& mesh = context_.mesh;
  const std::optional<Peer> origin = mesh.find(mesh.origin_of(run));
  const bool is_linked = origin && mesh.link(*origin).up;
  if (is_linked && goes_direct) return origin;
  for (const Track track : kTracks) {
    const StreamRoute* route = delivery_.route_of(stream_of(run, track));
    if (route != nullptr && route->feeding() != nullptr) return route->feeding()->peer;
  }
  return is_linked ? origin : std::nullopt;
}

// It asks for each of its people in turn, since the source may not know yet of one who has just come.
void KeyCourier::ask(Instant now, RunTag run, Source& source) {
  const Member* member = context_.mesh.participant(run);
  if (member == nullptr || now > source.wanted_until || ring_.has(member->id, run, source.wanted)) {
    source.ask_at = kNever;
    source.rounds = 0;
    return;
  }
  source.ask_at = now + kAskingGap;
  const audience::Placement& placement = meeting_.placement();
  const AudienceId audience = placement.audience_of(member->id);
  if (!is_closed(audience)) return;
  std::vector<PeerId> listeners = meeting_.own_people();
  std::erase_if(listeners, [&](const PeerId& id) { return !placement.hears(id, audience); });
  const size_t round = source.rounds++;
  const std::optional<Peer> hop = next_hop(run, round % 2 == 0);
  if (listeners.empty() || !hop) return;
  context_.uplink.send_control(now, *hop, encode(ClosedKeyWant{run, listeners[round % listeners.size()]}),
                               kCourierWaits);
}

void KeyCourier::handle(Instant now, Peer from, ClosedKeyWant want) {
  const Mesh& mesh = context_.mesh;
  if (mesh.origin_of(want.run) == mesh.self().run) return answer(now, from, want);
  // A link that is up may have been cut a moment ago, so this too is done both ways in turn.
  const std::optional<Peer> hop = next_hop(want.run, now.time_since_epoch() / kAskingGap % 2 == 0);
  want.way_back.push_back(mesh.member(from).run);
  if (hop && hop != from && want.way_back.size() <= ClosedKeyWant::kMostHops)
    context_.uplink.send_control(now, *hop, encode(want), kCourierWaits);
}

void KeyCourier::answer(Instant now, Peer from, const ClosedKeyWant& want) {
  Mesh& mesh = context_.mesh;
  const Member* source = mesh.participant(want.run);
  const Member* asker = want.way_back.empty() ? &mesh.member(from) : mesh.participant(want.way_back.front());
  const KeyRing::Source* held = source != nullptr ? ring_.find(source->id, want.run) : nullptr;
  if (held == nullptr || asker == nullptr || !sealing_.has(now) || !meeting_.serves(asker->id, want.listener))
    return;
  GivenKeys given;
  for (const auto& [number, each] : held->keys) {
    if (is_closed(each.key.audience) &&
        meeting_.placement().may_have_key(want.listener, each.key.audience, each.since))
      given.keys.push_back(each.key);
  }
  if (given.keys.empty()) return;
  while (given.keys.size() > kMostSealedKeys) given.keys.erase(given.keys.begin());
  sealing_.spend(now, kSealCost, kSealBurst);
  const SealedKeys sealed{want.run, want.way_back,
                          audience::seal(mesh.draw_secret(), source->id, {&asker->id, 1}, encode(given))};
  context_.uplink.send_control(now, from, encode(sealed), kCourierWaits);
}

std::optional<GivenKeys> KeyCourier::handle(Instant now, SealedKeys sealed) {
  const Mesh& mesh = context_.mesh;
  if (!sealed.way_back.empty()) {
    const std::optional<Peer> hop = mesh.find(sealed.way_back.back());
    sealed.way_back.pop_back();
    if (hop && mesh.link(*hop).up) context_.uplink.send_control(now, *hop, encode(sealed), kCourierWaits);
    return std::nullopt;
  }
  const Member* source = mesh.participant(sealed.run);
  const auto asked = sources_.find(sealed.run);
  if (source == nullptr || asked == sources_.end() || asked->second.ask_at == kNever || !sealing_.has(now))
    return std::nullopt;
  sealing_.spend(now, kSealCost, kSealBurst);
  const Bytes text = open(sealed.keys, source->id, mesh.identity()).value_or(Bytes{});
  Reader in{text};
  std::optional<KeyRecord> record = read_key_record(in);
  GivenKeys* given = record ? std::get_if<GivenKeys>(&*record) : nullptr;
  return given != nullptr ? std::optional{std::move(*given)} : std::nullopt;
}

void KeyCourier::handle_timeout(Instant now) {
  if (now < wake_at_) return;
  Instant next = kNever;
  for (auto& [run, source] : sources_) {
    if (now >= source.tell_at) tell(now, run, source);
    if (now >= source.ask_at) ask(now, run, source);
    next = std::min({next, source.tell_at, source.ask_at});
  }
  wake_at_ = next;
}

void KeyCourier::tidy(Instant now) {
  std::erase_if(sources_, [&](const auto& each) {
    return !ring_.holds_any_of(each.first) && now > each.second.heard_at + kSourceLasts;
  });
}

}  // namespace tidemesh
