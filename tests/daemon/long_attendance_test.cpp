#include <gmock/gmock.h>

#include "daemon/api/api_session.h"
#include "daemon/api/hub.h"
#include "session/meeting_json.h"

namespace tidemesh {
namespace {

TEST(ALongAttendance, IsRefusedInOneAnswerAndComesWholeInParts) {
  constexpr uint32_t kVisits = 25'000;
  const Instant now{10s};
  Node node{{.identity = {1}, .entropy = Seed{2}}, now};
  Hub hub{node, {.now = [&] { return now; }, .on_request = [] {}, .leave = [] {}}};
  // Signatures are checked before this.
  auto& attendance = const_cast<meeting::Attendance&>(node.meeting().history().attendance());
  for (uint32_t run = 1; run <= kVisits; ++run)
    attendance.add(
        {.body = meeting::Attended{.run = RunTag{run}, .name = fmt::format("{:64}", run), .arrived = run}});

  ApiSession session{hub, [] {}};
  const auto ask = [&](const api::Request& request) {
    Bytes bytes;
    api::encode(request, bytes);
    session.feed(bytes);
    session.take_output(bytes);
    api::Splitter splitter{api::kMaxNoticeBytes};
    splitter.append(bytes);
    return api::decode_notice(splitter.next().value()).value();
  };
  ask(api::Hello{});
  EXPECT_THAT(std::get<api::Refused>(ask(api::GetAttendance{})).reason, testing::HasSubstr("too long"));
  for (int time = 0; time < 2; ++time) {
    std::string csv;
    for (size_t had = 1; std::exchange(had, csv.size()) != csv.size();)
      csv += std::get<api::Attendance>(ask(api::GetAttendancePart{})).csv;
    EXPECT_EQ(std::ranges::count(csv, '\n'), 1 + kVisits);
    EXPECT_TRUE(csv == attendance_to_csv(node.meeting().attendance()));
  }
}

}  // namespace
}  // namespace tidemesh
