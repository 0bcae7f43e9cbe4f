// The local API in both directions: any stream of bytes into a session on a real node, and any notice into a
// client.

#include "daemon/api/api_session.h"
#include "daemon/api/hub.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

void as_requests(ByteView input) {
  Instant now{1000s};
  const Seed organiser_key{1};
  Node node{{.invitation = {meeting::secret_of(organiser_key)},
             .name = "Ada",
             .cap = Rate::from_kbps(5000),
             .meeting = {.organiser_key = organiser_key}},
            now};
  Hub hub{node, {.now = [&] { return now; }, .on_request = [] {}, .leave = [&] { node.leave(now); }}};
  ApiSession session{hub, [] {}};
  api::Splitter replies{api::kMaxNoticeBytes};
  constexpr size_t kPiece = 23;
  for (Reader in{input}; !in.empty() && !session.ended(); now += 30ms) {
    session.feed(in.bytes(std::min(kPiece, in.rest().size())));
    node.handle_timeout(now);
    while (const std::optional<Event> event = node.poll_event()) hub.deliver(*event);
    hub.flush();
    Bytes output;
    session.take_output(output);
    replies.append(output);
    while (const std::optional<ByteView> reply = replies.next()) TM_CHECK(api::decode_notice(*reply));
  }
}

void as_notices(ByteView input) {
  api::Splitter splitter{api::kMaxNoticeBytes};
  splitter.append(input);
  while (const std::optional<ByteView> message = splitter.next()) (void)api::decode_notice(*message);
}

}  // namespace

void run(ByteView input) {
  as_requests(input);
  as_notices(input);
}

std::vector<Bytes> seeds() {
  using namespace api;
  const Bytes picture(40, 1);
  const Rate rate = Rate::from_kbps(400);
  Bytes requests;
  for (const Request& request : std::initializer_list<Request>{
           api::Hello{}, SetCamera{RateRange{rate, rate}}, SetMicrophone{true},
           Publish{Track::video, {.key = true}, Instant{1000s}, picture}, Watch{{PeerId{}}, true},
           RequestKeyFrame{}, SetCap{rate}, SetName{"name"}, GetMembers{}, GetStatus{}, GetInvitation{},
           GetClock{}, Leave{}}) {
    encode(request, requests);
  }
  std::vector<Bytes> inputs{requests};
  for (const char* action :
       {R"({"do":"say","text":"a\nb"})", R"({"do":"hand","on":true})", R"({"do":"mute","all":true})",
        R"({"do":"camera","who":"Ada","place":"barred"})",
        R"({"do":"admit","who":"ada","name":"A","days":3})", R"({"do":"door","door":"locked"})",
        R"({"do":"new_link"})", R"({"do":"places","count":2})", R"({"do":"screen","only":true})",
        R"({"do":"dismiss","who":"Ada"})", R"({"do":"export_key"})",
        R"({"do":"import_key","text":"tidemesh-organiser1_00_00"})"}) {
    Bytes& input = inputs.emplace_back();
    for (const Request& request :
         {Request{api::Hello{}}, {FollowMeeting{}}, {Act{action}}, {GetAttendance{}}})
      encode(request, input);
  }
  for (const Notice& notice : std::initializer_list<Notice>{
           api::Welcome{}, Refused{}, Published{}, Frame{{.data = picture}}, MissedFrames{}, TargetRate{},
           Members{{MemberStatus{}}}, Status{.seen_at = Address{}, .streams = {{}}}, InvitationText{},
           ClockReading{}}) {
    encode(notice, inputs.emplace_back());
  }
  return inputs;
}

}  // namespace tidemesh::fuzz
