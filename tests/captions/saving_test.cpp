#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "captions/subtitles.h"
#include "captions/transcript.h"

namespace tidemesh::captions {
namespace {

using testing::ElementsAre;
using enum TranscriptFiles::Part;

constexpr int64_t kNoon = 1'800'000'000'000;

api::CaptionLine line_at(int64_t ms, uint64_t number, std::string text, bool done = true) {
  return {"order", number, kNoon + ms, "Ada", std::move(text), done};
}

TEST(TheSubtitles, StandWhereTheWordsWereSaidInOrderAndOnce) {
  Subtitles subtitles;
  subtitles.add(0s, {kNoon, "order", {line_at(-60'000, 1, "Before the recording")}});
  subtitles.add(5s, {kNoon + 5000, "order", {line_at(4000, 2, "Ye", false)}});
  subtitles.add(9s, {kNoon + 9000, "order", {line_at(4000, 2, "Yes"), line_at(1000, 3, "<b> & -->")}});
  EXPECT_EQ(subtitles.take(10s), "");
  EXPECT_EQ(subtitles.take(20s),
            "\n00:00:01.000 --> 00:00:02.500\nAda: &lt;b&gt; &amp; --&gt;\n"
            "\n00:00:04.000 --> 00:00:05.500\nAda: Yes\n");
  subtitles.add(1h,
                {kNoon + 3'600'000, "order", {line_at(4000, 2, "Yes"), line_at(3'600'000, 4, "Go", false)}});
  EXPECT_EQ(subtitles.take(1h + 20s), "");
  EXPECT_EQ(subtitles.take(1h + 20s, true), "\n01:00:00.000 --> 01:00:01.500\nAda: Go\n");
}

class TheTranscript : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directories(state); }
  void TearDown() override { std::filesystem::remove_all(state); }

  std::vector<std::string> texts(TranscriptFiles::Part part) const {
    const std::vector<api::CaptionLine> lines = files.read(part).value();
    std::vector<std::string> all;
    std::ranges::transform(lines, std::back_inserter(all), &api::CaptionLine::text);
    return all;
  }

  std::filesystem::path state = std::filesystem::temp_directory_path() /
                                ("tidemesh-captions-" + std::to_string(std::random_device{}()));
  TranscriptFiles files{state, "ours"};
};

TEST_F(TheTranscript, HasTheLastVersionOfEachLineOfOneMeetingsCall) {
  ASSERT_TRUE(files.append(std::array{line_at(-86'400'000, 1, "Yesterday"), line_at(2000, 2, "Sec", false),
                                      line_at(3000, 4, "Taken back", false)}));
  ASSERT_TRUE(
      files.append(std::array{line_at(2000, 2, "Second"), line_at(1000, 3, "First"), line_at(3000, 4, "")}));
  ASSERT_TRUE((TranscriptFiles{state, "theirs"}.append(std::array{line_at(0, 9, "Another meeting")})));
  EXPECT_THAT(texts(latest_call), ElementsAre("First", "Second"));
  EXPECT_THAT(texts(all), ElementsAre("Yesterday", "First", "Second"));
}

TEST_F(TheTranscript, OutlastsAFailedWriteAndATornOne) {
  std::ofstream{state / "captions"} << "in the way";
  EXPECT_FALSE(files.append(std::array{line_at(0, 1, "One")}));
  std::filesystem::remove(state / "captions");
  ASSERT_TRUE(files.append(std::array{line_at(1, 2, "Two")}));
  std::ofstream{std::filesystem::directory_iterator{state / "captions"} -> path(), std::ios::app}
      << "\n{\"done\":tr";
  ASSERT_TRUE(files.append(std::array{line_at(2, 3, "Three")}));
  EXPECT_THAT(texts(latest_call), ElementsAre("One", "Two", "Three"));
}

}  // namespace
}  // namespace tidemesh::captions
