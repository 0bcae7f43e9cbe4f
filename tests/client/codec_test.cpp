#include "client/codec.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace tidemesh::api {
namespace {

Bytes bytes_of(const auto& message) {
  Bytes bytes;
  encode(message, bytes);
  return bytes;
}

ByteView without_length(const Bytes& bytes) { return ByteView{bytes}.subspan(4); }

const PeerId kSomeone{{1, 2, 3}};
const Bytes kData{9, 8, 7};
const FrameInfo kInfo{.key = true, .layer = 2, .codec = Codec::vp8, .refers_back = 3, .capture_lead = 5us};

std::vector<Request> every_request() {
  return {Hello{},
          SetCamera{RateRange{Rate::from_kbps(100), Rate::from_kbps(400)}},
          SetMicrophone{true},
          Publish{Track::speech, kInfo, Instant{6us}, kData},
          Watch{{kSomeone, PeerId{}}, true},
          RequestKeyFrame{kSomeone},
          SetCap{Rate::from_kbps(5000)},
          SetName{"Amélie"},
          GetMembers{},
          GetStatus{},
          GetInvitation{},
          GetClock{},
          Leave{}};
}

TEST(Codec, APublishHasTheDocumentedBytes) {
  EXPECT_EQ(
      bytes_of(Request{Publish{Track::speech, kInfo, Instant{6us}, kData}}),
      (Bytes{26, 0, 0, 0, 4, 1, 1, 2, 1, 3, 0, 5, 0, 0, 0, 0, 0, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0, 9, 8, 7}));
}

TEST(Codec, EveryRequestKeepsItsTypeAndSurvivesTheTrip) {
  uint8_t type = 0;
  for (const Request& request : every_request()) {
    const Bytes bytes = bytes_of(request);
    EXPECT_EQ(bytes[4], ++type);
    EXPECT_EQ(bytes_of(decode_request(without_length(bytes)).value()), bytes);
  }
}

TEST(Codec, EveryNoticeKeepsItsTypeAndSurvivesTheTrip) {
  const Status status{.id = kSomeone,
                      .reach = Reach::cone,
                      .seen_at = Address::parse("[2001:db8::1]:7400"),
                      .cap = Rate::from_kbps(900),
                      .streams = {{kSomeone, Track::speech, StreamState::too_far, 170ms, 5, 6}},
                      .counters = {.sent_parity_bytes = UINT64_MAX}};
  const std::vector<Notice> notices{Welcome{kVersion, kSomeone, 150ms, StreamId{2}, StreamId{3}},
                                    Refused{RequestType{4}, "no"},
                                    Published{StreamId{2}, 5},
                                    Frame{{kSomeone, StreamId{2}, 5, kInfo, Instant{1s}, Instant{2s}, kData}},
                                    MissedFrames{kSomeone, StreamId{2}, 6, 9},
                                    TargetRate{Rate::from_kbps(380)},
                                    KeyFrameWanted{},
                                    MembersChanged{},
                                    Members{{{kSomeone, "not UTF-8: \xff", true, false}}},
                                    status,
                                    InvitationText{"word"},
                                    ClockReading{Instant{-3s}}};
  uint8_t type = 0;
  for (const Notice& notice : notices) {
    const Bytes bytes = bytes_of(notice);
    EXPECT_EQ(bytes[4], ++type);
    EXPECT_EQ(bytes_of(decode_notice(without_length(bytes)).value()), bytes);
  }
}

TEST(Codec, ValuesOutOfRangeAreErrors) {
  const Bytes huge(kMaxFrameBytes + 1);
  for (const Request& request : std::vector<Request>{
           SetCamera{RateRange{Rate::from_kbps(400), Rate::from_kbps(100)}}, SetCamera{RateRange{}},
           Publish{}, Publish{.data = huge}, Publish{.track = Track{3}, .data = kData},
           Publish{.info = {.layer = 4}, .data = kData},
           Publish{.info = {.capture_lead = -1us}, .data = kData}, SetCap{Rate{}},
           SetThumbnail{kMaxThumbnailRate * 2}, SetName{std::string(65, 'x')}}) {
    EXPECT_FALSE(decode_request(without_length(bytes_of(request)))) << request.index();
  }
  EXPECT_FALSE(decode_request(Bytes{0}));
  EXPECT_FALSE(decode_request(Bytes{99}));
  EXPECT_FALSE(decode_request(Bytes{1, 1}));        // cut short
  EXPECT_FALSE(decode_request(Bytes{1, 1, 0, 0}));  // too long
}

TEST(Splitter, FindsTheSameMessagesHoweverTheStreamIsCut) {
  Bytes stream;
  for (const Request& request : every_request()) encode(request, stream);
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Random random{seed};
    Splitter splitter{kMaxRequestBytes};
    Bytes again;
    for (Reader rest{stream}; !rest.empty();) {
      splitter.append(rest.bytes(std::min<size_t>(random.below(20), rest.rest().size())));
      while (const auto message = splitter.next()) encode(decode_request(*message).value(), again);
    }
    EXPECT_EQ(again, stream);
  }
}

TEST(Splitter, StopsAtALengthOutOfRange) {
  Splitter splitter{100};
  splitter.append(Bytes{101, 0, 0, 0});
  EXPECT_FALSE(splitter.next());
  EXPECT_TRUE(splitter.broken());
}

}  // namespace
}  // namespace tidemesh::api
