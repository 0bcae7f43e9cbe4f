// A malicious guest at a real node, beside an honest one who watches it. The input is its script: any
// message, any API request, and entries and frames that say anything and are rightly signed. Whatever the
// honest guest is sent must pass its signature.

#include "../../tests/node/visitor.h"
#include "receive/guest_inbox.h"
#include "session/guest_session.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

enum Action : uint8_t { message, api_request, signed_entry, signed_frame, arrive_again, kActions };

void act(Instant now, test::Visitor& visitor, GuestSession& session, uint8_t action, ByteView piece) {
  Node& node = *visitor.host;
  Reader in{piece};
  if (action == message) {
    if (auto request = guest::decode_request(piece)) node.guests().handle(now, visitor.id, *request);
  } else if (action == api_request) {
    session.handle(now, piece);
  } else if (action == signed_entry) {
    const meeting::Entry draft = meeting::Entry::read(in);
    if (in.ok()) visitor.send(now, visitor.entry(now, draft.body));
  } else if (action == signed_frame) {
    const Track track = kTracks[in.u8() % kTracks.size()];
    const FrameNumber number = in.u32();
    FrameSeal seal{visitor.secret, visitor.pass.who, stream_of(visitor.pass.run, track)};
    visitor.send(
        now, guest::Publish{track, number,
                            seal.seal_text(visitor.identity, number, {in.rest().begin(), in.rest().end()})});
  } else {
    visitor.send(now, visitor.greet(now, node));
  }
}

}  // namespace

void run(ByteView input) {
  Instant now{0s};
  const Seed secret = meeting::secret_of(Seed{1});
  Node node{{.invitation = {secret}, .cap = Rate::from_kbps(20'000), .meeting = {.organiser_key = Seed{1}}},
            now};
  test::Visitor honest{secret, 1};
  test::Visitor hostile{secret, 2};
  const guest::Arrive first = honest.greet(now, node);
  hostile.send(now, hostile.greet(now, node));
  honest.send(now, first);
  node.guests().watch(honest.id, {.all_others = true});
  node.watch(now, {.all_others = true});
  Outline outline;
  GuestSession session{node, outline, hostile.id};
  std::deque<Event> events;
  GuestInbox inbox{events, 150ms, now};
  for (Reader in{input}; !in.empty(); now += 20ms) {
    node.handle_timeout(now);
    while (const std::optional<guest::Outgoing> outgoing = node.guests().poll_notice()) {
      TM_CHECK(!guest::encode(outgoing->notice).empty());
      if (const auto* media = std::get_if<guest::Media>(&outgoing->notice))
        inbox.take(now, outgoing->to, 0ms, media->bytes);
    }
    while (const std::optional<GuestInbox::Sealed> frame = inbox.poll_sealed())
      TM_CHECK(FrameSeal(secret, hostile.pass.who, frame->stream).open(frame->number, frame->bytes));
    while (node.poll_event()) {
    }
    session.poll(now);
    const uint8_t action = in.u8() % kActions;
    act(now, hostile, session, action, read_piece(in));
  }
  TM_CHECK(node.guests().member(honest.id) &&
           node.meeting().log().by_id(meeting::Section::orders).size() == 2);
}

std::vector<Bytes> seeds() {
  Script script;
  const Rate rate = Rate::from_kbps(100);
  for (const api::Request& request : std::initializer_list<api::Request>{
           api::FollowMeeting{}, api::SetCamera{RateRange{rate, rate}}, api::SetThumbnail{rate},
           api::SetMicrophone{true}, Watch{{PeerId{}}, true}, api::RequestKeyFrame{}, api::Leave{}}) {
    Bytes bytes;
    api::encode(request, bytes);
    script.add(api_request, bytes);
  }
  for (uint8_t track = 0; track < kTracks.size(); ++track)
    script.add(signed_frame, {track, 0, 0, 0, 0, 1, 0xd0, 0x0f, 40, 7, 7, 7});
  for (const meeting::Body& body : std::initializer_list<meeting::Body>{
           meeting::Chat{1, "a", "b"}, meeting::Signal{}, meeting::Visit{}, meeting::Mute{}}) {
    Bytes bytes;
    Writer writer{bytes};
    meeting::Entry{.body = body}.write(writer);
    script.add(signed_entry, bytes);
  }
  for (const guest::Request& request : std::initializer_list<guest::Request>{
           guest::Hello{}, guest::Ping{}, guest::Arrive{}, guest::Submit{}, guest::Publish{},
           guest::Challenge{}, guest::Inquire{}, guest::Depart{}, guest::LanePing{},
           guest::Symbol{stripe::Sender{}.cut(guest::encode(guest::Publish{}), 0).front()}})
    script.add(message, guest::encode(request));
  script.add(arrive_again, {});
  return {script.bytes};
}

}  // namespace tidemesh::fuzz
