#include <gmock/gmock.h>

#include <regex>

#include "captions/subtitles.h"
#include "captions/transcript.h"

namespace tidemesh::captions {
namespace {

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

TEST(TheTranscript, SaysWhereLinesAreMissing) {
  std::array lines{line_at(0, 1, "One"), line_at(1000, 2, ""), line_at(2000, 4, "Four")};
  lines[2].after_gap = true;
  const std::string text = transcript_to_text(lines);
  const std::regex wanted{"[-0-9: ]+Ada: One\n.Some lines are missing here..\n[-0-9: ]+Ada: Four\n"};
  EXPECT_TRUE(std::regex_match(text, wanted)) << text;  // on Windows, MatchesRegex() knows no brackets
}

}  // namespace
}  // namespace tidemesh::captions
