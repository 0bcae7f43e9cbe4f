#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "media/rtp_reader.h"
#include "media/rtp_writer.h"
#include "media/samples.h"

namespace tidemesh::media {
namespace {

using testing::HasSubstr;

// A writer's packets, fed to a reader.
struct Pipe {
  const Format& written_as;
  const Format& read_as = written_as;
  RtpWriter writer{written_as, Instant{}};
  RtpReader reader{read_as};
  Instant now{};
  std::string error{};

  std::optional<FeedFrame> pass(const Bytes& frame, size_t lost_packet = SIZE_MAX) {
    std::optional<FeedFrame> result;
    const std::vector<Bytes> packets = writer.write(frame, now += 40ms);
    for (size_t i = 0; i < packets.size(); ++i) {
      if (i != lost_packet) result = take(packets[i]);
    }
    return result ? result : last_of(reader.flush());
  }

  std::optional<FeedFrame> take(const Bytes& datagram) { return last_of(reader.read(datagram)); }

  std::optional<FeedFrame> last_of(const Result<RtpReader::Frames>& frames) {
    if (!frames) error = frames.error().message;
    return frames && !frames->empty() ? std::optional{frames->back()} : std::nullopt;
  }
};

TEST(Rtp, FramesOfEverySizeComeThroughUnchanged) {
  Pipe vp8{kVp8};
  Pipe h264{kH264};
  for (size_t filler = 0; filler < 3 * kMaxRtpPayloadBytes; ++filler) {
    ASSERT_EQ(vp8.pass(vp8_key(filler)).value().data, vp8_key(filler));
    ASSERT_EQ(h264.pass(h264_key(filler)).value().data, h264_key(filler));
  }
  EXPECT_EQ(Pipe{kOpus}.pass(opus_20ms()).value().data, opus_20ms());
}

TEST(Rtp, TimesKeepTheirSpacingWhenTimestampsWrap) {
  Pipe pipe{kVp8};
  pipe.now += from_seconds(0x1p32 / 90'000) - 60ms;
  const Duration first = pipe.pass(vp8_key(1)).value().time;
  EXPECT_NEAR(to_ms(pipe.pass(vp8_inter(1)).value().time - first), 40, 0.02);
}

TEST(Rtp, AFrameThatLostAnyPacketIsDroppedAndTheNextSaysSo) {
  for (const auto& [format, frame] : {std::pair{&kVp8, vp8_inter(3000)}, {&kH264, h264_inter(3000)}}) {
    Pipe pipe{*format};
    for (size_t round = 0; round < 60; ++round) {
      EXPECT_FALSE(pipe.pass(frame, round % 3));
      EXPECT_TRUE(pipe.pass(frame).value().after_loss);
      EXPECT_FALSE(pipe.pass(frame).value().after_loss);
    }
    EXPECT_EQ(pipe.error, "");
  }
}

TEST(Rtp, PaddingExtensionsAndPictureIdsAreTakenOff) {
  const Bytes header{0xb1, 0xe0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 1};
  const Bytes contributor_and_extension{9, 9, 9, 9, 0xbe, 0xde, 0, 1, 9, 9, 9, 9};
  const Bytes descriptor{0x90, 0xe0, 0x81, 0x23, 9, 9};
  const Bytes packet = joined({header, contributor_and_extension, descriptor, vp8_key(5), {0, 0, 3}});
  EXPECT_EQ(Pipe{kVp8}.take(packet).value().data, vp8_key(5));
}

TEST(Rtp, EveryH264KeyFrameGetsTheParametersThatCameOnce) {
  Pipe pipe{kH264};
  pipe.pass(h264_key(10));
  EXPECT_EQ(pipe.pass(h264_key_slice(20)).value().data, h264_key(20));
}

TEST(Rtp, AlsoIfThereAreSeveralPictureParameterSets) {
  const auto join = [](std::initializer_list<Bytes> units) {
    Bytes frame;
    for (const Bytes& unit : units) frame.insert(frame.end(), unit.begin(), unit.end());
    return frame;
  };
  const Bytes sps{0, 0, 0, 1, 0x67, 66, 0, 30, 0x80}, other_sps{0, 0, 0, 1, 0x67, 66, 0, 31, 0x40};
  const Bytes first{0, 0, 0, 1, 0x68, 0xce}, second{0, 0, 0, 1, 0x68, 0x53}, newer{0, 0, 0, 1, 0x68, 0x52};
  const Bytes slice = h264_key_slice(20);
  Pipe pipe{kH264};
  const auto passed = [&](const Bytes& frame) { return pipe.pass(frame).value().data; };
  EXPECT_EQ(passed(join({sps, first, second, slice})), join({sps, first, second, slice}));
  EXPECT_EQ(passed(slice), join({sps, first, second, slice}));
  EXPECT_EQ(passed(join({sps, newer, slice})), join({sps, first, newer, sps, newer, slice}));
  // The encoder has begun afresh.
  EXPECT_EQ(passed(join({other_sps, first, slice})), join({other_sps, first, slice}));
  EXPECT_EQ(passed(slice), join({other_sps, first, slice}));
}

TEST(Rtp, ANewSenderIsNotGivenTheParametersOfTheLast) {
  Pipe pipe{kH264};
  pipe.pass(h264_key(10));
  for (Bytes packet : pipe.writer.write(h264_key_slice(20), pipe.now += 40ms)) {
    packet[8] ^= 1;  // its SSRC
    EXPECT_FALSE(pipe.take(packet));
  }
  for (Bytes packet : pipe.writer.write(h264_key_slice(20), pipe.now += 40ms)) {
    packet[8] ^= 1;
    EXPECT_FALSE(pipe.take(packet));
  }
  EXPECT_FALSE(pipe.last_of(pipe.reader.flush()));
  EXPECT_THAT(pipe.error, HasSubstr("lack SPS and PPS"));
}

TEST(Rtp, SpeechStaysGaplessThroughJitterButKeepsASilence) {
  RtpWriter writer{kOpus, Instant{}};
  std::vector<uint32_t> timestamps;
  for (const Duration captured : {0ms, 24ms, 35ms, 1000ms}) {
    timestamps.push_back(parse_rtp(writer.write(opus_20ms(), Instant{captured}).at(0))->timestamp);
  }
  EXPECT_THAT(timestamps, testing::ElementsAre(0, 960, 1920, 48'000));
}

TEST(Rtp, SpeechIsBackInStepSoonAfterABurst) {
  for (const int burst : {15, 150}) {
    RtpWriter writer{kOpus, Instant{}};
    for (int packet = 0; packet < burst; ++packet) writer.write(opus_20ms(), Instant{});
    for (Duration at = 20ms; at < 2s; at += 20ms) writer.write(opus_20ms(), Instant{at});
    EXPECT_NEAR(parse_rtp(writer.write(opus_20ms(), Instant{2s}).at(0))->timestamp, 96'000, 2400) << burst;
  }
}

TEST(Rtp, SpeechThatAlwaysComesInBatchesIsAllKept) {
  RtpWriter writer{kOpus, Instant{}};
  for (int packet = 0; packet < 300; ++packet)
    ASSERT_EQ(writer.write(opus_20ms(), Instant{packet / 15 * 300ms}).size(), 1) << packet;
}

TEST(Rtp, SpeechWithNoPictureIsNeverCut) {
  RtpWriter writer{kOpus, Instant{}, false};
  for (int packet = 0; packet < 300; ++packet)
    ASSERT_EQ(writer.write(opus_20ms(), Instant{std::max(packet - 150, 0) * 20ms}).size(), 1) << packet;
}

TEST(Rtp, ShortBatchesAreSoonInStepAgainAfterAStall) {
  SpeechLag rule{SpeechLag::Burst::batch};
  Duration next = 1200ms, lag{};  // what came in a burst is still being laid out
  for (Duration batch{}; batch < 10s; batch += 400ms) {
    lag = std::max(next - batch, Duration{});
    next = std::max(next, batch);
    for (Duration at = batch; at < batch + 400ms; at += 20ms) {
      if (rule.keeps(at, std::max(next - at, Duration{}), batch)) next += 20ms;
    }
  }
  EXPECT_LE(lag, 600ms);
}

TEST(Rtp, LongBatchesBesideAPictureAreAllKeptInOrderAndSoIsTheFirstAfterLiveSpeech) {
  for (const int live : {0, 100}) {
    RtpWriter writer{kOpus, Instant{}};
    uint32_t written = 0;
    for (int packet = 0; packet < 1000; ++packet) {
      const Instant at{packet < live ? packet * 20ms : packet / 100 * 2s};
      for (const Bytes& datagram : writer.write(opus_20ms(), at, at + (packet < live ? 0s : 2s)))
        ASSERT_EQ(parse_rtp(datagram)->timestamp, 960 * written++);
    }
    EXPECT_EQ(written, 1000);
    EXPECT_FALSE(writer.has_cut());
  }
}

TEST(Rtp, ALoneBatchGoesOutBeforeItsFirstHalfSecondHasPlayed) {
  RtpWriter writer{kOpus, Instant{}};
  size_t written = 0;
  for (int packet = 0; packet < 500; ++packet) written += writer.write(opus_20ms(), Instant{}).size();
  EXPECT_THAT(writer.poll(Instant{200ms}), testing::IsEmpty());
  EXPECT_EQ(written + writer.poll(Instant{300ms}).size(), 500);
}

TEST(Rtp, ABacklogThatLiveSpeechFollowsIsLeftOutForGoodAndTold) {
  RtpWriter writer{kOpus, Instant{}};
  for (int packet = 0; packet < 150; ++packet) writer.write(opus_20ms(), Instant{});
  for (Duration at = 20ms; at < 1s; at += 20ms) writer.write(opus_20ms(), Instant{at});
  EXPECT_THAT(writer.poll(Instant{5s}), testing::IsEmpty());
  EXPECT_TRUE(writer.has_cut());
}

TEST(Rtp, AReportNamesItsSenderAndTheDescriptionGivesTheProfile) {
  const Bytes report = write_rtcp({.sender = 97});
  EXPECT_EQ(Bytes(report.begin() + 28, report.end()),
            (Bytes{0x81, 202, 0, 4, 0, 0, 0, 97, 1, 8, 't', 'i', 'd', 'e', 'm', 'e', 's', 'h', 0, 0}));
  EXPECT_THAT(describe(std::array{RtpTrack{&kH264, 5004, h264_profile_of(h264_key(1))}}),
              HasSubstr("a=fmtp:97 packetization-mode=1;profile-level-id=42c01e\r\n"));
}

std::string complaint(Pipe pipe, const Bytes& frame) {
  for (int i = 0; i < 20; ++i) pipe.pass(frame);
  return pipe.error;
}

TEST(Rtp, AnUnusableFeedIsToldWhatToChange) {
  EXPECT_THAT(complaint({kH264, kVp8}, h264_inter(10)), HasSubstr("not VP8"));
  EXPECT_THAT(complaint({kVp8, kH264}, vp8_inter(10)), HasSubstr("not H.264"));
  EXPECT_THAT(complaint({kH264}, h264_b_frame()), HasSubstr("-bf 0"));
  EXPECT_THAT(complaint({kH264}, h264_key_slice(10)), HasSubstr("SPS and PPS"));
  EXPECT_THAT(complaint({kVp8}, vp8_key(kMaxFrameBytes)), HasSubstr("lower the bit rate"));
}

TEST(Rtp, AStrayDatagramDoesNotEndAFeed) {
  Pipe pipe{kVp8};
  for (int i = 0; i < 1000; ++i) {
    if (i % 50 == 0) pipe.take({'h', 'i'});
    pipe.take(pipe.writer.report());
    EXPECT_TRUE(pipe.pass(vp8_inter(10)));
  }
  EXPECT_EQ(pipe.error, "");
}

TEST(Rtp, NoPayloadCrashesAnyFormat) {
  EXPECT_TRUE(rc::check([](const std::vector<Bytes>& payloads) {
    for (const Format* format : {&kVp8, &kH264, &kOpus}) {
      Pipe pipe{*format};
      uint16_t sequence = 0;
      for (const Bytes& payload : payloads) {
        pipe.take(payload);
        pipe.take(write_rtp({payload.size() % 2 == 0, 96, sequence++, 0, 1, payload}));
        pipe.pass(joined({{0, 0, 1}, payload}));
      }
    }
  }));
}

}  // namespace
}  // namespace tidemesh::media
