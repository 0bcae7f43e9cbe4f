// The roles read from VP8 headers, held against a real encoder and decoder.

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <fstream>

#include "media/ivf.h"

namespace tidemesh::media {
namespace {

constexpr size_t kFrames = 48;
constexpr size_t kPictureBytes = 160 * 96 * 3 / 2;
constexpr const char* kThreeLayers =
    "-error-resilient 1 -ts-parameters ts_number_layers=3:ts_target_bitrate=80,120,200:ts_layering_mode=3";

Bytes output_of(const std::string& command) {
  FILE* pipe = popen(command.c_str(), "r");
  Bytes output;
  for (int byte = std::fgetc(pipe); byte != EOF; byte = std::fgetc(pipe))
    output.push_back(static_cast<uint8_t>(byte));
  EXPECT_EQ(pclose(pipe), 0) << command;
  return output;
}

std::vector<FeedFrame> encode(std::string_view options) {
  IvfReader reader;
  reader.append(
      output_of(fmt::format("ffmpeg -v error -nostdin -f lavfi -i testsrc2=size=160x96 -frames {} -c:v "
                            "libvpx -deadline realtime {} -f ivf -",
                            kFrames, options)));
  std::vector<FeedFrame> frames;
  while (const std::optional<FeedFrame> frame = reader.next().value()) frames.push_back(*frame);
  return frames;
}

Bytes decode(const std::vector<FeedFrame>& frames) {
  const std::string path = fmt::format("{}layers-{}.ivf", testing::TempDir(), getpid());
  IvfWriter writer;
  std::ofstream file{path, std::ios::binary};
  for (const FeedFrame& frame : frames) {
    for (const Bytes bytes = writer.write(kVp8, frame.data, Instant{frame.time}).value();
         const uint8_t byte : bytes) {
      file.put(static_cast<char>(byte));
    }
  }
  file.close();
  Bytes pictures =
      output_of(fmt::format("ffmpeg -v error -nostdin -i {} -fps_mode passthrough -f rawvideo -", path));
  std::filesystem::remove(path);
  return pictures;
}

bool disposable(const FeedFrame& frame) { return frame.role == Role::disposable; }

TEST(Vp8Layers, NoFrameOfAPlainStreamIsDisposable) {
  EXPECT_EQ(std::ranges::count_if(encode(""), disposable), 0);
}

TEST(Vp8Layers, TheTopLayerIsDisposableAndTheRestLooksTheSameWithoutIt) {
  std::vector<FeedFrame> frames = encode(kThreeLayers);
  const Bytes all = decode(frames);
  ASSERT_EQ(all.size(), kFrames * kPictureBytes);
  Bytes expected;
  for (size_t i = 0; i < kFrames; ++i) {
    if (!disposable(frames[i]))
      Writer{expected}.bytes(ByteView{all}.subspan(i * kPictureBytes, kPictureBytes));
  }
  EXPECT_EQ(std::erase_if(frames, disposable), kFrames / 2);
  EXPECT_TRUE(decode(frames) == expected);
}

}  // namespace
}  // namespace tidemesh::media
