#include <sys/socket.h>

#include <thread>

#include "daemon/process.h"
#include "media/publisher.h"
#include "wire/invitation.h"

namespace tidemesh {
namespace {

class CallTest : public testing::Test {
 protected:
  CallTest() { viewer.send(Watch{.all_others = true}); }

  ScratchFolder folder;
  RunningNode host{kHost + kLocal, folder / "host"};
  RunningNode guest{"tidemesh join " + host.invitation() + kLocal, folder / "guest"};
  Client viewer = guest.connect();
};

TEST_F(CallTest, FramesCrossBetweenRealProcessesUnchangedAndInOrder) {
  EXPECT_TRUE(Camera{host}.is_seen_by(viewer));
}

// The number of the next frame that the node answers for, or nothing if it refuses that frame.
std::optional<FrameNumber> next_answer(Client& client) {
  while (const std::optional<api::Notice> notice = client.wait(30s).value()) {
    if (const auto* published = std::get_if<api::Published>(&*notice)) return published->number;
    if (std::holds_alternative<api::Refused>(*notice)) return std::nullopt;
  }
  ADD_FAILURE() << "a frame had no answer";
  return std::nullopt;
}

TEST(CatchingUp, UsesUpNoFrameNumbersAtTheStartOrAfterAPause) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const std::string invitation = host.invitation();
  host.signal(SIGSTOP);
  const RunningNode member{"tidemesh join " + invitation + kLocal, folder / "member"};
  Client speaker = member.connect();
  speaker.send(api::SetMicrophone{true});
  const auto speak = [&] { speaker.publish(Track::speech, {}, Bytes(40)).value(); };
  speak();
  EXPECT_EQ(next_answer(speaker), std::nullopt);

  host.signal(SIGCONT);
  std::optional<FrameNumber> first;
  ASSERT_TRUE(eventually([&] { return speak(), (first = next_answer(speaker)).has_value(); }));
  EXPECT_EQ(first, 0u);

  member.signal(SIGSTOP);
  std::this_thread::sleep_for(2s);  // it catches up again after 1.5 s
  for (int frame = 0; frame < 3; ++frame) speak();
  member.signal(SIGCONT);
  for (const FrameNumber number : {1, 2, 3}) EXPECT_EQ(next_answer(speaker), number);
}

// A member who has spoken one frame, and has been paused for so long that it must catch up when it goes on.
class PausedSpeaker : public testing::Test {
 protected:
  void SetUp() override {
    speaker.send(api::SetMicrophone{true});
    ASSERT_TRUE(eventually([&] { return speak(), next_answer(speaker).has_value(); }));
    recorder.send(Watch{{std::get<api::Welcome>(recorder.wait(30s).value().value()).id}});
    ASSERT_TRUE(recorder.ask<Status>(api::GetStatus{}));
    member.signal(SIGSTOP);
    std::this_thread::sleep_for(2s);
  }
  void speak() { speaker.publish(Track::speech, {}, Bytes(40)).value(); }

  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const RunningNode member{"tidemesh join " + host.invitation() + kLocal, folder / "member"};
  Client speaker = member.connect();
  Client recorder = member.connect();
};

TEST_F(PausedSpeaker, AFrameIsJudgedByWhetherItsTrackWasOnWhenItCame) {
  host.signal(SIGSTOP);
  speak();
  speaker.send(api::SetMicrophone{false});
  speak();
  speaker.send(api::SetMicrophone{true});
  member.signal(SIGCONT);
  ASSERT_TRUE(speaker.ask<api::ClockReading>(api::GetClock{}, 30s));
  host.signal(SIGCONT);
  next_answer(speaker);
  EXPECT_EQ(next_answer(speaker), std::nullopt);
}

TEST_F(PausedSpeaker, AMalformedFrameIsRefusedInItsTurn) {
  host.signal(SIGSTOP);
  speak();
  speaker.publish(Track::speech, {.layer = 9}, Bytes(40)).value();
  member.signal(SIGCONT);
  ASSERT_TRUE(speaker.ask<api::ClockReading>(api::GetClock{}, 30s));
  host.signal(SIGCONT);
  std::vector<bool> malformed;
  while (malformed.size() < 2) {
    const api::Notice notice = speaker.wait(kPatience).value().value();
    if (std::holds_alternative<api::Published>(notice)) malformed.push_back(false);
    if (const auto* refused = std::get_if<api::Refused>(&notice))
      malformed.push_back(refused->reason.find("layer") != std::string::npos);
  }
  EXPECT_EQ(malformed, (std::vector{false, true}));
}

TEST_F(PausedSpeaker, AFrameThatIsHeldIsAnsweredWhenItsClientStopsSending) {
  host.signal(SIGSTOP);
  speak();
  ASSERT_EQ(shutdown(speaker.fd(), SHUT_WR), 0);
  member.signal(SIGCONT);
  bool answered = false;
  for (Result<std::optional<api::Notice>> notice; (notice = speaker.wait(kPatience)) && *notice;)
    answered |=
        std::holds_alternative<api::Refused>(**notice) || std::holds_alternative<api::Published>(**notice);
  EXPECT_TRUE(answered);
}

TEST_F(PausedSpeaker, WaitingDoesNotRenewTheDeadlineOfAFrameFromAClockThatIsAhead) {
  host.signal(SIGSTOP);
  const Bytes data(40);
  speaker.send(api::Publish{Track::speech, {}, speaker.now() + 9s, data});
  member.signal(SIGCONT);
  ASSERT_TRUE(speaker.ask<api::ClockReading>(api::GetClock{}, 30s));
  const Instant has_arrived = speaker.now();
  std::this_thread::sleep_for(300ms);
  host.signal(SIGCONT);
  next_answer(speaker);
  ASSERT_TRUE(recorder.ask<Status>(api::GetStatus{}, 30s));
  while (const std::optional<api::Notice> notice = recorder.next()) {
    if (const auto* frame = std::get_if<api::Frame>(&*notice)) {
      EXPECT_LT(frame->sent_at, has_arrived + 150ms);
    }
  }
}

TEST(ProvenCall, TheLinkCarriesTheFlagAndStatusSaysWhatTheDeadlineRestsOn) {
  const ScratchFolder folder;
  const RunningNode host{kHost + " --prove-deadline" + kLocal, folder / "host"};
  const RunningNode guest{"tidemesh join " + host.invitation() + kLocal, folder / "guest"};
  Client viewer = guest.connect();
  viewer.send(Watch{.all_others = true});
  Camera camera{host};
  ASSERT_TRUE(camera.is_seen_by(viewer));
  EXPECT_TRUE(Invitation::parse(guest.invitation()).value().proves_deadline);
  EXPECT_TRUE(eventually([&] {
    return run("tidemesh status --state " + guest.state()).out.find(" proof ") != std::string::npos;
  }));
}

std::string without_the_proof(const std::string& link) {
  Invitation invitation = Invitation::parse(link).value();
  invitation.proves_deadline = false;
  return invitation.to_string();
}

bool has_the_proof(const RunningNode& node) {
  return Invitation::parse(node.invitation()).value().proves_deadline;
}

TEST(ProvenCall, TheFlagOutlastsANewLinkARestartAndALinkThatLacksIt) {
  const ScratchFolder folder;
  std::optional<RunningNode> host{std::in_place, kHost + " --prove-deadline" + kLocal, folder / "host"};
  std::optional<RunningNode> member{std::in_place, "tidemesh join " + host->invitation() + kLocal,
                                    folder / "member"};
  ASSERT_TRUE(member->comes_to_know(2));
  ASSERT_TRUE(
      eventually([&] { return run("tidemesh chair new-link --state " + host->state()).exit_code == 0; }));
  EXPECT_TRUE(has_the_proof(*host));

  member.emplace("tidemesh join " + without_the_proof(host->invitation()) + kLocal, folder / "member");
  EXPECT_TRUE(has_the_proof(*member));
  host.emplace(kHost + kLocal, folder / "host");
  EXPECT_TRUE(has_the_proof(*host));
}

TEST(ProvenCall, AnOlderLinkSaysSoByItsFlagAlone) {
  for (const bool proves : {false, true}) {
    const Invitation older{.secret = Seed{1}, .proves_deadline = proves};
    EXPECT_EQ(Invitation::parse(older.to_string()).value().proves_deadline, proves);
  }
}

TEST(ProvenCall, ANewcomerWhoseLinkLacksTheFlagLearnsOfIt) {
  const ScratchFolder folder;
  const RunningNode host{kHost + " --prove-deadline" + kLocal, folder / "host"};
  const RunningNode member{"tidemesh join " + without_the_proof(host.invitation()) + kLocal,
                           folder / "member"};
  Client viewer = member.connect();
  viewer.send(Watch{.all_others = true});
  ASSERT_TRUE(Camera{host}.is_seen_by(viewer));
  EXPECT_TRUE(has_the_proof(member));
}

// While a time daemon slews the API's clock, each process's host_now() parts from it.
TEST_F(CallTest, PublishDatesAFrameByTheClockOfTheApi) {
  const auto api_clock = [] { return api_now() - 500ms; };
  Client client = Client::connect(socket_in(host.state()), api_clock).value();
  media::Publisher publisher{client};
  ASSERT_TRUE(publisher.turn_on(Track::video, Codec::vp8, Rate::from_kbps(500)));
  Client watcher = host.connect();
  watcher.send(Watch{.cameras = {host.status().id}});
  EXPECT_TRUE(eventually([&] {
    publisher.publish(Track::video, {.data = Bytes(100)});
    const Instant published = api_clock();
    while (const std::optional<api::Notice> notice = watcher.wait(30ms).value()) {
      const auto* frame = std::get_if<api::Frame>(&*notice);
      if (!frame) continue;
      EXPECT_LE(frame->sent_at, published + 100ms);
      return true;
    }
    return false;
  }));
}

TEST_F(CallTest, TheLargestFrameCrosses) {
  EXPECT_TRUE((Camera{host, kMaxFrameBytes}.is_seen_by(viewer, 2)));
}

TEST_F(CallTest, TwoClientsOfOneNodeWatchDifferentCameras) {
  const RunningNode third{"tidemesh join " + host.invitation() + kLocal, folder / "third"};
  Camera first{host}, second{third};
  Client recorder = guest.connect();
  viewer.send(Watch{{first.id()}});
  recorder.send(Watch{{second.id()}});
  EXPECT_TRUE(first.is_seen_by(viewer));
  EXPECT_TRUE(second.is_seen_by(recorder));
}

TEST_F(CallTest, AStalledClientHoldsUpNobodyAndLearnsWhatItMissed) {
  Client stalled = guest.connect();
  stalled.send(Watch{.all_others = true});
  Camera camera{host, 60'000};
  ASSERT_TRUE(camera.is_seen_by(viewer, 120));  // 7 MB, well past what is held for a client

  std::optional<FrameNumber> next;
  size_t missed_frames = 0;
  bool played_since = false;
  ASSERT_TRUE(eventually([&] {
    while (const std::optional<api::Notice> notice = stalled.wait(0s).value()) {
      if (const auto* frame = std::get_if<api::Frame>(&*notice)) {
        EXPECT_EQ(frame->number, next.value_or(frame->number));
        EXPECT_LE(frame->read_at, frame->play_by);
        next = frame->number + 1;
        played_since = true;
      } else if (const auto* missed = std::get_if<MissedFrames>(&*notice)) {
        EXPECT_EQ(missed->first, next.value_or(missed->first));
        next = missed->last + 1;
        missed_frames += missed->last - missed->first + 1;
        played_since = false;
      }
    }
    camera.film();
    return missed_frames > 60 && played_since;
  }));
}

TEST_F(CallTest, APausedNodePlaysOnOnceResumed) {
  Camera camera{host};
  ASSERT_TRUE(camera.is_seen_by(viewer));
  guest.signal(SIGSTOP);
  for (int i = 0; i < 30; ++i) camera.film();
  guest.signal(SIGCONT);
  EXPECT_TRUE(camera.is_seen_by(viewer, 40));
}

TEST_F(CallTest, ANodeLeavesPolitelyOnSigtermOrWhenAsked) {
  ASSERT_TRUE(host.comes_to_know(2));
  guest.signal(SIGTERM);
  EXPECT_EQ(guest.wait(), 0) << guest.err();
  EXPECT_FALSE(std::filesystem::exists(socket_in(guest.state())));
  EXPECT_TRUE(host.comes_to_know(1));

  EXPECT_EQ(run("tidemesh leave --state " + host.state()).exit_code, 0);
  EXPECT_EQ(host.wait(), 0) << host.err();
}

TEST_F(CallTest, AKilledNodeRejoinsFromItsFolderThoughItsInviterHasGone) {
  const PeerId id = guest.status().id;
  const RunningNode third{"tidemesh join " + host.invitation() + kLocal, folder / "third"};
  const Address third_door = third.listens_at();
  ASSERT_TRUE(eventually([&] {
    return std::ranges::count(Invitation::parse(read_file(guest.state() + "/store/meeting"))->doors,
                              third_door) > 0;
  }));
  for (RunningNode* node : {&host, &guest}) {
    node->signal(SIGKILL);
    node->wait();
  }

  const RunningNode again{"tidemesh join" + kLocal, guest.state()};
  EXPECT_EQ(again.status().id, id);
  viewer = again.connect();
  viewer.send(Watch{.all_others = true});
  EXPECT_TRUE(Camera{third}.is_seen_by(viewer));
}

}  // namespace
}  // namespace tidemesh
