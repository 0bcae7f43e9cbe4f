#include "cheats/cheat.h"
#include "mesh/parts.h"

namespace tidemesh::lab {
namespace {

constexpr size_t kBodyBytes = kMaxPayloadBytes - Session::kTimingBytes;
constexpr Duration kLinkEvery = 500ms;
// Signing is dear, so each datagram of announcements goes to a few.
constexpr int kCopies = 8;

// Links to everybody, and fills its line with made-up members, microphones and cameras, with rumours of
// more, and with requests for introductions and for the directory.
class Crowd : public Cheat {
 public:
  Crowd(Node::Insides node, Instant now)
      : Cheat(node, now), real_(mesh().members().begin(), mesh().members().end()) {}

 private:
  Mesh::Parts& parts() const { return *mesh().parts_; }

  void act(Instant now) override {
    if (now >= link_at_) {
      link_at_ = now + kLinkEvery;
      for (const Peer peer : real_) mesh().want_link(now, peer);
    }
    while (has_room() && !mesh().linked().empty()) {
      const uint64_t kind = random().below(8);
      const Bytes body = fill([&]() -> MeshMessage {
        if (kind == 0) return AskIntroductions{.whole = true};
        if (kind == 1) return rumours();
        if (kind == 2) return lookup();
        return made_up();
      });
      for (int copy = 0; copy < kCopies; ++copy) say(now, any_linked(), body);
    }
  }

  Peer any_linked() { return mesh().linked()[random().below(mesh().linked().size())]; }
  RunTag any_run() { return RunTag{static_cast<uint32_t>(1 + random().below(INT32_MAX - 1))}; }

  static Bytes fill(const auto& make) {
    Bytes body;
    for (Bytes message = encode(make()); body.size() + message.size() <= kBodyBytes; message = encode(make()))
      Writer{body}.bytes(message);
    return body;
  }

  void say(Instant now, Peer to, const Bytes& body) {
    Datagram& out = sealed_.emplace_back();
    parts().links.seal(now, to, Session::Contents{.for_mesh = true, .body = body}, out);
    spend(out.packet_bytes());
  }

  bool poll_own(Datagram& out) override {
    if (sealed_.empty()) return false;
    out = sealed_.front();
    sealed_.pop_front();
    return true;
  }

  Have rumours() {
    Have have;
    while (have.rumours.size() < kMaxListed) have.rumours.push_back({any_run(), 1});
    return have;
  }

  MeshMessage lookup() {
    if (random().chance(0.5)) return Digest{.salt = static_cast<uint16_t>(random()())};
    Want want;
    while (want.runs.size() < kMaxListed) want.runs.push_back(mesh().member(any_linked()).run);
    return want;
  }

  Announcement made_up() {
    Seed seed;
    for (uint8_t& byte : seed) byte = static_cast<uint8_t>(random()());
    const Identity identity{seed};
    Announcement result{.member = {.id = identity.id(),
                                   .run = any_run(),
                                   .name = "x",
                                   .reach = static_cast<Reach>(random().below(4)),
                                   .strength = coarse_strength(Rate::from_kbps(100'000)),
                                   .camera = random().chance(0.5),
                                   .microphone = random().chance(0.75),
                                   .anchors = {mesh().self().run}},
                        .version = 1,
                        .stage = Announcement::Stage::present,
                        .addresses = parts().self.announced().addresses};
    result.sign(identity, parts().self.meeting());
    return result;
  }

  std::vector<Peer> real_;
  std::deque<Datagram> sealed_;
  Instant link_at_ = kLongAgo;
};

}  // namespace

std::unique_ptr<Cheat> make_crowd(Node::Insides node, Instant now) {
  return std::make_unique<Crowd>(node, now);
}

}  // namespace tidemesh::lab
