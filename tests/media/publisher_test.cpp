#include "media/publisher.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

namespace tidemesh::media {
namespace {

TEST(Publisher, FramesThatCameWhileTheNodeKeptOneWaitingAreNotStampedAsFresh) {
  int ends[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
  const Fd node{ends[1]};
  Instant now{100s};
  Duration each_reading{};
  Client client{Fd{ends[0]}, [&] { return std::exchange(now, now + each_reading); }};
  Publisher publisher{client};
  ASSERT_TRUE(publisher.turn_on(Track::speech, Codec::opus, {}));
  const auto handed_at = [&] {
    Bytes bytes;
    api::encode(api::Published{}, bytes);
    EXPECT_EQ(write(node.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    FeedFrame frame{};
    frame.data = Bytes(40);
    frame.role = Role::standalone;
    publisher.publish(Track::speech, frame);
    bytes.resize(1000);
    bytes.resize(static_cast<size_t>(read(node.get(), bytes.data(), bytes.size())));
    api::Splitter requests{api::kMaxRequestBytes};
    requests.append(bytes);
    api::Request last;
    while (const auto message = requests.next()) last = api::decode_request(*message).value();
    return std::get<api::Publish>(last).handed_at;
  };

  each_reading = 300ms;
  const Instant held = handed_at();
  each_reading = {};
  ASSERT_GT(now, held + 300ms);
  EXPECT_EQ(handed_at(), held);
  // The feed runs dry, however busy this machine is.
  ASSERT_TRUE(publisher.wait({}, host_now() + 1s));
  EXPECT_EQ(handed_at(), now);
}

TEST(Publisher, FailsIfEveryFrameWasRefused) {
  int ends[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
  const Fd node{ends[1]};
  Client client{Fd{ends[0]}, [] { return Instant{100s}; }};
  Publisher publisher{client};
  ASSERT_TRUE(publisher.turn_on(Track::speech, Codec::opus, {}));
  for (const bool is_taken : {false, true}) {
    Bytes bytes;
    api::encode(is_taken ? api::Notice{api::Published{}} : api::Refused{api::type_of(api::Publish{}), "no"},
                bytes);
    ASSERT_EQ(write(node.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    publisher.publish(Track::speech, {Bytes(40), Role::standalone});
    EXPECT_EQ(publisher.outcome().has_value(), is_taken);
  }
}

TEST(Publisher, SaysOnceThatAFeedHasTooFewKeyFrames) {
  int ends[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
  const Fd node{ends[1]};
  Client client{Fd{ends[0]}, [] { return Instant{100s}; }};
  Publisher publisher{client};
  ASSERT_TRUE(publisher.turn_on(Track::video, Codec::h264, Rate::from_kbps(400)));
  FeedFrame frame{};
  frame.data = Bytes(40);
  const auto warnings_with_key_frames_every = [&](int seconds) {
    testing::internal::CaptureStderr();
    for (int second = 0; second < 20; ++second, frame.time += 1s) {
      Bytes answer;
      api::encode(api::Published{}, answer);
      EXPECT_EQ(write(node.get(), answer.data(), answer.size()), std::ssize(answer));
      frame.role = second % seconds == 0 ? Role::key : Role::reference;
      publisher.publish(Track::video, frame);
    }
    return testing::internal::GetCapturedStderr();
  };
  EXPECT_EQ(warnings_with_key_frames_every(2), "");
  EXPECT_THAT(warnings_with_key_frames_every(100), testing::MatchesRegex("[^\n]*no key frame[^\n]*\n"));
}

TEST(Publisher, LeavesOutFramesThatNothingNeedsWhileTheFrameRateIsLimited) {
  int ends[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
  const Fd node{ends[1]};
  Client client{Fd{ends[0]}, [] { return Instant{100s}; }};
  Publisher publisher{client};
  ASSERT_TRUE(publisher.turn_on(Track::video, Codec::vp8, Rate::from_kbps(400)));
  const auto tell = [&](const api::Notice& notice) {
    Bytes bytes;
    api::encode(notice, bytes);
    EXPECT_EQ(write(node.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  };
  const auto references_sent_under = [&](FrameRateLimit limit) {
    tell(limit);
    EXPECT_TRUE(publisher.wait({}, kLongAgo));
    for (const Role role : {Role::key, Role::disposable, Role::reference}) {
      tell(api::Published{});
      publisher.publish(Track::video, {Bytes(40), role, 0s});
    }
    Bytes bytes(1000);
    bytes.resize(static_cast<size_t>(read(node.get(), bytes.data(), bytes.size())));
    api::Splitter requests{api::kMaxRequestBytes};
    requests.append(bytes);
    std::vector<int> references;
    while (const auto message = requests.next()) {
      const api::Request request = api::decode_request(*message).value();
      if (const auto* sent = std::get_if<api::Publish>(&request))
        references.push_back(sent->info.refers_back);
    }
    return references;
  };
  EXPECT_THAT(references_sent_under({15}), testing::ElementsAre(0, 1));
  EXPECT_THAT(references_sent_under({}), testing::ElementsAre(0, 1, 2));
}

TEST(Publisher, FramesAreDatedRightlyAfterTheNodeHasKeptOneWaiting) {
  int ends[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
  const Fd node{ends[1]};
  const Instant start{100s};
  Instant now = start;
  Duration each_reading = 100ms;
  Client client{Fd{ends[0]}, [&] { return std::exchange(now, now + each_reading); }};
  Publisher publisher{client};
  ASSERT_TRUE(publisher.turn_on(Track::speech, Codec::opus, {}));
  const auto captured_at = [&](Duration time) {
    Bytes bytes;
    api::encode(api::Published{}, bytes);
    EXPECT_EQ(write(node.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    publisher.publish(Track::speech, {Bytes(40), Role::standalone, time});
    bytes.resize(1000);
    bytes.resize(static_cast<size_t>(read(node.get(), bytes.data(), bytes.size())));
    api::Splitter requests{api::kMaxRequestBytes};
    requests.append(bytes);
    api::Request last;
    while (const auto message = requests.next()) last = api::decode_request(*message).value();
    return std::get<api::Publish>(last).handed_at - std::get<api::Publish>(last).info.capture_lead;
  };

  captured_at(0ms);
  each_reading = {};
  now = start + 700ms;
  for (Duration time = 20ms; time <= 700ms; time += 20ms) captured_at(time);
  ASSERT_TRUE(publisher.wait({}, host_now() + 1s));
  now = start + 720ms;
  EXPECT_NEAR(to_ms(captured_at(720ms) - start), 720, 1);
}

}  // namespace
}  // namespace tidemesh::media
