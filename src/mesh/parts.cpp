#include "mesh/parts.h"

#include <algorithm>

#include "base/overloaded.h"
#include "mesh/introductions.h"

namespace tidemesh {
namespace {

// An answer later than this is of no use for timing, and its cookie is about to go stale.
constexpr Duration kAnswerLasts = 2s;
constexpr size_t kAnswerBytes = 132;  // with its IP and UDP headers
constexpr size_t kMostLetters = 16;   // a node takes each as it comes

RunTag draw_run(SecretSource& secrets) {
  return RunTag{static_cast<uint32_t>(1 + secrets.next_u64() % INT32_MAX)};
}

Errand errand_of(const MeshMessage& message) {
  return std::visit(
      Overloaded{[](const AskIntroductions&) { return Errand::introductions; },
                 [](const PassedKnock&) { return Errand::passed_knock; },
                 [](const PassedCheck&) { return Errand::passed_knock; },
                 [](const DialBack&) { return Errand::passed_knock; },
                 [](const Announcement&) { return Errand::announcement; },
                 [](const SpeechLevels&) { return Errand::announcement; },
                 [](const Have&) { return Errand::rumours; }, [](const Want&) { return Errand::lookup; },
                 [](const Digest&) { return Errand::lookup; },
                 [](const MeetingLetter&) { return Errand::letter; },
                 [](const AskLoad&) { return Errand::load; }, [](const Load&) { return Errand::load; },
                 [](const LoadEcho&) { return Errand::load; }, [](const auto&) { return Errand::path; }},
      message);
}

// Somebody who is not admitted may keep a link, say who they are, and ask to come in.
bool is_open_to_outsiders(const MeshMessage& message, const Member& sender) {
  if (const auto* announcement = std::get_if<Announcement>(&message))
    return announcement->member.run == sender.run;
  return std::holds_alternative<Close>(message) || std::holds_alternative<PathCheck>(message) ||
         std::holds_alternative<PathReply>(message) || std::holds_alternative<MeetingLetter>(message);
}

}  // namespace

Mesh::Parts::Parts(MeshConfig config, Counters& all_counters, Instant now)
    : counters(all_counters),
      invitation(std::move(config.invitation)),
      secrets(derive_key(config.entropy.seed(), "tidemesh 1 mesh")),
      self(config.identity, draw_run(secrets), invitation.secret, std::move(config.name), config.run_proof),
      random(secrets.next_u64()),
      budgets(secrets.next_u64()),
      links(counters, secrets.next_u64()),
      greeter(invitation.secret, self.run(), secrets.next(), counters),
      handshakes(invitation.secret, secrets.next(), self, directory, greeter, links),
      knocker(self, directory, greeter, links, secrets.next_u64()),
      reachability(self.run(), std::move(config.local_addresses), config.earlier_nat, directory, links,
                   greeter, knocker, secrets.next_u64(), now),
      dialer(directory, links, knocker, handshakes, reachability, governor),
      site_finder(directory, links, dialer, reachability.address(),
                  derive_key(config.entropy.seed(), "tidemesh 1 site")),
      seeker(invitation, self.run(), directory, links, gate, greeter, handshakes, secrets.next_u64(), now),
      vetting(self, directory, links, knocker, reachability),
      gossip(self, directory, links, vetting, counters, secrets.next_u64(), now),
      vigil(self, directory, links, gate, dialer, gossip, now),
      survey(self.run(), directory, links, knocker, dialer, reachability),
      neighbourhood(self, directory, links, dialer, survey, secrets.next_u64(), now),
      load_probe(directory, links, budgets, governor, static_cast<uint32_t>(self.run())) {
  settle_if_founder();
  propagate(now);
}

// Whoever begins a meeting has nobody to find.
void Mesh::Parts::settle_if_founder() {
  if (!seeker.is_founder()) return;
  neighbourhood.settle();
  gossip.note_knows_everybody();
}

void Mesh::Parts::handle_greeting(Instant now, Instant arrived, const Address& from, ByteView bytes) {
  const std::optional<Greeter::Arrival> arrival = greeter.open(now, from, bytes);
  if (!arrival) return;
  const size_t reply_bytes = bytes.size() + kIpv4UdpBytes;  // a reply is about as long as its greeting
  const auto on_answer = [&](const Answer& answer) {
    return (!arrival->is_copy || could_come_from(answer.from, from)) &&
           handle_answer(now, arrived, from, answer);
  };
  const auto on_knock = [&](const Knock& knock) {
    if (knock.is_dial_back()) {
      if (knock.to == self.run() && budgets.admit(now, from, Errand::knock, reply_bytes))
        reachability.handle_dial_back(now, from, knock.sent_at);
      return true;
    }
    if (knock.from != self.run() && (knock.to == self.run() || knock.to == kAnyRun))
      reachability.note_greeted(now, from, knock.from);
    if (!budgets.admit(now, from, Errand::knock, reply_bytes)) return false;
    if (!self.has_left()) knocker.handle(now, from, knock);
    return true;
  };
  const auto on_hello = [&](const Hello& hello) {
    return budgets.admit(now, from, Errand::hello, reply_bytes) &&
           handshakes.handle(now, arrived, from, hello);
  };
  const bool made_sense = std::visit(
      Overloaded{on_knock, on_answer, on_hello,
                 [&](const Welcome& welcome) { return finish(now, handshakes.handle(arrived, welcome)); }},
      arrival->greeting);
  counters.bad_datagrams += !made_sense;
  propagate(now);
}

// Ports are left out, because a symmetric NAT gives every link its own.
bool Mesh::Parts::could_come_from(RunTag run, const Address& from) const {
  const auto same_host = [&](const Address& known) { return known.ip == from.ip; };
  const Directory::Entry* entry = directory.recall(run);
  return std::ranges::any_of(invitation.doors, same_host) ||
         (entry && std::ranges::any_of(entry->announcement.addresses, same_host));
}

bool Mesh::Parts::handle_answer(Instant now, Instant arrived, const Address& from, const Answer& answer) {
  if (answer.to != self.run() || answer.knocked_at > arrived || answer.knocked_at < now - kAnswerLasts)
    return false;
  if (answer.from != self.run()) {
    if (answer.passed_on) reachability.handle_passed_on(now, from, answer);
    if (!answer.passed_on) reachability.observe(now, {answer.from, from, answer.seen});
    vetting.handle(now, from, answer);
  }
  seeker.handle(now, from, answer);
  settle_if_founder();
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

void Mesh::Parts::handle_messages(Instant now, Instant arrived, Peer peer, const Address& from,
                                  ByteView body) {
  // One message may end the link that the next would need.
  for (Reader in{body}; !in.empty() && directory.is_listed(peer) && links.address(peer);) {
    std::optional<MeshMessage> message = decode(in);
    if (!message) {
      ++counters.bad_messages;
      return;
    }
    if (links.is_outsider(peer) && !is_open_to_outsiders(*message, directory.member(peer))) continue;
    const Errand errand = errand_of(*message);
    if (!budgets.allows(now, peer, errand)) {
      // An honest node behind a queue may ask for more load, and none chooses how many knocks it is brought.
      counters.bad_messages += errand != Errand::load && errand != Errand::passed_knock;
      continue;
    }
    // What is passed on to others is not charged, or the best connected would be the first to be ignored.
    const uint64_t before = links.pushed_bytes();
    handle_message(now, arrived, peer, from, *message);
    const size_t sent = errand == Errand::announcement   ? 0
                        : errand == Errand::passed_knock ? kAnswerBytes
                                                         : links.pushed_bytes() - before;
    budgets.charge(now, peer, errand, sent);
  }
}

void Mesh::Parts::handle_message(Instant now, Instant arrived, Peer peer, const Address& from,
                                 MeshMessage& message) {
  std::visit(Overloaded{
                 [&](Close&) { links.handle_close(now, peer); },
                 [&](PathCheck& check) {
                   links.handle(peer, from, check);
                   reachability.observe(now, {directory.member(peer).run, from, check.sent_to});
                 },
                 [&](PathReply& reply) {
                   links.handle(peer, from, reply);
                   site_finder.handle(arrived, peer, from, reply);
                 },
                 [&](PassedKnock& passed) { knocker.handle(now, passed); },
                 [&](PassedCheck& passed) {
                   if (const std::optional<Address> own = reachability.address().seen_at())
                     hole_puncher.punch(now, *own, passed.seen);
                 },
                 [&](AskIntroductions& ask) {
                   introduce(now, peer, ask, neighbourhood.neighbours(), directory, links, random);
                 },
                 [&](Announcement& announcement) {
                   reachability.note_announcement(now, announcement);
                   gossip.handle(now, peer, std::move(announcement));
                 },
                 [&](Have& have) {
                   gossip.handle(now, peer, have);
                   neighbourhood.note_introduced(now);
                 },
                 [&](MeetingLetter& letter) {
                   if (letters.size() < kMostLetters) letters.push_back({peer, std::move(letter.bytes)});
                 },
                 [&](AskLoad& ask) { load_probe.handle(now, peer, ask); },
                 [&](Load& load) { load_probe.handle(arrived, peer, load); },
                 [&](LoadEcho& echo) { load_probe.handle(arrived, peer, echo); },
                 [&](Probing& probing) { load_probe.handle(now, peer, probing); },
                 [&](Probed& probed) { load_probe.handle(now, peer, probed); },
                 [&](DialBack& dial_back) { reachability.handle(now, peer, dial_back); },
                 [&](Runaway& runaway) { links.handle(peer, runaway); },
                 [&](WallReading& reading) { wall_witness.handle(peer, reading); },
                 [&](SpeechLevels& levels) { level_gossip.handle(now, peer, std::move(levels)); },
                 [&](auto& other) { gossip.handle(now, peer, other); },
             },
             message);
}

// If knocks went first they could fill a slow uplink. Every link would then lapse for want of keep-alives,
// and call for more knocks, for ever.
bool Mesh::Parts::poll_in_turn(Instant now, Datagram& out) {
  if (hole_puncher.poll_transmit(out)) return true;
  constexpr int kSenders = 4;
  for (int tries = 0; tries < kSenders; ++tries) {
    turn = (turn + 1) % kSenders;
    if (turn == 0 && links.poll_transmit(now, out)) return true;
    if (turn == 1 && greeter.poll_transmit(now, out)) return true;
    if (turn == 2 && handshakes.poll_transmit(now, out)) return true;
    if (turn == 3 && load_probe.poll_transmit(now, out)) return true;
  }
  return false;
}

// Tells each part of what has changed in the others.
void Mesh::Parts::propagate(Instant now) {
  gossip.follow_vetting(now);
  links.set_own_strength(self.member().strength);
  bool relist = links.has_change();
  while (const std::optional<MeshEvent> change = directory.poll_change()) {
    if (change->kind == MeshEvent::Kind::gone) member_gone(now, change->peer);
    if (directory.is_listed(change->peer)) member_changed(now, change->peer);
    relist = true;
  }
  if (relist) gate.relist();
  while (const std::optional<Peer> peer = links.poll_change()) {
    dialer.link_changed(now, *peer);
    site_finder.link_changed(now, *peer);
    neighbourhood.link_changed(now, *peer);
    if (links.view(*peer).up) gossip.link_came_up(now, *peer);
  }
  if (reachability.take_change())
    self.set_reach(reachability.reach(), reachability.is_unconfirmed(), reachability.address().all());
  site_finder.own_address_changed(now);
  next_wake =
      std::max(now, std::min({links.next_wake(), reachability.next_wake(), dialer.next_wake(),
                              seeker.next_wake(), vetting.next_wake(), gossip.next_wake(), vigil.next_wake(),
                              neighbourhood.next_wake(), site_finder.next_wake(), load_probe.next_wake()}));
}

void Mesh::Parts::member_changed(Instant now, Peer peer) {
  const Announcement& announcement = directory.entry(peer).announcement;
  review_admission(now, peer);
  links.set_strength(peer, announcement.member.strength);
  survey.member_changed(peer);
  vigil.member_changed(peer);
  reachability.note_member(now);
  site_finder.member_changed(now, peer);
  dialer.member_changed(now, peer);
  // If it has moved, this opens this node's NAT to its new address.
  const std::optional<Address> address = links.address(peer);
  if (address && announcement.member.reach != Reach::symmetric && !announcement.addresses.empty() &&
      std::ranges::count(announcement.addresses, *address) == 0) {
    links.check_path(now, peer, announcement.addresses.front());
  }
}

void Mesh::Parts::review_admission(Instant now, Peer peer) {
  if (!gate.review(peer)) return;
  survey.member_changed(peer);
  if (links.is_outsider(peer)) neighbourhood.forget(now, peer);
}

void Mesh::Parts::member_gone(Instant now, Peer peer) {
  // Whoever needed a member before it restarted will need it again.
  const std::optional<Peer> next_run = directory.find(directory.member(peer).id);
  if (next_run && links.is_wanted(now, peer)) dialer.want(now, *next_run);
  gate.forget(peer);
  links.forget(peer);
  budgets.forget(peer);
  vetting.forget(peer);
  dialer.forget(peer);
  level_gossip.forget(peer);
  vigil.forget(peer);
  survey.forget(peer);
  site_finder.forget(peer);
  load_probe.forget(peer);
  wall_witness.forget(peer);
  neighbourhood.forget(now, peer);
}

}  // namespace tidemesh
