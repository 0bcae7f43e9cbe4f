#include "media/ivf.h"

#include <gmock/gmock.h>

#include "media/samples.h"

namespace tidemesh::media {
namespace {

using testing::HasSubstr;

Bytes two_frames() {
  IvfWriter writer;
  const Bytes first = writer.write(kVp8, vp8_key(100), Instant{5s}).value();
  return joined({first, writer.write(kVp8, vp8_inter(30), Instant{5250ms}).value()});
}

std::string complaint(ByteView input) {
  IvfReader reader;
  reader.append(input);
  Result<std::optional<FeedFrame>> frame = reader.next();
  while (frame && *frame) frame = reader.next();
  const Result<> end = frame ? reader.finish() : tl::unexpected{frame.error()};
  return end ? "" : end.error().message;
}

Bytes with_byte(size_t position, uint8_t value) {
  Bytes input = two_frames();
  input[position] = value;
  return input;
}

TEST(Ivf, FramesComeThroughAPipeAByteAtATime) {
  IvfReader reader;
  std::vector<FeedFrame> frames;
  for (const uint8_t byte : two_frames()) {
    reader.append({&byte, 1});
    if (const std::optional<FeedFrame> frame = reader.next().value()) frames.push_back(*frame);
  }
  ASSERT_EQ(frames.size(), 2u);
  EXPECT_EQ(frames[0].data, vp8_key(100));
  EXPECT_EQ(frames[0].role, Role::key);
  EXPECT_EQ(frames[1].data, vp8_inter(30));
  EXPECT_EQ(frames[1].time, 250ms);
  EXPECT_TRUE(reader.finish());
}

TEST(Ivf, BrokenInputIsToldWhatIsWrong) {
  const Bytes whole = two_frames();
  EXPECT_THAT(complaint({}), HasSubstr("before an IVF header"));
  EXPECT_THAT(complaint(ByteView{whole}.first(whole.size() - 1)), HasSubstr("middle of a frame"));
  EXPECT_THAT(complaint(with_byte(0, 'R')), HasSubstr("-f ivf"));
  EXPECT_THAT(complaint(with_byte(10, '9')), HasSubstr("VP8 only"));
  EXPECT_THAT(complaint(with_byte(35, 0xff)), HasSubstr("lower the bit rate"));
  EXPECT_THAT(complaint(with_byte(47, 0)), HasSubstr("not VP8"));
}

TEST(Ivf, APagesCameraIsWrittenAsVp9UntilItsCodecChanges) {
  const Bytes key{0x82, 0x49, 0x83, 0x42, 0x00, 0x27, 0xf0, 0x16, 0x76, 1, 2, 3};
  IvfWriter writer;
  const Bytes file = writer.write(kVp9, key, Instant{}).value();
  Reader reader{ByteView{file}.subspan(8)};
  EXPECT_THAT(reader.bytes(4), testing::ElementsAre('V', 'P', '9', '0'));
  EXPECT_EQ(reader.u16(), 640);
  EXPECT_EQ(reader.u16(), 360);
  EXPECT_THAT(writer.write(kVp8, key, Instant{1s}).error().message, HasSubstr("changed from VP9 to VP8"));
}

TEST(Ivf, AnH264CameraIsPointedToRtp) {
  EXPECT_THAT(IvfWriter{}.write(kH264, h264_key(1), Instant{}).error().message, HasSubstr("--video"));
}

}  // namespace
}  // namespace tidemesh::media
