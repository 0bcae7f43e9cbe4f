#include "meeting/history/canvass.h"
#include "meeting/rig.h"

// A wave at a node with hundreds of links. Only that node has a Canvass, and the test speaks for the others:
// a whole meeting of that size takes minutes to gather. See journal/bug-starved-echoes.md.
namespace tidemesh::meeting {
namespace {

constexpr uint32_t kLinks = 210;
constexpr uint64_t kWave = 7;
constexpr Duration kStep = 10ms;

class ACrowdedNode : public testing::Test {
 protected:
  static Address address_of(uint32_t number) { return Address::v4(0xc6120001U + (number << 8), 7400); }
  static MeshConfig config_of(uint32_t number) {
    const auto low = static_cast<uint8_t>(number);
    const Invitation link{.secret = kSecret, .doors = {address_of(0)}};
    return MeshConfig{Seed{low, 1}, Seed{low, 2}, link, "N", {address_of(number)}};
  }

  void SetUp() override {
    for (uint32_t number = 1; number <= kLinks; ++number)
      others_.try_emplace(address_of(number), config_of(number), counters, now);
    for (const Instant end = now + 10s; mesh.linked().size() < kLinks; now += kStep) {
      ASSERT_LT(now, end) << mesh.linked().size();
      for (auto& [address, other] : others_) {
        if (now >= other.next_wake()) other.handle_timeout(now);
        for (Datagram out; other.poll_transmit(now, out);) {
          if (out.to == address_of(0))
            mesh.handle_datagram(now, now, address, MutableBytes{out.bytes}.first(out.size));
        }
      }
      if (now >= mesh.next_wake()) mesh.handle_timeout(now);
      deliver();
    }
    mesh.set_strength(now, Rate::from_kbps(5000));
  }

  // From here on no mesh has a turn, so the links stay as they are.
  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += kStep) {
      canvass.pump(now);
      outbox.flush(now);
      deliver();
    }
  }
  void pass_on_wave(size_t link) {
    canvass.handle(now, mesh.linked()[link], Wave{kWave, Section::chat, true});
  }
  RunTag run_at(size_t link) const { return mesh.member(mesh.linked()[link]).run; }

  Instant now{1000s};
  Counters counters;
  Mesh mesh{config_of(0), counters, now};
  Log log{kSecret};
  Archive archive{log.key()};
  Soundness soundness{archive};
  Outbox outbox{log, mesh, counters, now};
  Attendance attendance;
  Transcript transcript;
  Readers readers{log, mesh, attendance, transcript};
  Exchange exchange{archive, readers, log, soundness, mesh, outbox, counters, true, {}};
  Canvass canvass{archive,
                  log,
                  mesh,
                  outbox,
                  exchange,
                  {[](Peer) { return true; }, [](Instant, Peer) {}, [] { return false; }, [] { return false; }}};
  std::map<RunTag, std::vector<RunTag>> echoed_to;

 private:
  void deliver() {
    for (Datagram out; mesh.poll_transmit(now, out);) {
      if (!others_.contains(out.to)) continue;
      Mesh& other = others_.at(out.to);
      other.handle_datagram(now, now, address_of(0), MutableBytes{out.bytes}.first(out.size));
      while (const std::optional<Mesh::Letter> letter = other.poll_letter()) {
        for (Reader in{letter->bytes}; !in.empty();) {
          const Message message = decode(in).value();
          if (const auto* echo = std::get_if<Echo>(&message)) {
            for (const RunTag run : echo->runs) echoed_to[other.self().run].push_back(run);
          }
        }
      }
    }
  }

  std::map<Address, Mesh> others_;
};

TEST_F(ACrowdedNode, EchoesItsOwnRunInTimeThoughItHasAllOfThemToAsk) {
  pass_on_wave(0);
  pass(500ms);
  EXPECT_THAT(echoed_to[run_at(0)], testing::ElementsAre(mesh.self().run));

  // As if that echo was lost, while it asks the rest.
  for (int round = 0; round < 5; ++round) {
    echoed_to.clear();
    pass_on_wave(0);
    pass(500ms);
    EXPECT_THAT(echoed_to[run_at(0)], testing::Contains(mesh.self().run)) << round;
  }
}

TEST_F(ACrowdedNode, GivesItsRunToAFewMoreInCaseItShedsItsParent) {
  pass_on_wave(0);
  pass(kStep);
  for (size_t link = kLinks - 20; link < kLinks; ++link) pass_on_wave(link);
  pass(240ms);
  canvass.forget(mesh.linked()[0]);
  pass(1s);
  EXPECT_THAT(echoed_to, testing::SizeIs(testing::AllOf(testing::Ge(1U), testing::Le(4U))));
  for (const auto& [to, runs] : echoed_to) EXPECT_THAT(runs, testing::ElementsAre(mesh.self().run));
}

}  // namespace
}  // namespace tidemesh::meeting
