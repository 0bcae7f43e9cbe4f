#include "mesh/mesh.h"

#include <algorithm>

#include "mesh/doors.h"
#include "mesh/neighbourhood.h"
#include "mesh/seeker.h"
#include "mesh/vigil.h"

namespace tidemesh {
namespace {

// An answer later than this is of no use for timing, and its cookie is about to go stale.
constexpr Duration kAnswerLasts = 2s;
// Most of what the mesh sends, and never the first thing to go to an address.
constexpr size_t kKeepAliveBytes = Session::kOverheadBytes + Session::kTimingBytes;

template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

RunTag draw_run(SecretSource& secrets) {
  return RunTag{static_cast<uint32_t>(1 + secrets.next_u64() % INT32_MAX)};
}

}  // namespace

struct Mesh::Parts {
  Parts(MeshConfig config, Counters& all_counters, Instant now)
      : counters(all_counters),
        invitation(std::move(config.invitation)),
        secrets(derive_key(config.entropy, "tidemesh 1 mesh")),
        self(config.identity, draw_run(secrets), invitation.secret, std::move(config.name)),
        links(counters, secrets.next_u64()),
        greeter(invitation.secret, self.run(), secrets.next(), counters),
        handshakes(invitation.secret, secrets.next(), self, directory, greeter, links),
        knocker(self, directory, greeter, links, secrets.next_u64()),
        reachability(self.run(), std::move(config.local_addresses), directory, links, knocker,
                     secrets.next_u64(), now),
        dialer(directory, links, knocker, handshakes, reachability),
        seeker(invitation.doors, self.run(), directory, links, greeter, handshakes, secrets.next_u64(), now),
        gossip(self, directory, links, counters, secrets.next_u64(), now),
        vigil(self.run(), directory, links, dialer, gossip, now),
        survey(self.run(), directory, links, knocker, reachability),
        neighbourhood(self, directory, links, dialer, survey, secrets.next_u64(), now) {
    if (seeker.is_founder()) neighbourhood.settle();
    propagate(now);
  }

  bool poll_in_turn(Instant now, Datagram& out);
  void handle_greeting(Instant now, Instant arrived, const Address& from, ByteView bytes);
  bool handle_answer(Instant now, Instant arrived, const Address& from, const Answer& answer);
  bool finish(Instant now, std::optional<Handshakes::Finished> finished);
  void handle_messages(Instant now, Peer peer, const Address& from, ByteView body);
  void handle_message(Instant now, Peer peer, const Address& from, MeshMessage& message);
  void propagate(Instant now);
  void member_changed(Instant now, Peer peer);
  void member_gone(Instant now, Peer peer);

  Counters& counters;
  Instant next_wake = kNever;
  Invitation invitation;
  SecretSource secrets;
  OwnAnnouncement self;
  Directory directory;
  Links links;
  Greeter greeter;
  Handshakes handshakes;
  Knocker knocker;
  Reachability reachability;
  Dialer dialer;
  Seeker seeker;
  Gossip gossip;
  Vigil vigil;
  Survey survey;
  Neighbourhood neighbourhood;
  int turn = 0;  // of the three that send
};

void Mesh::Parts::handle_greeting(Instant now, Instant arrived, const Address& from, ByteView bytes) {
  const std::optional<Greeting> greeting = greeter.open(now, from, bytes);
  if (!greeting) return;
  const auto on_knock = [&](const Knock& knock) {
    if (knock.from != self.run() && (knock.to == self.run() || knock.to == kAnyRun))
      reachability.note_greeted(now, from);
    if (!self.has_left()) knocker.handle(now, from, knock);
    return true;
  };
  const bool made_sense = std::visit(
      Overloaded{on_knock, [&](const Answer& answer) { return handle_answer(now, arrived, from, answer); },
                 [&](const Hello& hello) { return handshakes.handle(arrived, from, hello); },
                 [&](const Welcome& welcome) { return finish(now, handshakes.handle(arrived, welcome)); }},
      *greeting);
  counters.bad_datagrams += !made_sense;
  propagate(now);
}

bool Mesh::Parts::handle_answer(Instant now, Instant arrived, const Address& from, const Answer& answer) {
  if (answer.to != self.run() || answer.knocked_at > arrived || answer.knocked_at < now - kAnswerLasts)
    return false;
  if (answer.from != self.run()) {
    if (answer.passed_on) reachability.note_greeted(now, from);
    if (!answer.passed_on) reachability.observe(now, answer.from, answer.seen);
  }
  seeker.handle(now, from, answer);
  if (seeker.is_founder()) neighbourhood.settle();
  if (const std::optional<Peer> peer = directory.find(answer.from)) {
    dialer.handle(now, *peer, from, answer);
    survey.handle(now, arrived, *peer, from, answer);
  }
  return true;
}

bool Mesh::Parts::finish(Instant now, std::optional<Handshakes::Finished> finished) {
  if (!finished) return false;
  const std::optional<Peer> peer = gossip.admit(now, std::move(finished->peer));
  if (!peer || links.is_shunned(now, *peer)) {
    links.release_slot(finished->session.slot);
    return false;
  }
  links.attach(now, *peer, finished->session);
  return true;
}

void Mesh::Parts::handle_messages(Instant now, Peer peer, const Address& from, ByteView body) {
  for (Reader in{body}; !in.empty() && directory.is_listed(peer);) {
    std::optional<MeshMessage> message = decode(in);
    if (!message) {
      ++counters.bad_messages;
      return;
    }
    handle_message(now, peer, from, *message);
  }
}

void Mesh::Parts::handle_message(Instant now, Peer peer, const Address& from, MeshMessage& message) {
  std::visit(Overloaded{
                 [&](Close&) { links.drop(peer); },
                 [&](PathCheck& check) {
                   links.handle(peer, from, check);
                   reachability.observe(now, directory.member(peer).run, check.sent_to);
                 },
                 [&](PathReply& reply) { links.handle(peer, from, reply); },
                 [&](PassedKnock& passed) { knocker.handle(now, passed); },
                 [&](AskIntroductions& ask) { gossip.introduce(peer, ask, neighbourhood.introductions()); },
                 [&](Announcement& announcement) {
                   reachability.note_announcement(now, announcement);
                   gossip.handle(now, peer, std::move(announcement));
                 },
                 [&](Have& have) {
                   gossip.handle(now, peer, have);
                   neighbourhood.note_introduced(now);
                 },
                 [&](auto& other) { gossip.handle(peer, other); },
             },
             message);
}

// Tells each part of what has changed in the others.
void Mesh::Parts::propagate(Instant now) {
  while (const std::optional<MeshEvent> change = directory.poll_change()) {
    if (change->kind == MeshEvent::Kind::gone) member_gone(now, change->peer);
    if (directory.is_listed(change->peer)) member_changed(now, change->peer);
  }
  while (const std::optional<Peer> peer = links.poll_change()) {
    dialer.link_changed(now, *peer);
    neighbourhood.link_changed(now, *peer);
    if (links.view(*peer).up) gossip.link_came_up(now, *peer);
  }
  if (reachability.take_change()) self.set_reach(reachability.reach(), reachability.addresses());
  next_wake = std::max(
      now, std::min({links.next_wake(), reachability.next_wake(), dialer.next_wake(), seeker.next_wake(),
                     gossip.next_wake(), vigil.next_wake(), neighbourhood.next_wake()}));
}

void Mesh::Parts::member_changed(Instant now, Peer peer) {
  const Announcement& announcement = directory.entry(peer).announcement;
  survey.member_changed(peer);
  dialer.member_changed(now, peer);
  // If it has moved, this opens this node's NAT to its new address.
  const std::optional<Address> address = links.address(peer);
  if (address && announcement.member.reach != Reach::symmetric && !announcement.addresses.empty() &&
      std::ranges::count(announcement.addresses, *address) == 0) {
    links.check_path(now, peer, announcement.addresses.front());
  }
}

void Mesh::Parts::member_gone(Instant now, Peer peer) {
  links.forget(peer);
  dialer.forget(peer);
  vigil.forget(peer);
  survey.forget(peer);
  neighbourhood.forget(now, peer);
}

Mesh::Mesh(MeshConfig config, Counters& counters, Instant now)
    : parts_(std::make_unique<Parts>(std::move(config), counters, now)) {}

Mesh::~Mesh() = default;

std::optional<Mesh::Received> Mesh::handle_datagram(Instant now, Instant arrived, const Address& from,
                                                    MutableBytes bytes) {
  Parts& parts = *parts_;
  const Slot slot{Reader{bytes}.u16()};
  if (static_cast<uint16_t>(slot) < kFirstSlot) {
    parts.handle_greeting(now, arrived, from, bytes);
    return std::nullopt;
  }
  if (!parts.links.is_attached(slot)) [[unlikely]] {
    const bool finished = parts.finish(now, parts.handshakes.confirm(slot, bytes));
    parts.propagate(now);
    if (!finished) {
      ++parts.counters.bad_datagrams;
      return std::nullopt;
    }
  }

  const std::optional<Links::Arrival> arrival = parts.links.open(now, arrived, from, slot, bytes);
  if (!arrival) return std::nullopt;
  if (arrival->for_mesh) parts.handle_messages(now, arrival->from, from, arrival->body);
  if ((arrival->for_mesh && !arrival->body.empty()) || parts.links.has_change()) parts.propagate(now);
  if (arrival->for_mesh || arrival->body.empty()) return std::nullopt;
  return Received{arrival->from, arrival->body};
}

void Mesh::handle_timeout(Instant now) {
  Parts& parts = *parts_;
  if (now < parts.next_wake) return;
  parts.links.handle_timeout(now);
  parts.propagate(now);
  parts.handshakes.forget_stale(now);
  parts.reachability.handle_timeout(now);
  parts.seeker.handle_timeout(now);
  parts.vigil.handle_timeout(now);
  parts.propagate(now);
  parts.neighbourhood.handle_timeout(now);
  parts.dialer.handle_timeout(now);
  parts.gossip.handle_timeout(now);
  parts.propagate(now);
}

Instant Mesh::next_wake() const { return parts_->next_wake; }

bool Mesh::seal(Instant now, Peer to, ByteView payload, Datagram& out) {
  return parts_->links.seal(now, to, payload, out);
}

bool Mesh::has_transmit() const {
  return parts_->links.has_transmit() || parts_->greeter.has_transmit() || parts_->handshakes.has_transmit();
}

// If knocks went first they could fill a slow uplink. Every link would then lapse for want of keep-alives,
// and call for more knocks, for ever.
bool Mesh::Parts::poll_in_turn(Instant now, Datagram& out) {
  constexpr int kSenders = 3;
  for (int tries = 0; tries < kSenders; ++tries) {
    turn = (turn + 1) % kSenders;
    if (turn == 0 && links.poll_transmit(now, out)) return true;
    if (turn == 1 && greeter.poll_transmit(now, out)) return true;
    if (turn == 2 && handshakes.poll_transmit(now, out)) return true;
  }
  return false;
}

bool Mesh::poll_transmit(Instant now, Datagram& out) {
  Parts& parts = *parts_;
  if (!parts.poll_in_turn(now, out)) return false;
  if (out.size > kKeepAliveBytes) parts.reachability.note_sent(out.to);
  if (parts.links.has_change()) parts.propagate(now);
  parts.counters.sent_mesh_bytes += out.packet_bytes();
  return true;
}

std::optional<MeshEvent> Mesh::poll_event() { return parts_->directory.poll_event(); }

std::optional<DelaySample> Mesh::poll_delay_sample() { return parts_->links.last_mile().poll_delay_sample(); }

void Mesh::want_link(Instant now, Peer peer, std::optional<Peer> via) {
  if (!parts_->directory.is_listed(peer)) return;
  parts_->dialer.want(now, peer, via);
  parts_->next_wake = std::min(parts_->next_wake, parts_->dialer.next_wake());
}

void Mesh::probe(Instant, Peer peer) { parts_->links.probe(peer); }

void Mesh::shun(Instant now, Peer peer) {
  if (!parts_->directory.is_listed(peer)) return;
  parts_->links.shun(now, peer);
  parts_->propagate(now);
}

const Member& Mesh::self() const { return parts_->self.member(); }
const Member& Mesh::member(Peer peer) const { return parts_->directory.member(peer); }
const LinkView& Mesh::link(Peer peer) const { return parts_->links.view(peer); }
std::optional<Peer> Mesh::find(RunTag run) const { return parts_->directory.find(run); }
std::optional<Peer> Mesh::find(const PeerId& id) const { return parts_->directory.find(id); }
bool Mesh::could_link(Peer peer) const { return parts_->dialer.could_link(peer); }
std::span<const Peer> Mesh::members() const { return parts_->directory.members(); }
std::span<const Peer> Mesh::linked() const { return parts_->links.up(); }
std::span<const Peer> Mesh::neighbours() const { return parts_->neighbourhood.neighbours(); }
bool Mesh::settled() const { return parts_->neighbourhood.settled(); }
float Mesh::loss_persistence() const { return parts_->links.last_mile().loss_persistence(); }

void Mesh::set_strength(Instant now, Rate upload) {
  parts_->self.set_strength(upload);
  parts_->propagate(now);
}

void Mesh::set_tracks(Instant now, bool camera, bool microphone) {
  parts_->self.set_tracks(camera, microphone);
  parts_->propagate(now);
}

void Mesh::set_name(Instant now, std::string name) {
  parts_->self.set_name(std::move(name));
  parts_->propagate(now);
}

void Mesh::set_local_addresses(Instant now, std::vector<Address> addresses) {
  parts_->reachability.set_local_addresses(now, std::move(addresses));
  parts_->propagate(now);
}

void Mesh::leave(Instant now) {
  parts_->self.leave();
  parts_->gossip.publish(now);
  parts_->propagate(now);
}

bool Mesh::joined() const { return !linked().empty() || parts_->seeker.is_founder(); }

std::optional<Address> Mesh::seen_at() const { return parts_->reachability.seen_at(); }

Invitation Mesh::invitation(size_t doors) const {
  Invitation fresh = parts_->invitation;
  fresh.doors = choose_doors(doors, parts_->directory, parts_->links, parts_->reachability, fresh.doors);
  return fresh;
}

}  // namespace tidemesh
