#include <gmock/gmock.h>

#include "meeting/meeting.h"
#include "meeting/spreading.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using Verb = meeting::Action::Verb;

constexpr std::string_view kCrowd = R"(
duration_s = 11
warmup_s = 7
[network]
regions = ["miami", "seattle"]
rtt_ms = [[4, 72], [72, 4]]
loss = 0.02
jitter_ms = 2
[[group]]
name = "cable"
count = 260
up_kbps = [15000, 35000]
down_kbps = 200000
access_ms = [4, 8]
[[camera]]
who = { group = "cable", count = 1 }
fps = 2
max_kbps = 100
)";

// They vote as fast as 600 do in 5 s. Gossip alone takes seconds over that.
TEST(AVoteAmongHundreds, HasNineInTenBallotsSavedWithinASecond) {
  const Scenario scenario = parse_scenario(kCrowd).value();
  Record record{scenario, draw_cast(scenario).value()};
  ASSERT_GT(record.cast.peers.size(), meeting::kLargeMeeting + 1);
  struct Voter {
    meeting::EntryId ballot = 0;
    Duration took = Duration::max();
  };
  std::vector<Voter> voters(record.cast.peers.size());
  bool has_asked = false;
  SimOptions options;
  options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
    meeting::Meeting& meeting = node.meeting();
    if (peer == record.cast.doors.front() && now >= scenario.warmup - 1s && !has_asked)
      has_asked = meeting.act(reading, {.verb = Verb::ask, .text = "Move?"}).has_value();
    Voter& voter = voters[peer];
    const Duration due = scenario.warmup + static_cast<int64_t>(peer) * 8ms;
    if (now >= due && voter.ballot == 0)
      voter.ballot = meeting.act(reading, {.verb = Verb::vote, .text = "Yes"}).value_or(0);
    if (meeting.history().holdings().is_saved(voter.ballot)) voter.took = std::min(voter.took, now - due);
  };
  simulate(record, options);
  std::ranges::sort(voters, {}, &Voter::took);
  EXPECT_LT(voters[voters.size() * 9 / 10].took / 1ms, 1000);
  EXPECT_LT(voters.back().took / 1ms, 2000);
}

}  // namespace
}  // namespace tidemesh::lab
