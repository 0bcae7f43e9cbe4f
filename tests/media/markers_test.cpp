// Where a picture ends, whatever its sender does with RTP's marker.

#include <gmock/gmock.h>

#include "media/rtp_reader.h"
#include "media/samples.h"

namespace tidemesh::media {
namespace {

using Picture = std::vector<Bytes>;  // its units

Bytes sei() { return {0, 0, 0, 1, 6, 5, 1, 0x55, 0x80}; }
Bytes later_slice(bool key, size_t filler) {
  return with_filler({0, 0, 0, 1, static_cast<uint8_t>(key ? 0x65 : 0x41), 0x42}, filler);
}

// Every tenth is a key frame of three slices. The others have one or two.
Picture picture(size_t number) {
  if (number % 10 == 5)
    return {h264_parameters(), sei(), h264_key_slice(3000), later_slice(true, 2000), later_slice(true, 9)};
  if (number % 3 == 1 && number > 5) return {sei(), h264_inter(number), later_slice(false, 1500)};
  return {sei(), h264_inter(number)};
}

Bytes whole(const Picture& units) {
  Bytes frame;
  for (const Bytes& unit : units) Writer{frame}.bytes(unit);
  return frame;
}

enum class Marks : uint8_t { picture, unit, packet, nothing };

struct Camera {
  const Format& format = kH264;
  RtpReader reader{format};
  uint16_t sequence = 0;
  RtpReader::Frames frames;

  void send(ByteView payload, bool marker, size_t time) {
    take(reader.read(write_rtp({marker, 96, sequence++, static_cast<uint32_t>(time * 3600), 7, payload})));
  }
  void send(const Picture& units, Marks marks, size_t time) {
    for (const Bytes& unit : units) {
      const std::vector<Bytes> payloads = format.pack(unit);
      for (const Bytes& payload : payloads) {
        const bool ends_unit = &payload == &payloads.back();
        const bool ends = marks == Marks::unit || (marks == Marks::picture && &unit == &units.back());
        send(payload, marks == Marks::packet || (ends && ends_unit), time);
      }
    }
  }
  void take(const Result<RtpReader::Frames>& more) {
    ASSERT_TRUE(more) << more.error().message;
    frames.insert(frames.end(), more->begin(), more->end());
  }
};

TEST(Markers, EveryPictureComesWholeHoweverItIsMarkedAndEvenIfTimeStandsStill) {
  for (const Marks marks : {Marks::picture, Marks::unit, Marks::packet, Marks::nothing}) {
    for (const size_t pace : {1, 0}) {
      SCOPED_TRACE(fmt::format("marks {}, pace {}", static_cast<int>(marks), pace));
      Camera camera;
      for (size_t number = 5; number < 60; ++number) camera.send(picture(number), marks, number * pace);
      camera.take(camera.reader.flush());
      ASSERT_EQ(camera.frames.size(), 55);
      for (size_t i = 0; i < 55; ++i) {
        EXPECT_EQ(camera.frames[i].data, whole(picture(i + 5))) << i;
        EXPECT_EQ(camera.frames[i].after_loss, i == 0) << i;
        EXPECT_NEAR(to_ms(camera.frames[i].time), static_cast<double>(40 * i * pace), 0.01);
      }
    }
  }
}

TEST(Markers, PicturesOfOneSliceDoNotVouchForThem) {
  Camera camera;
  for (size_t number = 0; number < 7; ++number) camera.send(picture(number), Marks::unit, number);
  EXPECT_EQ(camera.frames.at(5).data, whole(picture(5)));
}

TEST(Markers, ThatGoWrongLaterSpoilNoPicture) {
  Camera camera;
  for (size_t number = 5; number < 30; ++number) {
    camera.send(picture(number), number < 16 ? Marks::picture : Marks::unit, number);
    ASSERT_EQ(camera.frames.size(), number - 5);
  }
  for (size_t i = 0; i < 24; ++i) EXPECT_EQ(camera.frames[i].data, whole(picture(i + 5))) << i;
}

TEST(Markers, ParametersWithATimestampOfTheirOwnGoWithTheNextPictureAndReservedUnitsAreIgnored) {
  Camera camera;
  for (size_t time = 0; time < 60; time += 2) {
    camera.send({h264_parameters()}, Marks::unit, time);
    for (const uint8_t reserved : {0, 30, 31}) camera.send(Bytes{reserved, 1, 2}, false, time + 1);
    camera.send({h264_key_slice(10)}, Marks::unit, time + 1);
  }
  camera.take(camera.reader.flush());
  ASSERT_EQ(camera.frames.size(), 30);
  for (const FeedFrame& frame : camera.frames) EXPECT_EQ(frame.data, h264_key(10));
}

TEST(Markers, Vp8WithNoneEndsByItsTimestampToo) {
  Camera camera{kVp8};
  for (size_t time = 0; time < 20; ++time) camera.send({vp8_key(3000)}, Marks::nothing, time);
  camera.take(camera.reader.flush());
  ASSERT_EQ(camera.frames.size(), 20);
  for (const FeedFrame& frame : camera.frames) EXPECT_EQ(frame.data, vp8_key(3000));
}

}  // namespace
}  // namespace tidemesh::media
