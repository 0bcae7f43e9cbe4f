#include <gtest/gtest.h>

#include <map>
#include <utility>

#include "relay/overlay.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// The cast of the audit. Its phones have so little time to ask for repair that they take guardians.
constexpr std::string_view kCall = R"(
seed = 3
duration_s = 76
warmup_s = 10
network = { regions = ["a", "b", "c"], rtt_ms = [[2, 36, 80], [36, 2, 60], [80, 60, 2]], loss = 0.01, jitter_ms = 2 }
group = [
  { name = "strong", count = 6, up_kbps = 30000, down_kbps = 300000, access_ms = 2, nat = "none" },
  { name = "home", count = 12, up_kbps = [8000, 10000], down_kbps = 300000, access_ms = 2, nat = "none" },
  { name = "weak", count = 6, up_kbps = 1500, down_kbps = 300000, access_ms = 2, nat = "none" },
  { name = "camera", count = 8, up_kbps = 5000, down_kbps = 300000, access_ms = 2, nat = "none" },
  { name = "phone", count = 4, up_kbps = 1500, down_kbps = 300000, access_ms = 26, loss = 0.02, nat = "none" },
]
camera = [{ who = { group = "camera" } }]
event = [{ at_s = 20, do = "set", who = { role = "relay", pick = "busiest", count = 3 }, access_ms = 122, for_s = 8, every_s = 14, until_s = 64 }]
)";

constexpr PeerIndex kFirstPhone = 32;

bool has_guardians(Node& node) {
  return !dynamic_cast<Overlay&>(node.insides().delivery).router_.guardians().guardians_.empty();
}

// See journal/bug-phone-without-guardians.md.
TEST(Guardians, DISABLED_AreKeptWhileRelaysTurnSlowAndQuickAgain) {
  const Scenario scenario = parse_scenario(kCall).value();
  Record record{scenario, draw_cast(scenario).value()};
  struct Phone {
    Duration last_turn{}, without_before{}, without_after{};
  };
  std::map<PeerIndex, Phone> phones;
  SimOptions options;
  options.on_turn = [&](Duration now, PeerIndex index, Node& node, Instant) {
    if (index < kFirstPhone) return;
    Phone& phone = phones[index];
    const Duration since = now - std::exchange(phone.last_turn, now);
    if (has_guardians(node)) return;
    if (now > 15s && now < 20s) phone.without_before += since;
    if (now > 20s) phone.without_after += since;
  };
  simulate(record, options);
  ASSERT_EQ(phones.size(), 4);
  for (const auto& [index, phone] : phones) {
    EXPECT_EQ(to_ms(phone.without_before), 0) << index << " had no guardians before any fault";
    EXPECT_EQ(to_ms(phone.without_after), 0) << index << " lost its guardians";
  }
}

}  // namespace
}  // namespace tidemesh::lab
