#include <gtest/gtest.h>

#include "webrtc/endpoint.h"

namespace tidemesh::webrtc {
namespace {

constexpr Duration kRushRoundTrip = 100ms;

// Browsers that each shake hands with one door, stay as long as a page keeps its witness, and close.
class ADoorInARush : public testing::TestWithParam<int> {
 protected:
  struct Newcomer {
    Instant came_at;
    Dtls dtls;
    Sctp sctp{3};
    bool reached = false;
  };

  void take_round_trip() {
    now += kRushRoundTrip;
    for (auto& [path, newcomer] : newcomers) endpoint.handle_packet(now, path, next_from(path, newcomer));
    std::erase_if(newcomers, [&](const auto& each) { return is_done(each.second); });
    while (const auto event = endpoint.poll_event()) endpoint.note_proof(event->id);
    endpoint.handle_timeout(now);
    while (const auto packet = endpoint.poll_packet(now, [](const Path&) { return true; })) {
      if (newcomers.contains(packet->to)) deliver(newcomers.at(packet->to), packet->bytes);
    }
  }
  bool is_done(const Newcomer& newcomer) const { return now > newcomer.came_at + 2500ms; }
  Bytes next_from(const Path& path, Newcomer& newcomer) const {
    if (is_done(newcomer)) return newcomer.dtls.close();
    if (!newcomer.reached) return write_check({std::to_string(path.address.v4_ip())}, password);
    if (!newcomer.dtls.is_established()) return newcomer.dtls.poll_handshake();
    if (!newcomer.sctp.is_open() && newcomer.sctp.next_wake() > now) newcomer.sctp.connect();
    if (newcomer.sctp.is_open()) newcomer.sctp.send({1, {1}});
    return newcomer.dtls.seal(newcomer.sctp.poll_packet(now));
  }
  void deliver(Newcomer& newcomer, ByteView packet) {
    if (!std::exchange(newcomer.reached, true)) return;
    const bool was_open = newcomer.sctp.is_open();
    for (const Bytes& text : newcomer.dtls.open(packet)) newcomer.sctp.handle_packet(now, text);
    if (newcomer.sctp.is_open() && !was_open) waits.push_back(now - newcomer.came_at);
  }

  Instant now{1000s};
  Endpoint endpoint{Seed{1}, 1};
  const std::string password = Endpoint::password_of(Seed{1});
  const Certificate certificate{Seed{2}};
  std::map<Path, Newcomer> newcomers;
  std::vector<Duration> waits;
};

TEST_P(ADoorInARush, KeepsNobodyWaiting) {
  constexpr uint32_t kPeople = 750;
  for (uint32_t come = 0; come < kPeople || !newcomers.empty(); take_round_trip()) {
    for (int64_t due = GetParam() * kRushRoundTrip / 1s; due > 0 && come < kPeople; --due)
      newcomers.emplace(Path{Address::v4(++come << 8, 1)}, Newcomer{now, {certificate, Dtls::Role::client}});
  }
  ASSERT_EQ(waits.size(), kPeople);
  EXPECT_LE(std::ranges::max(waits), 1s);
  EXPECT_TRUE(endpoint.is_idle());
}

INSTANTIATE_TEST_SUITE_P(InASecond, ADoorInARush, testing::Values(50, 150));

}  // namespace
}  // namespace tidemesh::webrtc
