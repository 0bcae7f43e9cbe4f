#include <gmock/gmock.h>

#include <regex>

#include "captions/subtitles.h"
#include "captions/transcript.h"
#include "client/within_reach.h"

namespace tidemesh::captions {
namespace {

constexpr int64_t kNoon = 1'800'000'000'000;

api::CaptionLine line_at(int64_t ms, uint64_t number, std::string text, bool done = true) {
  return {"order", number, kNoon + ms, "Ada", std::move(text), done};
}

TEST(TheSubtitles, StandWhereTheWordsWereSaidInOrderAndOnce) {
  Subtitles subtitles{0};
  subtitles.add(0s, 0s, {kNoon, "order", {line_at(-60'000, 1, "Before the recording")}});
  subtitles.add(5s, 5s, {kNoon + 5000, "order", {line_at(4000, 2, "Ye", false)}});
  EXPECT_EQ(subtitles.text(false), "");
  subtitles.add(9s, 9s, {kNoon + 9000, "order", {line_at(4000, 2, "Yes"), line_at(1000, 3, "<b> & -->")}});
  const std::string first =
      "WEBVTT\n\n00:00:01.000 --> 00:00:02.500\nAda: &lt;b&gt; &amp; --&gt;\n"
      "\n00:00:04.000 --> 00:00:05.500\nAda: Yes\n";
  EXPECT_EQ(subtitles.text(false), first);
  subtitles.add(1h, 1h,
                {kNoon + 3'600'000, "order", {line_at(4000, 2, "Yes"), line_at(3'600'000, 4, "Go", false)}});
  EXPECT_EQ(subtitles.text(false), first);
  EXPECT_EQ(subtitles.text(true), first + "\n01:00:00.000 --> 01:00:01.500\nAda: Go\n");
}

TEST(TheSubtitles, KeepTheirPlacesIfTheRecorderIsHeldUp) {
  Subtitles subtitles{0};
  subtitles.add(0s, 0s, {kNoon, "order"});
  subtitles.add(1s, 30s, {kNoon + 9000, "order", {line_at(9000, 1, "Yes")}});
  EXPECT_THAT(subtitles.text(true), testing::HasSubstr("00:00:09.000 -->"));
}

TEST(TheSubtitles, FollowOneAnotherSlowlyEnoughToBeRead) {
  Subtitles subtitles{kNoon};
  subtitles.add(1s, 1s,
                {kNoon + 1000, "order", {line_at(0, 1, std::string(100, 'a')), line_at(250, 2, "Yes")}});
  EXPECT_THAT(subtitles.text(true), testing::AllOf(testing::HasSubstr("00:00:00.000 --> 00:00:04.000"),
                                                   testing::HasSubstr("00:00:04.000 --> 00:00:05.500")));
}

TEST(TheSubtitles, SayWhatTheTranscriptDoesHoweverLateItChanges) {
  Subtitles subtitles{kNoon};
  subtitles.add(
      0s, 0s,
      {kNoon, "order", {line_at(0, 1, "Send 15", false), line_at(0, 2, "Oops"), line_at(0, 3, "Op", false)}});
  subtitles.add(1h, 1h, {kNoon + 3'600'000, "next", {line_at(0, 1, "Send 1500"), line_at(0, 2, "")}});
  EXPECT_EQ(subtitles.text(true), "WEBVTT\n\n00:00:00.000 --> 00:00:01.500\nAda: Send 1500\n");
}

TEST(TheSubtitles, LeaveOutACaptionerWhomAChairHasStruck) {
  Subtitles subtitles{kNoon};
  subtitles.note_captioners({{"order", "max"}});
  subtitles.add(0s, 0s, {kNoon, "order", {line_at(0, 1, "Yes")}});
  subtitles.set_hidden({"max"});
  EXPECT_EQ(subtitles.text(true), "");
  subtitles.set_hidden({"bo"});
  EXPECT_NE(subtitles.text(true), "");
}

TEST(TheTranscript, FailsForSpeechThatWasMarkedAsLost) {
  EXPECT_TRUE(check_for_gaps(std::array{line_at(0, 1, "[… and so on]")}));
  EXPECT_FALSE(check_for_gaps(std::array{line_at(0, 1, "[… 12 s]")}));
}

TEST(TheTranscript, IsOnlyAllThatWasWithinReachIfMembersFellSilent) {
  const std::array lines{line_at(0, 1, "[…? 12 s]")};
  EXPECT_TRUE(check_for_gaps(lines));
  const Result<> checked = check_for_doubts(lines);
  ASSERT_FALSE(checked);
  EXPECT_EQ(exit_code_of(checked.error()), 3);
  EXPECT_TRUE(check_for_doubts(std::array{line_at(0, 1, "[…? what]")}));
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
