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
  for (uint32_t run = 1; run <= kVisits; ++run) {
    attendance.add(
        {.author = {{static_cast<uint8_t>(run % 251)}},
         .body = meeting::Attended{.run = RunTag{run}, .name = fmt::format("{:64}", run), .arrived = run}});
  }

  ApiSession session{hub, [] {}};
  int turns = 0;
  const auto ask = [&](const api::Request& request) {
    Bytes bytes;
    api::encode(request, bytes);
    session.feed(bytes);
    for (session.take_output(bytes); bytes.empty() && ++turns < 1000; session.take_output(bytes))
      session.flush();
    api::Splitter splitter{api::kMaxNoticeBytes};
    splitter.append(bytes);
    return api::decode_notice(splitter.next().value()).value();
  };
  ask(api::Hello{});
  EXPECT_THAT(std::get<api::Refused>(ask(api::GetAttendance{})).reason, testing::HasSubstr("too long"));
  for (int time = 0; time < 2; ++time) {
    turns = 0;
    std::string csv;
    for (size_t had = 1; std::exchange(had, csv.size()) != csv.size();)
      csv += std::get<api::Attendance>(ask(api::GetAttendancePart{})).csv;
    EXPECT_EQ(std::ranges::count(csv, '\n'), 1 + kVisits);
    EXPECT_GE(turns, 20) << "frames are carried between the turns";
    EXPECT_TRUE(csv == attendance_to_csv(node.meeting().attendance()));
  }
  EXPECT_TRUE(std::ranges::is_sorted(node.meeting().attendance(), {}, &meeting::Attendee::arrived));
}

}  // namespace
}  // namespace tidemesh
