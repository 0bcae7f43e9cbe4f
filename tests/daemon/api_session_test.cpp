#include "daemon/api/api_session.h"

#include <gmock/gmock.h>

#include "daemon/api/hub.h"
#include "node/gathering.h"

namespace tidemesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const PeerId kAda{{1}};
const PeerId kBo{{2}};
const RateRange kRange{Rate::from_kbps(100), Rate::from_kbps(400)};
const Bytes kData(100);

PlayFrame frame_of(const PeerId& source, Track track, FrameNumber number, size_t bytes = 10) {
  return {.source = source,
          .stream = stream_of(RunTag{source.key[0]}, track),
          .number = number,
          .data = Bytes(bytes)};
}

// A client at the far end of a session.
class Application {
 public:
  explicit Application(Hub& hub, bool says_hello = true) : session(hub, [] {}) {
    if (says_hello) send(api::Hello{});
  }

  void send(const api::Request& request) {
    Bytes bytes;
    api::encode(request, bytes);
    session.feed(bytes);
  }

  std::vector<api::Notice> read() {
    Bytes bytes;
    session.take_output(bytes);
    api::Splitter splitter{api::kMaxNoticeBytes};
    splitter.append(bytes);
    std::vector<api::Notice> notices;
    while (const auto message = splitter.next()) notices.push_back(api::decode_notice(*message).value());
    return notices;
  }

  template <typename Wanted>
  std::vector<Wanted> read_only() {
    std::vector<Wanted> wanted;
    for (const api::Notice& notice : read()) {
      if (const auto* one = std::get_if<Wanted>(&notice)) wanted.push_back(*one);
    }
    return wanted;
  }

  std::vector<FrameNumber> read_frame_numbers() {
    std::vector<FrameNumber> numbers;
    for (const api::Frame& frame : read_only<api::Frame>()) numbers.push_back(frame.number);
    return numbers;
  }

  ApiSession session;
};

MATCHER_P(RefusedFor, words, "") { return testing::Value(arg.reason, HasSubstr(words)); }

class SessionTest : public testing::Test {
 protected:
  Instant now{10s};
  Node node{{.identity = {1}, .entropy = Seed{2}, .cap = Rate::from_kbps(10000)}, now};
  Hub hub{node, {.now = [this] { return now; }, .on_request = [] {}, .leave = [] {}}};
};

TEST_F(SessionTest, EachClientGetsOnlyItsOwnCamerasAndAllSpeech) {
  Application page{hub}, recorder{hub}, monitor{hub};
  page.send(Watch{.all_others = true});
  recorder.send(Watch{{kBo}});
  hub.deliver(frame_of(kAda, Track::video, 1));
  hub.deliver(frame_of(kBo, Track::video, 2));
  hub.deliver(frame_of(kAda, Track::speech, 3));

  EXPECT_THAT(page.read_frame_numbers(), ElementsAre(1, 2, 3));
  EXPECT_THAT(recorder.read_frame_numbers(), ElementsAre(2, 3));
  EXPECT_THAT(monitor.read_frame_numbers(), IsEmpty());
}

TEST(ABridge, KeepsNoUserInTheMeetingAndStillHearsOnceThatOneIsLockedOut) {
  test::Gathering all{2};
  Hub hub{all[1], {.now = [&] { return all.now; }, .on_request = [] {}, .leave = [] {}}};
  Application page{hub}, bridge{hub};
  page.send(api::Act{R"({"do":"join"})"});
  bridge.send(api::FollowRemovals{});
  bridge.send(Watch{{all[1].id()}});
  page.send(api::Act{R"({"do":"leave"})"});
  all.run_for(2s);
  EXPECT_FALSE(all[1].meeting().is_joined());

  ASSERT_TRUE(all[0].meeting().act(all.now,
                                   {.verb = meeting::Action::Verb::door, .door = meeting::DoorMode::locked}));
  all.run_for(3s);
  EXPECT_TRUE(all[1].meeting().serves_guests());
  page.send(api::Act{R"({"do":"join"})"});
  page.send(Watch{.all_others = true});
  hub.deliver(frame_of(kAda, Track::video, 1));
  hub.deliver(frame_of(kAda, Track::speech, 2));
  EXPECT_THAT(page.read_frame_numbers(), IsEmpty());
  EXPECT_THAT(bridge.read_frame_numbers(), ElementsAre(2));
}

TEST(ABridge, GivesAUserWhoIsLockedOutNoneOfTheRecordUntilTheyAreLetIn) {
  using Verb = meeting::Action::Verb;
  test::Gathering all{2};
  Hub hub{all[1], {.now = [&] { return all.now; }, .on_request = [] {}, .leave = [] {}}};
  Application page{hub}, bridge{hub};
  page.send(api::Act{R"({"do":"join"})"});
  bridge.send(api::FollowRemovals{});
  bridge.send(Watch{{all[1].id()}});
  page.send(api::Act{R"({"do":"leave"})"});
  const auto act = [&](const meeting::Action& action) {
    ASSERT_TRUE(all[0].meeting().act(all.now, action));
    all.run_for(3s);
  };
  all.run_for(2s);
  act({.verb = Verb::door, .door = meeting::DoorMode::locked});
  act({.verb = Verb::say, .text = "In confidence"});

  page.read();
  for (const api::Request& request : std::initializer_list<api::Request>{
           api::GetAttendance{}, api::GetAttendancePart{}, api::Act{R"({"do":"votes"})"},
           api::Act{R"({"do":"confirm","what":"chat"})"}}) {
    page.send(request);
    EXPECT_THAT(page.read_only<api::Refused>(), ElementsAre(RefusedFor("locked"))) << request.index();
  }
  page.send(api::GetMembers{});
  EXPECT_THAT(page.read_only<api::Members>().at(0).all, testing::SizeIs(1));
  page.send(api::GetFile{.file = FileId{.size = 10}.to_string()});
  page.session.flush();
  EXPECT_THAT(page.read_only<api::Transfer>().at(0).text, HasSubstr("locked"));

  page.send(api::FollowMeeting{});
  const auto chat = [&] {
    std::string told;
    for (int turn = 0; turn < 3; ++turn, all.run_for(200ms)) page.session.flush();
    for (const api::Chat& each : page.read_only<api::Chat>()) told += each.json;
    return told;
  };
  EXPECT_EQ(chat(), "");
  act({.verb = Verb::admit, .who = all[1].id().to_string(), .text = "Ben"});
  EXPECT_THAT(chat(), HasSubstr("In confidence"));
}

TEST_F(SessionTest, OnlyAClientThatCanShowThumbnailsGetsThem) {
  Application page{hub}, recorder{hub};
  page.send(Watch{.cameras = {kAda}, .takes_thumbnails = true, .small = {kAda}});
  recorder.send(Watch{.all_others = true});
  hub.deliver(frame_of(kAda, Track::video, 1));
  hub.deliver(frame_of(kAda, Track::thumbnail, 2));

  const std::vector<api::Frame> frames = page.read_only<api::Frame>();
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[1].stream, frame_of(kAda, Track::thumbnail, 2).stream);
  EXPECT_THAT(recorder.read_frame_numbers(), ElementsAre(1));
}

TEST_F(SessionTest, AThumbnailGoesWithItsCamera) {
  Application page{hub}, other{hub};
  const auto publishes = [&] {
    page.send(api::Publish{Track::thumbnail, {}, now, kData});
    return page.read_only<api::Published>().size() == 1;
  };
  page.send(api::SetCamera{kRange});
  other.send(api::SetThumbnail{kUsualThumbnailRate});
  EXPECT_FALSE(publishes());
  page.send(api::SetThumbnail{kUsualThumbnailRate});
  EXPECT_TRUE(publishes());
  page.send(api::SetCamera{});
  EXPECT_FALSE(publishes());
  page.send(api::SetCamera{kRange});
  EXPECT_TRUE(publishes());
}

TEST(ACamera, WithAThumbnailIsToldToPauseItsVideoForAsLongAsNobodyWatchesThat) {
  test::Gathering all{2};
  Hub hub{all[0], {.now = [&] { return all.now; }, .on_request = [] {}, .leave = [] {}}};
  Application page{hub}, recorder{hub};
  const auto told_in = [&](Duration time) {
    for (const Instant end = all.now + time; all.now < end; all.run_for(20ms)) hub.flush();
    std::vector<bool> told;
    for (const api::ThumbnailOnly each : page.read_only<api::ThumbnailOnly>()) told.push_back(each.on);
    return told;
  };
  page.send(api::SetCamera{kRange});
  EXPECT_THAT(told_in(5s), IsEmpty()) << "it has no thumbnail";

  page.send(api::SetThumbnail{kUsualThumbnailRate});
  EXPECT_THAT(told_in(2s), IsEmpty());
  const Watch small{.cameras = {all[0].id()}, .takes_thumbnails = true, .small = {all[0].id()}};
  all[1].watch(all.now, small);
  EXPECT_THAT(told_in(2s), ElementsAre(true));

  all[1].watch(all.now, Watch{{all[0].id()}});
  EXPECT_THAT(told_in(500ms), ElementsAre(false));
  EXPECT_THAT(told_in(10s), IsEmpty());
  all[1].watch(all.now, small);
  EXPECT_THAT(told_in(10s), ElementsAre(true));

  recorder.send(Watch{{all[0].id()}});
  EXPECT_THAT(told_in(500ms), ElementsAre(false));
  recorder.send(Watch{});
  EXPECT_THAT(told_in(4s), ElementsAre(true));

  page.send(api::SetCamera{});
  EXPECT_THAT(told_in(500ms), ElementsAre(false));
}

TEST_F(SessionTest, AnotherClientCanNeitherStopAThumbnailNorPublishToIt) {
  Application page{hub}, other{hub};
  const auto publishes = [&](Application& client) {
    client.send(api::Publish{Track::thumbnail, {}, now, kData});
    return client.read_only<api::Published>().size() == 1;
  };
  page.send(api::SetThumbnail{kUsualThumbnailRate});
  page.send(api::SetCamera{kRange});
  other.send(api::SetThumbnail{kUsualThumbnailRate});
  EXPECT_FALSE(publishes(other));
  other.send(api::SetThumbnail{});
  other.send(api::SetCamera{kRange});
  other.send(api::SetCamera{});
  EXPECT_TRUE(publishes(page));
}

TEST_F(SessionTest, OnlyAClientThatWatchesItsOwnNodeByIdGetsWhatIsPublishedThere) {
  Application page{hub}, recorder{hub}, second_tab{hub};
  page.send(Watch{{node.id()}});
  recorder.send(Watch{{node.id()}});
  second_tab.send(Watch{.all_others = true});
  page.send(api::SetCamera{kRange});
  page.send(api::SetMicrophone{true});
  for (const Track track : {Track::video, Track::speech}) page.send(api::Publish{track, {}, now, kData});

  EXPECT_THAT(recorder.read_frame_numbers(), ElementsAre(0, 0));
  EXPECT_THAT(page.read_frame_numbers(), IsEmpty());
  EXPECT_THAT(second_tab.read_frame_numbers(), IsEmpty());
  recorder.send(api::RequestKeyFrame{node.id()});
  EXPECT_EQ(page.read_only<KeyFrameWanted>().size(), 1);
}

TEST_F(SessionTest, AClientThatWatchesItsOwnNodeHearsNothingUnderAMuteAndMissesNothingByIt) {
  const Seed organiser{3};
  Node own{{.identity = {1},
            .entropy = Seed{2},
            .invitation = {meeting::secret_of(organiser), 150ms},
            .cap = Rate::from_kbps(10000),
            .meeting = {.organiser_key = organiser}},
           now};
  Hub own_hub{own, {.now = [this] { return now; }, .on_request = [] {}, .leave = [] {}}};
  Application page{own_hub}, recorder{own_hub};
  const auto wait = [&] {
    for (const Instant end = now + 15s; now < end; now += 10ms) own.handle_timeout(now);
  };
  const auto speak_after = [&](meeting::Action::Verb verb) {
    ASSERT_TRUE(own.meeting().act(now, {verb, own.id().to_string()}));
    wait();
    page.send(api::Publish{Track::speech, {}, now, kData});
  };
  wait();
  recorder.send(Watch{{own.id()}});
  page.send(api::SetMicrophone{true});
  page.send(api::Publish{Track::speech, {}, now, kData});
  speak_after(meeting::Action::Verb::mute);
  EXPECT_THAT(recorder.read_frame_numbers(), ElementsAre(0));
  speak_after(meeting::Action::Verb::unmute);
  const std::vector<api::Notice> notices = recorder.read();
  ASSERT_EQ(notices.size(), 1);
  EXPECT_EQ(get<api::Frame>(notices[0]).number, 1);
}

TEST_F(SessionTest, AClientThatWatchesItsOwnNodeIsToldOfTheFramesThatWereRefused) {
  Application page{hub}, recorder{hub};
  recorder.send(Watch{{node.id()}});
  page.send(api::SetCamera{kRange});
  const Bytes huge(kMaxFrameBytes);
  page.send(api::Publish{Track::video, {}, now, kData});
  for (int frame = 0; frame < 20; ++frame) page.send(api::Publish{Track::video, {}, now, huge});
  ASSERT_THAT(page.read_only<api::Refused>(), testing::Not(IsEmpty()));
  now += 1min;
  page.send(api::Publish{Track::video, {}, now, kData});

  FrameNumber next = 0;
  for (const api::Notice& notice : recorder.read()) {
    if (const auto* frame = std::get_if<api::Frame>(&notice)) {
      EXPECT_EQ(frame->number, next++);
    } else if (const auto* missed = std::get_if<MissedFrames>(&notice)) {
      EXPECT_EQ(missed->first, std::exchange(next, missed->last + 1));
    }
  }
  EXPECT_EQ(next, 22);
}

TEST_F(SessionTest, ATrackHasOnePublisherUntilThatClientGoesAway) {
  std::optional<Application> first{hub};
  Application second{hub};
  first->send(api::SetCamera{kRange});
  second.send(api::SetCamera{kRange});
  second.send(api::SetCamera{});
  second.send(api::Publish{.handed_at = now, .data = kData});
  EXPECT_THAT(second.read_only<api::Refused>(),
              ElementsAre(RefusedFor("another application"), RefusedFor("another application"),
                          RefusedFor("turn the track on")));
  EXPECT_TRUE(node.members().front().camera);

  first.reset();
  EXPECT_FALSE(node.members().front().camera);
  second.send(api::SetCamera{kRange});
  second.send(api::Publish{.handed_at = now, .data = kData});
  EXPECT_EQ(second.read_only<api::Published>().at(0).stream, node.own_stream(Track::video));
}

TEST_F(SessionTest, AScreenCountsForNothingWhileAnotherClientHoldsTheVideo) {
  const Seed organiser{3};
  Node own{{.identity = {1},
            .entropy = Seed{2},
            .invitation = {meeting::secret_of(organiser), 150ms},
            .meeting = {.organiser_key = organiser}},
           now};
  Hub own_hub{own, {.now = [this] { return now; }, .on_request = [] {}, .leave = [] {}}};
  const auto shares = [&] {
    for (const Instant end = now + 15s; now < end; now += 10ms) own.handle_timeout(now);
    Application viewer{own_hub};
    viewer.send(api::FollowMeeting{});
    viewer.session.flush();
    return viewer.read_only<api::MeetingState>().at(0).json.find("screen") != std::string::npos;
  };
  Application feed{own_hub}, page{own_hub};
  feed.send(api::SetCamera{kRange});
  page.send(api::Act{R"({"do":"screen","only":true})"});
  page.send(api::SetCamera{kRange});
  EXPECT_FALSE(shares());
  feed.send(api::SetCamera{});
  page.send(api::SetCamera{kRange});
  EXPECT_TRUE(shares());
  page.send(api::SetCamera{});
  feed.send(api::SetCamera{kRange});
  EXPECT_FALSE(shares());
}

TEST_F(SessionTest, OnlyTheCamerasPublisherIsAskedForKeyFrames) {
  Application camera{hub}, microphone{hub};
  camera.send(api::SetCamera{kRange});
  microphone.send(api::SetMicrophone{true});
  hub.deliver(KeyFrameWanted{});
  EXPECT_EQ(camera.read_only<KeyFrameWanted>().size(), 1u);
  EXPECT_EQ(microphone.read_only<KeyFrameWanted>().size(), 0u);
}

TEST_F(SessionTest, AStalledClientIsToldOfEveryFrameDroppedForItAndDelaysNobody) {
  constexpr FrameNumber kFrames = 2000;
  Application stalled{hub}, lively{hub};
  stalled.send(Watch{{kAda}});
  stalled.send(api::SetCamera{kRange});
  lively.send(Watch{{kAda}});
  for (FrameNumber number = 0; number < kFrames; ++number) {
    hub.deliver(frame_of(kAda, Track::video, number, 20'000));
    hub.deliver(TargetRate{Rate::from_kbps(number)});
    ASSERT_THAT(lively.read_frame_numbers(), ElementsAre(number));
  }

  FrameNumber next = 0;
  size_t held_bytes = 0;
  Rate target;
  for (const api::Notice& notice : stalled.read()) {
    if (const auto* frame = std::get_if<api::Frame>(&notice)) {
      EXPECT_EQ(frame->number, next++);
      held_bytes += frame->data.size();
    } else if (const auto* missed = std::get_if<MissedFrames>(&notice)) {
      EXPECT_EQ(missed->first, std::exchange(next, missed->last + 1));
    } else if (const auto* latest = std::get_if<TargetRate>(&notice)) {
      target = latest->rate;
    }
  }
  EXPECT_EQ(next, kFrames);
  EXPECT_LT(held_bytes, 3u << 20);
  EXPECT_EQ(target, Rate::from_kbps(kFrames - 1));

  hub.deliver(frame_of(kAda, Track::video, kFrames));
  EXPECT_THAT(stalled.read_frame_numbers(), ElementsAre(kFrames));
}

TEST_F(SessionTest, SpeechStillWaitsForAClientThatVideoHasStalled) {
  Application stalled{hub};
  stalled.send(Watch{{kAda}});
  for (FrameNumber number = 0; number < 2000; ++number) {
    hub.deliver(frame_of(kAda, Track::video, number, 20'000));
    hub.deliver(frame_of(kAda, Track::speech, number, 80));
  }
  FrameNumber next = 0;
  for (const api::Notice& notice : stalled.read()) {
    const auto* frame = std::get_if<api::Frame>(&notice);
    next += frame && track_of(frame->stream) == Track::speech && frame->number == next;
  }
  EXPECT_EQ(next, 2000u);
}

TEST_F(SessionTest, ABadRequestIsRefusedAndTheSessionGoesOn) {
  Application client{hub};
  client.session.feed(Bytes{1, 0, 0, 0, 200});
  client.send(api::SetCap{Rate{}});
  EXPECT_THAT(client.read_only<api::Refused>(),
              ElementsAre(RefusedFor("type 200"), RefusedFor("at least 64")));
  client.send(api::GetClock{});
  EXPECT_EQ(client.read_only<api::ClockReading>().at(0).now, now);
}

TEST_F(SessionTest, ANameMustBeUtf8) {
  Application client{hub};
  client.send(api::SetName{"Zo\u00eb"});
  client.send(api::SetName{"\xff\xfe"});
  client.send(api::SetName{"Zo\xc3"});
  EXPECT_THAT(client.read_only<api::Refused>(), ElementsAre(RefusedFor("UTF-8"), RefusedFor("UTF-8")));
  EXPECT_EQ(node.members().front().name, "Zo\u00eb");
}

TEST_F(SessionTest, AFrameFromAnotherClockIsRefusedButNotOneFromARoughEstimate) {
  Application client{hub};
  client.send(api::SetCamera{kRange});
  client.send(api::Publish{.handed_at = now + 20ms, .data = kData});
  client.send(api::Publish{.handed_at = now + 60s, .data = kData});
  EXPECT_THAT(client.read_only<api::Refused>(), ElementsAre(RefusedFor("future")));
}

TEST_F(SessionTest, AClientThatCannotBeUnderstoodIsToldWhyAndCutOff) {
  Application newer{hub, false}, rude{hub, false}, garbled{hub};
  newer.send(api::Hello{api::kVersion + 1});
  rude.send(api::GetInvitation{});
  garbled.session.feed(Bytes{255, 255, 255, 255});
  EXPECT_THAT(newer.read_only<api::Refused>(), ElementsAre(RefusedFor("version 1")));
  EXPECT_THAT(rude.read_only<api::Refused>(), ElementsAre(RefusedFor("hello first")));
  EXPECT_THAT(garbled.read_only<api::Refused>(), ElementsAre(RefusedFor("length")));
  EXPECT_TRUE(newer.session.ended() && rude.session.ended() && garbled.session.ended());
}

TEST_F(SessionTest, AClientThatAsksAndNeverReadsIsCutOff) {
  Application greedy{hub};
  for (int i = 0; i < 2'000'000 && !greedy.session.ended(); ++i) greedy.send(api::GetClock{});
  EXPECT_TRUE(greedy.session.ended());
}

}  // namespace
}  // namespace tidemesh
