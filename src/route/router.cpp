#include "route/router.h"

#include "base/overloaded.h"

namespace tidemesh {
namespace {

constexpr Duration kQuickTick = 20ms;
// Others can make a node open routes only up to this. What it watches or sends itself has bounds of its own.
constexpr size_t kMaxRoutes = 512;
// A subscriber may have heard of a stream before this node has. It may also have made it up, so these are few
// enough to leave most of an advert to the real ones.
constexpr size_t kMostRoutesOnTrust = 40;

// A tick this overdue means that the node itself was frozen, and what it knows of its links is stale.
constexpr Duration kFrozenAfter = 200ms;
constexpr Duration kSteadyPeriodPerStream = 31ms;  // about 32 renewals a second in all
constexpr Duration kThaw = 300ms;
constexpr Rate kSlowestLine = Rate::from_kbps(100);
// Until measured.
constexpr Rate kUsualVideoRate = Rate::from_kbps(450);
constexpr Rate kUsualSmallRate = Rate::from_kbps(70);  // speech, or a thumbnail

bool announces(const Member& source, Track track) {
  return track == Track::speech ? source.microphone
                                : source.camera && (track == Track::video || source.thumbnail);
}

}  // namespace

Router::Router(Mesh& mesh, Counters& counters, const Tuning& tuning, Duration deadline, uint64_t seed,
               Instant now)
    : context_{mesh, counters, tuning, deadline, Random{seed}},
      quick_(kQuickTick, now),
      tenth_(100ms, now),
      quarter_(250ms, now),
      half_(500ms, now) {
  for (const Track track : {Track::video, Track::speech}) open_route(stream_of(mesh.self().run, track));
}

StreamRoute* Router::open_route(StreamId stream) {
  if (StreamRoute* known = route(stream)) return known;
  const RunTag origin = context_.mesh.origin_of(run_of(stream));
  const std::optional<Peer> source = context_.mesh.find(origin);
  const bool own = origin == context_.mesh.self().run;
  if (!own && !source) return nullptr;
  StreamRoute& opened = context_.streams.obtain(stream, stream, own ? std::nullopt : source);
  opened.rate = track_of(stream) == Track::video ? kUsualVideoRate : kUsualSmallRate;
  if (const Member* guest = context_.mesh.guest(run_of(stream))) opened.guest = guest->id;
  return &opened;
}

StreamRoute* Router::open_route_for_subscriber(StreamId stream, Peer subscriber) {
  if (StreamRoute* known = route(stream)) return known;
  const Mesh& mesh = context_.mesh;
  const Member* source = mesh.participant(run_of(stream));
  if (!source) return nullptr;
  if (mesh.origin_of(source->run) == mesh.self().run) return open_route(stream);
  const bool on_trust = !announces(*source, track_of(stream));
  if (on_trust && routes_on_trust() >= kMostRoutesOnTrust) return nullptr;
  if (is_full() && !take_route_from_greediest(subscriber)) return nullptr;
  StreamRoute* opened = open_route(stream);
  if (opened) opened->on_trust = on_trust;
  return opened;
}

// However many microphones it listens to, there must be room left to relay cameras.
bool Router::is_full() const {
  if (context_.streams.size() < kMaxRoutes) return false;
  size_t microphones = 0;
  for (const StreamRoute& stream : context_.streams) microphones += stream.watched && !is_picture(stream.id);
  return context_.streams.size() - microphones + std::min(microphones, kMaxRoutes / 2) >= kMaxRoutes;
}

// Of the routes that are open for one subscriber alone, whoever has the most loses one.
bool Router::take_route_from_greediest(Peer taker) {
  std::map<Peer, std::vector<StreamId>> held;
  for (const StreamRoute& stream : context_.streams) {
    const std::optional<Peer> subscriber = stream.sole_subscriber();
    if (subscriber && !stream.own() && !stream.watched) held[*subscriber].push_back(stream.id);
  }
  const size_t own = held[taker].size();
  const std::vector<StreamId>& most =
      std::ranges::max_element(held, {}, [](const auto& each) { return each.second.size(); })->second;
  if (most.size() <= own + 1) return false;
  subscriptions_.cancel(*route(most.back()));
  context_.streams.erase_if([&](const StreamRoute& stream) { return stream.id == most.back(); });
  return true;
}

size_t Router::routes_on_trust() const {
  size_t count = 0;
  for (const StreamRoute& stream : context_.streams) count += stream.on_trust && stream.next_frame == 0;
  return count;
}

void Router::set_watched(std::span<const StreamId> streams) {
  // First, so that a run that has changed hands gets a route for its new holder.
  close_deserted_routes();
  for (StreamRoute& stream : context_.streams) stream.watched = false;
  for (const StreamId id : streams) {
    if (StreamRoute* stream = open_route(id)) stream->watched = !context_.leaving();
  }
  close_unneeded_routes();
}

std::optional<Resumption> Router::handle_message(Instant now, Peer from, Message message) {
  std::optional<Resumption> resumption;
  std::visit(Overloaded{
                 [&](Subscribe& terms) { resumption = handle_subscribe(now, from, terms); },
                 [&](SubscribeByKey& by_key) {
                   const StreamId id = by_key.terms.stream;
                   const Member* source = context_.mesh.participant(run_of(id));
                   if (source && source->id == by_key.signer) {
                     resumption = handle_subscribe(now, from, by_key.terms);
                   } else if (StreamRoute* stream = route(id)) {
                     audience_.remove(*stream, from);
                   }
                 },
                 [&](Cancel& cancel) {
                   if (StreamRoute* stream = route(cancel.stream)) audience_.remove(*stream, from);
                 },
                 [&](Feed& feed) { handle_feed(now, from, std::move(feed)); },
                 [&](Advert& advert) { gateways_.handle_advert(now, from, std::move(advert)); },
                 [&](Roster& roster) { duty_.handle_roster(now, from, std::move(roster)); },
                 [&](SeatDelays& report) { pool_.handle_seat_delays(from, report); },
                 [&](Offer& offer) { pool_.handle_offer(now, from, offer); },
                 [&](KeyRequest& request) { request_key_frame(now, request.stream); },
                 [&](Guard& terms) { wards_.handle_guard(now, from, std::move(terms)); },
                 [&](Cover& cover) { guardians_.handle_cover(now, from, cover); },
                 [&](Refusal& refusal) { handle_refusal(now, from, refusal); },
                 [&](Barred& barred) { trust_.handle_barred(from, barred); },
                 [&](Decline& decline) { duty_.handle_decline(now, from, decline); },
                 [&](Seek& seek) { crossings_.handle_seek(now, from, seek); },
                 [&](Quiet& quiet) { second_opinions_.handle_quiet(now, from, quiet); },
                 [&](Flowing& flowing) { second_opinions_.handle_flowing(now, from, flowing); },
                 [&](Ways& ways) { crossings_.handle_ways(now, from, std::move(ways)); },
             },
             message);
  return resumption;
}

std::optional<Resumption> Router::handle_subscribe(Instant now, Peer from, const Subscribe& terms) {
  const bool has_frames = route(terms.stream) != nullptr;
  StreamRoute* stream = open_route_for_subscriber(terms.stream, from);
  if (!stream) return std::nullopt;
  if (context_.mesh.is_on_site(from)) {
    audience_.admit_on_lan(now, *stream, from, terms);
    audience_.send_feed(now, *stream, from);
    return std::nullopt;
  }
  if (terms.limit > 0 && !stream->subscriber(from) && !quotes_.admit(*stream, from, terms)) {
    context_.send(from, Feed{.stream = terms.stream, .refused = true});
    return std::nullopt;
  }
  quotes_.hear(now, *stream, terms.quotes);
  const bool is_new = audience_.admit(now, *stream, from, terms);
  if (is_new) {
    audience_grew_ = true;
    if (!stream->own() && !stream->on_trunk() && may_choose(now)) subscriptions_.reconsider(now, *stream);
  }
  audience_.send_feed(now, *stream, from, terms.steady && !is_new ? kSteadyFeedMayWait : 0ms);
  if (!is_new || !has_frames || terms.resume_at == 0) return std::nullopt;
  return Resumption{stream, stream->subscriber(from)};
}

void Router::handle_feed(Instant now, Peer from, Feed feed) {
  StreamRoute* stream = route(feed.stream);
  const bool handing_over = feed.handover != Handover::none;
  if (stream && stream->takes_from(from)) quotes_.hear(now, *stream, feed.quotes);
  subscriptions_.handle_feed(now, from, std::move(feed));
  if (!stream || stream->own()) return;
  if (may_choose(now)) subscriptions_.look_for_cheaper(now, *stream);
  if ((handing_over || stream->planned) && may_choose(now)) subscriptions_.reconsider(now, *stream);
  audience_.tell_if_changed(now, *stream);
}

void Router::set_site_gateway(Instant now, std::optional<Peer> gateway) {
  if (std::exchange(context_.site_gateway, gateway) != gateway) renew_all(now);
}

void Router::handle_gone(Peer peer) {
  if (context_.site_gateway == peer) context_.site_gateway.reset();
  context_.streams.erase_if([&](const StreamRoute& stream) { return stream.source == peer; });
  for (StreamRoute& stream : context_.streams) {
    audience_.remove(stream, peer);
    std::erase_if(stream.heard_quotes, [&](const HeardQuote& heard) { return heard.peer == peer; });
    if (stream.planned && stream.planned->peer == peer) stream.planned.reset();
    if (stream.way == peer) stream.way.reset();
    if (stream.standby == peer) stream.standby.reset();
    if (stream.previous && stream.previous->peer == peer) stream.previous.reset();
    if (stream.upstream && stream.upstream->peer == peer) {
      stream.upstream = std::exchange(stream.previous, std::nullopt);
    }
  }
  std::erase_if(context_.outbox, [&](const Letter& letter) { return letter.to == peer; });
  context_.failures.forget(peer);
  context_.peer_health().forget(peer);
  watchdog_.forget(peer);
  gateways_.forget(peer);
  crossings_.forget(peer);
  fair_rates_.forget(peer);
  pool_.forget(peer);
  duty_.forget(peer);
  guardians_.forget(peer);
  wards_.forget(peer);
  trust_.forget(peer);
  second_opinions_.forget(peer);
}

void Router::handle_timeout(Instant now, const Offer& uplink) {
  if (now - quick_.next() > kFrozenAfter) {
    watchdog_.forget_all();
    guardians_.forgive_silence(now);
    hold_choices_until_ = now + kThaw;
  }
  context_.peer_health().expire(now);
  context_.uplink = uplink;
  context_.uplink.health = context_.peer_health().own();
  context_.uplink.load = std::max(uplink.load, static_cast<float>(reserved_for(context_.crossing_load)));
  const bool quick = quick_.due(now);
  if (quick) context_.streams.prefetch_values();
  if (quick) inform_governor(now);
  if (quick || now >= watchdog_.next_wake()) follow_up(now);
  if (!quick) return;

  // At once, since a few more strikes would have that upstream shunned.
  if (context_.subscribes_by_key && !std::exchange(renewed_by_key_, true)) renew_all(now);
  const bool half = half_.due(now);
  const bool tenth = tenth_.due(now);
  if (half) context_.measure_usual_loss();
  if (tenth) {
    pool_.measure_loads(now);
    context_.measure_uplink_queue();
    crossings_.review(now);
    audience_.review(now);
    fair_rates_.review(now);
    quotes_.review(now);
    close_unneeded_routes();
    duty_.review(now);
    guardians_.review(now);
    wards_.review(now);
    trust_.review(now);
    if (std::exchange(audience_grew_, false) || half) pool_.recruit(now);
  }
  if (quarter_.due(now)) renew_in_turn(now, half);
  if (half || (tenth && succession_.urgent())) {
    succession_.review(now);
  }
  pool_.review(now);
}

void Router::inform_governor(Instant now) {
  Mesh& mesh = context_.mesh;
  Governor& governor = mesh.governor();
  std::vector<Duration> queues;
  // The way in shows a queue as it forms, and the round trip only once that has been crossed twice.
  for (const Peer peer : mesh.neighbours()) {
    const LinkView& link = mesh.link(peer);
    queues.push_back(std::max(link.rtt - link.base_rtt, link.queued_in));
  }
  const Duration datagram_takes = std::max(mesh.self().strength, kSlowestLine).time_for(kMaxDatagramBytes);
  governor.observe(now, std::move(queues), datagram_takes);
  governor.set_scale(context_.streams.size(), mesh.members().size());
  context_.failures.set_lateness(governor.shared_lateness());
}

void Router::follow_up(Instant now) {
  if (!may_choose(now)) return;
  watchdog_.check(now);
  second_opinions_.review(now);
  for (StreamRoute& stream : context_.streams) {
    if (!stream.own()) subscriptions_.follow_up(now, stream);
    audience_.tell_if_changed(now, stream);
  }
}

void Router::renew_all(Instant now) {
  gateways_.expire(now);
  for (StreamRoute& stream : context_.streams) {
    if (stream.own()) continue;
    if (may_choose(now)) subscriptions_.reconsider(now, stream);
    subscriptions_.renew(now, stream);
  }
}

// Those that others depend on renew every quarter of a second, and the rest at every other. The more streams
// there are, the fewer turns the steady ones take, and they take them together, to share datagrams.
void Router::renew_in_turn(Instant now, bool half) {
  gateways_.expire(now);
  const Duration steady_period =
      std::min(kSteadyPeriodPerStream * std::ssize(context_.streams), 500ms + kSteadyRenewalLater);
  const bool has_many = steady_period >= 750ms;
  const bool is_steady_turn = ++quarters_since_steady_ >= steady_period / 250ms;
  if (is_steady_turn) quarters_since_steady_ = 0;
  for (StreamRoute& stream : context_.streams) {
    if (stream.own()) continue;
    const bool is_turn = half || !stream.subscribers.empty();
    if (is_turn && may_choose(now)) subscriptions_.reconsider(now, stream);
    const bool steady = has_many && subscriptions_.is_steady(now, stream);
    if (steady && stream.upstream->steady ? is_steady_turn : is_turn)
      subscriptions_.renew(now, stream, steady);
  }
}

void Router::close_deserted_routes() {
  context_.streams.erase_if([&](StreamRoute& stream) {
    if (!stream.guest || context_.mesh.guest(run_of(stream.id), *stream.guest)) return false;
    subscriptions_.cancel(stream);
    return true;
  });
}

void Router::close_unneeded_routes() {
  close_deserted_routes();
  context_.streams.erase_if([&](StreamRoute& stream) {
    if (stream.own() || stream.watched || stream.passed_on()) return false;
    subscriptions_.cancel(stream);
    return true;
  });
}

bool Router::may_choose(Instant now) const { return context_.mesh.settled() && now >= hold_choices_until_; }

void Router::request_key_frame(Instant now, StreamId id) {
  StreamRoute* stream = route(id);
  if (!stream || !is_picture(id)) return;
  if (stream->own()) {
    stream->key_wanted = true;
  } else {
    subscriptions_.request_key_frame(now, *stream);
  }
}

void Router::handle_refusal(Instant now, Peer from, const Refusal& refusal) {
  if (!trust_.may_uphold(now)) return;
  pool_.handle_refusal(from, refusal);
  context_.send(from, Barred{refusal.relay});
}

void Router::leave(Instant now) {
  context_.departing = true;
  set_watched({});
  succession_.review(now);
  duty_.review(now);
}

bool Router::handed_over() const {
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.own() && stream.passed_on()) return false;
  }
  return true;
}

}  // namespace tidemesh
