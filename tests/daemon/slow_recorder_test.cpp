#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "daemon/process.h"
#include "media/loopback.h"
#include "media/rtp.h"
#include "sound/opus_codec.h"
#include "sound/tones.h"

namespace tidemesh {
namespace {

TEST(ARecorderThatIsHeldUp, KeepsAllTheSpeechThatItsNodeHadMeanwhile) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  Process recorder{fmt::format("tidemesh record {} --height 360 --state {}", folder / "a.mp4", host.state())};
  // It has asked for the speech by the time that it saves for the second time.
  for (int count = 0; count < 3; ++count) {
    const size_t size = read_file(folder / "a.mp4").size();
    ASSERT_TRUE(eventually([&] { return read_file(folder / "a.mp4").size() > size; })) << recorder.err();
  }
  recorder.signal(SIGSTOP);

  Client speaker = host.connect();
  ASSERT_TRUE(speaker.send(api::SetMicrophone{true}));
  sound::Encoder encoder{{}};
  sound::Tone tone{500, 0.3F, sound::kFullRate};
  int taken = 0;
  const Instant start = speaker.now();
  for (Instant at = start; at < start + 5s; at += 20ms) {
    std::this_thread::sleep_for(at - speaker.now());
    const Bytes packet = encoder.encode(tone.next(960));
    if (speaker.ask<api::Published>(api::Publish{Track::speech, {.codec = Codec::opus}, at, packet},
                                    kPatience))
      ++taken;
  }
  recorder.signal(SIGCONT);
  const size_t size = read_file(folder / "a.mp4").size();
  ASSERT_TRUE(eventually([&] { return read_file(folder / "a.mp4").size() > size; }));
  recorder.signal(SIGINT);
  ASSERT_EQ(recorder.wait(), 0) << recorder.err();

  ASSERT_EQ(run(fmt::format("ffmpeg -nostdin -i {} -ac 1 -f f32le {}", folder / "a.mp4", folder / "a.raw"))
                .exit_code,
            0);
  const std::string bytes = read_file(folder / "a.raw");
  int heard = 0;
  std::array<float, 960> samples{};
  for (size_t at = 0; at + sizeof samples <= bytes.size(); at += sizeof samples) {
    std::memcpy(samples.data(), &bytes[at], sizeof samples);
    if (tone.within(samples) > 0.1) ++heard;
  }
  EXPECT_GT(taken, 0);
  EXPECT_GE(heard, taken - 3) << recorder.err();
}

TEST(ARecorder, FailsIfItsNodeHangsEvenJustBeforeTheEnd) {
  const ScratchFolder folder;
  RunningNode host{kHost + kLocal, folder / "host"};
  Process recorder{fmt::format("tidemesh record {} --height 360 --state {}", folder / "a.mp4", host.state())};
  ASSERT_TRUE(eventually([&] { return !recorder.out().empty(); })) << recorder.err();
  host.signal(SIGSTOP);
  recorder.signal(SIGINT);
  EXPECT_EQ(recorder.wait(), 1);
  host.signal(SIGCONT);
  EXPECT_NE(recorder.err().find("the node does not answer"), std::string::npos) << recorder.err();
}

TEST(ARecorder, DoesNotLeaveOldSubtitlesBesideANewFilm) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  write_file(folder / "a.vtt", "yesterday's");
  EXPECT_EQ(
      run(fmt::format("timeout 20 tidemesh record {} --state {}", folder / "a.mp4", host.state())).exit_code,
      1);
}

class ARecorderAmongThree : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return host.status().links == 2; }));
    ASSERT_NO_FATAL_FAILURE(prepare());
    recorder.emplace(
        fmt::format("tidemesh record {} --height 360 --state {}", folder / "a.mp4", host.state()));
    ASSERT_TRUE(eventually([&] { return !recorder->out().empty(); })) << recorder->err();
  }
  virtual void prepare() {}
  bool has_played_speech() const {
    return std::ranges::any_of(host.status().streams, [](const StreamStatus& each) {
      return each.track == Track::speech && each.frames_played > 50;
    });
  }
  bool comes_to_say(const char* words) {
    return eventually([&] { return recorder->err().find(words) != std::string::npos; });
  }
  int stop_recording() {
    recorder->signal(SIGINT);
    return recorder->wait();
  }

  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const RunningNode other{"tidemesh join " + host.invitation() + kLocal, folder / "other"};
  const RunningNode bo{"tidemesh join --name Bo " + host.invitation() + kLocal, folder / "bo"};
  std::optional<Process> recorder;
};

TEST_F(ARecorderAmongThree, NamesAListenerWhoHasCrashedAndIsWhole) {
  bo.signal(SIGKILL);
  ASSERT_TRUE(comes_to_say("lost touch"));
  EXPECT_EQ(stop_recording(), 0) << recorder->err();
  EXPECT_EQ(std::ranges::count(recorder->err(), '\n'), 1) << recorder->err();
  EXPECT_THAT(recorder->out(), testing::ContainsRegex("with no microphone on: Bo at 0:[0-9]+-0:[0-9]+"));
}

TEST_F(ARecorderAmongThree, IsNotWholeIfSomebodyCrashesWithAMicrophoneOn) {
  Client page = bo.connect();
  page.send(api::SetMicrophone{true});
  ASSERT_TRUE(eventually([&] { return !host.status().streams.empty(); }));
  bo.signal(SIGKILL);
  ASSERT_TRUE(comes_to_say("lost touch"));
  EXPECT_THAT(stop_recording(), testing::AnyOf(1, 3));  // 1 if its stream is also found unreachable
  EXPECT_THAT(recorder->err(), testing::ContainsRegex("at 0:[0-9:-]+: some of what Bo sends .* is unknown"));
}

// Nobody can tell them from two who talk on beyond a cut.
TEST_F(ARecorderAmongThree, IsNotSureOfTwoListenersWhoFallSilentTogether) {
  const RunningNode cy{"tidemesh join --name Cy " + host.invitation() + kLocal, folder / "cy"};
  ASSERT_TRUE(eventually([&] { return host.status().links == 3; }));
  for (const RunningNode* each : {&bo, &cy}) each->signal(SIGKILL);
  EXPECT_EQ(stop_recording(), 3) << recorder->err();
  EXPECT_THAT(recorder->err(), testing::ContainsRegex("at 0:[0-9:-]+: some of what Bo sends .* is unknown"));
}

TEST_F(ARecorderAmongThree, IsSureOfThemOnceTheyAreBackAndHaveSaidNothing) {
  const RunningNode cy{"tidemesh join " + host.invitation() + kLocal, folder / "cy"};
  ASSERT_TRUE(eventually([&] { return host.status().links == 3; }));
  for (const RunningNode* each : {&bo, &cy}) each->signal(SIGSTOP);
  EXPECT_TRUE(comes_to_say("is unknown")) << recorder->err();
  for (const RunningNode* each : {&bo, &cy}) each->signal(SIGCONT);
  ASSERT_TRUE(eventually([&] { return host.status().out_of_touch == 0 && host.status().links == 3; }));
  EXPECT_EQ(stop_recording(), 0) << recorder->err();
}

TEST_F(ARecorderAmongThree, MarksAPageThatIsFrozenWithItsMicrophoneOn) {
  Client page = bo.connect();
  page.send(api::SetMicrophone{true});
  page.send(Playback{});
  EXPECT_TRUE(comes_to_say("some of what Bo sends is not being recorded")) << recorder->err();
  EXPECT_EQ(stop_recording(), 3);
}

TEST_F(ARecorderAmongThree, MarksAPageThatFreezesAtTheEndBeforeItHasSentAnything) {
  Client page = bo.connect();
  page.send(api::Tally{});
  page.send(api::SetMicrophone{true});
  ASSERT_TRUE(page.ask<api::ClockReading>(api::GetClock{}, kPatience));
  EXPECT_EQ(stop_recording(), 3) << recorder->err();
}

TEST_F(ARecorderAmongThree, FailsIfAPageWakesOnlyAfterTheEndAndTellsOfAGap) {
  Client page = bo.connect();
  page.send(api::Tally{});
  page.send(api::SetMicrophone{true});
  ASSERT_TRUE(comes_to_say("is unknown")) << recorder->err();
  recorder->signal(SIGINT);
  page.send(api::GuestGap{.frames = 100});
  page.send(api::SetMicrophone{false});
  EXPECT_EQ(recorder->wait(), 1) << recorder->err();
  EXPECT_THAT(recorder->err(), testing::HasSubstr("their speech did not reach"));
}

uint16_t free_port() {
  uint16_t port = 0;
  do port = static_cast<uint16_t>(20'000 + std::random_device{}() % 10'000);
  while (!media::LoopbackSocket::listening_on(port) || !media::LoopbackSocket::listening_on(port + 1));
  return port;
}

class ARecorderOfAFeed : public ARecorderAmongThree {
 protected:
  void prepare() override {
    const uint16_t port = free_port();
    feed.emplace(fmt::format("exec tidemesh publish --opus {} --state {}", port, bo.state()));
    ASSERT_TRUE(eventually([&] { return !host.status().streams.empty(); })) << feed->err();
    sender.emplace(
        fmt::format("exec ffmpeg -nostdin -re -f lavfi -i sine=500:48000 -c:a libopus -rtpflags send_bye -f "
                    "rtp rtp://127.0.0.1:{}",
                    port));
    ASSERT_TRUE(eventually([&] { return has_played_speech(); })) << sender->err();
  }

  std::optional<Process> feed;
  std::optional<Process> sender;
};

TEST_F(ARecorderOfAFeed, MarksItIfTheProgramBehindItHangs) {
  sender->signal(SIGSTOP);
  EXPECT_TRUE(comes_to_say("some of what Bo sends is not being recorded")) << recorder->err();
  EXPECT_EQ(stop_recording(), 3);
}

TEST_F(ARecorderOfAFeed, MarksItIfThatCrashesThoughTheFeedIsThenStopped) {
  sender->signal(SIGKILL);
  ASSERT_TRUE(eventually([&] { return feed->err().find("no goodbye") != std::string::npos; }));
  feed.reset();
  EXPECT_EQ(stop_recording(), 3) << recorder->err();
}

TEST_F(ARecorderOfAFeed, IsWholeIfThatEndsOnALoudSound) {
  sender->signal(SIGINT);
  sender->wait();
  EXPECT_EQ(stop_recording(), 0) << recorder->err();
  EXPECT_THAT(feed->err(), testing::Not(testing::HasSubstr("no goodbye")));
}

class ARecorderOfAClip : public ARecorderAmongThree {
 protected:
  void SetUp() override {
    ARecorderAmongThree::SetUp();
    while (std::abs(sound - picture) < 2) sound = free_port();
    feed.emplace(
        fmt::format("exec tidemesh publish --vp8 {} --opus {} --state {}", picture, sound, bo.state()));
    ASSERT_TRUE(eventually([&] { return feed->err().find("the Opus") != std::string::npos; }));
  }
  std::string picture_output() const {
    return fmt::format("-an -c:v libvpx -deadline realtime -lag-in-frames 0 -g 15 -f rtp rtp://127.0.0.1:{} ",
                       picture);
  }
  static std::string sound_output(uint16_t port) {
    return fmt::format("-vn -c:a libopus -rtpflags send_bye -f rtp rtp://127.0.0.1:{} ", port);
  }

  const std::string ffmpeg = "exec ffmpeg -nostdin -re -f lavfi -i ";
  const uint16_t picture = free_port();
  uint16_t sound = free_port();
  std::optional<Process> feed;
};

TEST_F(ARecorderOfAClip, KnowsAllOnceItHasEndedThoughThePictureOutlastedTheSound) {
  Process sender{ffmpeg + "testsrc=s=160x90:r=15 -re -f lavfi -i anullsrc=d=1 " + picture_output() +
                 sound_output(sound)};
  ASSERT_TRUE(comes_to_say("is unknown")) << recorder->err();
  sender.signal(SIGINT);
  sender.wait();
  stop_recording();  // its picture has stopped too
  EXPECT_THAT(recorder->err(), testing::Not(testing::ContainsRegex("at [0-9:-]+: [^\n]*is unknown")));
}

TEST_F(ARecorderOfAClip, MarksItIfAProgramThatSendsOnlyItsSoundHangsInAPause) {
  const Process camera{ffmpeg + "testsrc=s=160x90:r=15 " + picture_output()};
  Process microphone{ffmpeg + "anullsrc " + sound_output(sound)};
  ASSERT_TRUE(eventually([&] { return has_played_speech(); }));
  microphone.signal(SIGSTOP);
  ASSERT_TRUE(eventually([&] { return feed->err().find("no goodbye") != std::string::npos; }));
  EXPECT_NE(stop_recording(), 0);
  EXPECT_THAT(recorder->err(), testing::ContainsRegex("at [0-9:-]+: [^\n]*is unknown"));
}

// The forwarder outlives it, and passes its goodbye on with the sound.
TEST_F(ARecorderAmongThree, KnowsThatAClipHasEndedBehindAForwarder) {
  const uint16_t sound = free_port();
  const Process feed{fmt::format("exec tidemesh publish --opus {} --state {}", sound, bo.state())};
  ASSERT_TRUE(eventually([&] { return !host.status().streams.empty(); })) << feed.err();
  const uint16_t port = free_port();
  media::LoopbackSocket in = media::LoopbackSocket::listening_on(port).value();
  media::LoopbackSocket out = media::LoopbackSocket::sending_to(sound).value();
  Process sender{fmt::format(
      "exec ffmpeg -nostdin -re -f lavfi -i sine=500:48000:d=2 -c:a libopus -rtpflags send_bye -f rtp "
      "rtp://127.0.0.1:{0}?rtcpport={0}",
      port)};
  Bytes buffer(2000);
  bool has_ended = false;
  ASSERT_TRUE(eventually([&] {
    while (const std::optional<ByteView> packet = in.receive(buffer)) {
      out.send(*packet);
      has_ended |= !media::goodbyes_in(*packet).empty();
    }
    return has_ended;
  })) << sender.err();
  sender.wait();
  stop_recording();  // this forwarder is jerky, which can cost some sound
  EXPECT_THAT(recorder->err(), testing::Not(testing::HasSubstr("is unknown")));
}

TEST_F(ARecorderAmongThree, MarksAFeedThatIsPausedButNotOneThatIsQuiet) {
  const uint16_t port = free_port();
  const Process feed{fmt::format("exec tidemesh publish --opus {} --state {}", port, bo.state())};
  ASSERT_TRUE(eventually([&] { return bo.status().others_microphone; })) << feed.err();
  std::this_thread::sleep_for(7s);  // a tally is overdue after 5
  EXPECT_EQ(recorder->err(), "");
  feed.signal(SIGSTOP);
  EXPECT_TRUE(comes_to_say("is unknown")) << recorder->err();
  EXPECT_EQ(stop_recording(), 3) << recorder->err();
}

TEST_F(ARecorderAmongThree, IsWholeIfAPageIsMutedInMidWordOrPauses) {
  Client page = bo.connect();
  page.send(Playback{});
  page.send(api::SetMicrophone{true});
  std::this_thread::sleep_for(1s);
  sound::Encoder encoder{sound::Encoder::Settings{}};
  const auto say = [&](float amplitude) {
    sound::Tone tone{500, amplitude, sound::kFullRate};
    for (int packet = 0; packet < 20; ++packet, std::this_thread::sleep_for(20ms)) {
      const Bytes speech = encoder.encode(tone.next(960));
      page.send(api::Publish{Track::speech, {.key = true, .codec = Codec::opus}, page.now(), speech});
    }
  };
  say(0.3f);
  say(0);
  std::this_thread::sleep_for(700ms);
  say(0.3f);
  page.send(api::SetMicrophone{false});
  std::this_thread::sleep_for(700ms);
  page.send(api::SetMicrophone{true});
  std::this_thread::sleep_for(1s);
  say(0.3f);
  page.send(api::SetMicrophone{false});
  EXPECT_EQ(stop_recording(), 0) << recorder->err();
}

TEST_F(ARecorderAmongThree, IsWholeIfAPagesUserOrAFeedOnlySaysNothing) {
  Client page = bo.connect();
  page.send(api::SetMicrophone{true});
  page.send(Playback{});
  Client feed = other.connect();
  feed.send(api::SetMicrophone{true});
  for (int count = 0; count < 50; ++count, std::this_thread::sleep_for(100ms)) page.send(api::GetClock{});
  page.send(api::SetMicrophone{false});
  EXPECT_EQ(stop_recording(), 0) << recorder->err();
}

}  // namespace
}  // namespace tidemesh
