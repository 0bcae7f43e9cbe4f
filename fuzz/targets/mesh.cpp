// A malicious member, past the handshake, against two honest meshes. The input is its script: any messages,
// any announcements under good signatures of its own or of made-up members, any knocks, and waits.

#include "mesh/mesh.h"

#include <cmath>

#include "mesh/handshakes.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

constexpr Seed kSecret{1};
constexpr size_t kVictims = 2;

// One of the attacker's keys has done the work for a run. The others can only claim it.
struct Earned {
  Identity identity{Seed{8}};
  RunProof proof = earn_run(kSecret, identity.id(), 0);
  RunTag run = run_earned_by(announcement_key_of(kSecret), identity.id(), proof).value();
};
const Earned& earned() {
  static const Earned once;
  return once;
}

Address address_of(size_t host) { return Address::v4(1 + static_cast<uint32_t>(host), 7400); }

// The least of a mesh that can open links and say anything on them.
struct Attacker {
  void handle(Instant now, const Address& from, MutableBytes bytes) {
    const Slot slot{Reader{bytes}.u16()};
    if (links.is_attached(slot)) links.open(now, now, from, slot, bytes);
    const std::optional<Greeter::Arrival> arrival = greeter.open(now, from, bytes);
    if (!arrival) return;
    if (const auto* knock = std::get_if<Knock>(&arrival->greeting)) greeter.answer(now, *knock, from, false);
    if (const auto* answer = std::get_if<Answer>(&arrival->greeting)) handshakes.start(from, *answer);
    if (const auto* welcome = std::get_if<Welcome>(&arrival->greeting)) {
      const auto finished = handshakes.handle(now, *welcome);
      if (finished) links.attach(now, static_cast<Peer>(from.v4_ip() - 1), finished->session);
    }
  }
  bool poll_transmit(Instant now, Datagram& out) {
    return greeter.poll_transmit(now, out) || handshakes.poll_transmit(now, out) ||
           links.poll_transmit(now, out);
  }

  Counters counters;
  OwnAnnouncement self{Seed{9}, RunTag{9}, kSecret, "attacker"};
  Directory directory;
  Links links{counters, 1};
  Greeter greeter{kSecret, self.run(), Key{}, counters};
  Handshakes handshakes{kSecret, Key{}, self, directory, greeter, links};
};

class Meeting {
 public:
  Meeting() {
    for (uint8_t host = 0; host < kVictims; ++host) {
      victims_[host].emplace(MeshConfig{{host, 1}, Seed{host, 2}, {kSecret, 150ms, {address_of(0)}}},
                             counters_, now_);
      attacker_.greeter.knock(kAnyRun, address_of(host));
    }
    for (int i = 0; i < 6; ++i) wait(120ms);
  }

  void act(Reader& in) {
    const uint8_t action = in.u8();
    const size_t victim = action & 1;
    switch (action >> 1 & 7) {
      case 0:
        return wait(in.u8() * in.u8() * 300us);
      case 1:
        if (action & 16) return attacker_.greeter.dial_back(any_run(in), address_of(victim), now_);
        return attacker_.greeter.knock(any_run(in), address_of(victim));
      case 2:
      case 3:
        return say(victim, encode(announcement(in)));
      case 4:
        return say(victim, encode(Have{{{any_run(in), in.u8(), (action & 16) != 0}}}));
      case 5:
        return say(victim,
                   encode(PassedKnock{{any_run(in), any_run(in), now_}, address_of(in.u8() % 4), in.u8()}));
      default:
        const ByteView piece = read_piece(in);
        if (!piece.empty()) say(victim, {piece.begin(), piece.end()});
    }
  }

  void wait(Duration duration) {
    now_ += duration;
    attacker_.links.handle_timeout(now_);
    for (std::optional<Mesh>& victim : victims_) {
      victim->handle_timeout(now_);
      check(*victim);
    }
    // Two that answer each other for ever would be a fault too.
    for (int rounds = 0; exchange(); ++rounds) TM_CHECK(rounds < 1000);
  }

 private:
  RunTag any_run(Reader& in) const {
    const uint8_t choice = in.u8() % 16;
    if (choice >= 13) return earned().run;
    return choice < kVictims ? victims_[choice]->self().run : RunTag{choice};
  }

  Announcement announcement(Reader& in) const {
    const Identity identity{Seed{static_cast<uint8_t>(8 + in.u8() % 4)}};
    Announcement result{.member = {identity.id(), any_run(in), "", static_cast<Reach>(in.u8() % 4),
                                   Rate::from_kbps(std::exp2(in.u8() % 26)), in.u8() % 2 == 0},
                        .version = in.u8() % 8 == 7 ? kMaxVersion : in.u8(),
                        .stage = static_cast<Announcement::Stage>(in.u8() % 3)};
    for (int count = in.u8() % 4; count > 0; --count) result.member.anchors.push_back(any_run(in));
    for (int count = in.u8() % 3; count > 0; --count) result.addresses.push_back(address_of(in.u8() % 4));
    for (int count = in.u8() % 4; count > 0; --count) result.earlier_runs.push_back(any_run(in));
    if (in.u8() % 4 == 0) {
      result.version |= kEarned;
      result.proof = earned().proof;
    }
    result.sign(identity, attacker_.self.meeting());
    return result;
  }

  void say(size_t victim, const Bytes& message) {
    attacker_.links.want_partner(now_, static_cast<Peer>(victim));
    attacker_.links.want(now_, static_cast<Peer>(victim));
    attacker_.links.gossip(static_cast<Peer>(victim), message);
  }

  bool exchange() {
    bool busy = false;
    for (size_t host = 0; host <= kVictims; ++host) {
      Datagram out;
      while (host < kVictims ? victims_[host]->poll_transmit(now_, out)
                             : attacker_.poll_transmit(now_, out)) {
        busy = true;
        const MutableBytes bytes{out.bytes.data(), out.size};
        if (out.to == address_of(kVictims)) attacker_.handle(now_, address_of(host), bytes);
        for (size_t to = 0; to < kVictims; ++to) {
          if (out.to == address_of(to)) victims_[to]->handle_datagram(now_, now_, address_of(host), bytes);
        }
      }
    }
    return busy;
  }

  void check(Mesh& victim) const {
    while (victim.poll_event()) continue;
    for (const Peer peer : victim.members()) {
      TM_CHECK(victim.find(victim.member(peer).run) == peer && victim.find(victim.member(peer).id) == peer);
      TM_CHECK(victim.member(peer).run != victim.self().run);
    }
    for (const Peer peer : victim.linked()) TM_CHECK(victim.find(victim.member(peer).run) == peer);
    for (const Peer peer : victim.neighbours()) TM_CHECK(victim.link(peer).up);
    victim.invitation(3);
  }

  Instant now_{1000s};
  Counters counters_;
  std::array<std::optional<Mesh>, kVictims> victims_;
  Attacker attacker_;
};

}  // namespace

void run(ByteView input) {
  Meeting meeting;
  for (Reader in{input}; !in.empty();) meeting.act(in);
  meeting.wait(500ms);
}

std::vector<Bytes> seeds() {
  constexpr uint8_t kSay = 12;
  std::vector<Bytes> inputs = noise(16, 300);
  Writer out{inputs.emplace_back()};
  for (const MeshMessage& message : std::vector<MeshMessage>{
           AskLoad{10ms, Rate::from_kbps(1000)}, Load{.wants_echo = true}, LoadEcho{}, Probing{1s}, Probed{},
           WallReading{1s}, Runaway{0.01}, DialBack{DialBack::asked}, DialBack{DialBack::sent},
           DialBack{DialBack::arrived, Instant{1s}}, PassedCheck{Address::v4(0xcb007109, 5000)}}) {
    out.u8(kSay);
    write_piece(out, encode(message));
    out.bytes(Bytes{0, 50, 50});  // a wait
  }
  return inputs;
}

}  // namespace tidemesh::fuzz
