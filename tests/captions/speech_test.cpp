#include <gmock/gmock.h>

#include <thread>

#include "captions/engine.h"
#include "captions/lines.h"
#include "platform/filter.h"

namespace tidemesh::captions {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr PeerId kAda{{1}};
constexpr PeerId kBo{{2}};

class Cutting : public testing::Test {
 protected:
  void play(Duration time, const std::map<PeerId, float>& levels = {}) {
    for (const Instant end = now + time; now < end; now += UtteranceCutter::kStep) {
      sound::Mix mix;
      for (const auto& [id, level] : levels) mix.parts[id].assign(UtteranceCutter::kStepSamples, level);
      std::ranges::move(cutter.add(now, mix), std::back_inserter(heard));
    }
  }

  UtteranceCutter cutter;
  Instant now{0s};
  std::vector<Utterance> heard;
};

TEST_F(Cutting, KeepsApartTwoWhoSpeakAtOnce) {
  play(1s, {{kAda, 0.25F}});
  play(1s, {{kAda, 0.25F}, {kBo, 0.5F}});
  play(200ms);
  play(1s, {{kBo, 0.5F}});
  play(1s);
  ASSERT_EQ(heard.size(), 2U);
  EXPECT_EQ(heard[0].speaker, kAda);
  EXPECT_EQ(std::ranges::count(heard[0].samples, 0.25F), 2 * kSampleRate);
  EXPECT_EQ(heard[1].began, Instant{1s});
  EXPECT_EQ(std::ranges::count(heard[1].samples, 0.5F), 2 * kSampleRate);
}

TEST_F(Cutting, LosesNothingOfSomebodyWhoNeverPauses) {
  play(20s, {{kAda, 0.25F}});
  EXPECT_EQ(heard.size(), 2U);
  play(1s);
  int64_t samples = 0;
  for (const Utterance& each : heard) samples += std::ranges::count(each.samples, 0.25F);
  EXPECT_EQ(samples, 20 * kSampleRate);
}

TEST_F(Cutting, PassesOverClicksAndAnOpenMicrophonesHiss) {
  play(40ms, {{kAda, 0.9F}});
  play(59960ms, {{kAda, 0.001F}});
  play(1s, {{kAda, 0.25F}});
  play(1s);
  ASSERT_EQ(heard.size(), 1U);
  EXPECT_EQ(heard[0].began, Instant{59800ms});
}

TEST(AnEngine, ThatFallsBehindSkipsWhatIsStaleAndKeepsTheOrder) {
  std::promise<void> gate;
  Engine engine{[opened = gate.get_future().share()](ByteView wav) -> Result<std::string> {
    opened.wait();
    return std::to_string((wav.size() - 44) / 2);
  }};
  for (size_t samples = 1; samples <= 4; ++samples)
    engine.add({kAda, Instant{samples < 4 ? 0s : 20s}, std::vector<float>(samples)});
  EXPECT_FALSE(engine.poll(Instant{21s}));
  gate.set_value();
  std::vector<std::string> words;
  for (; words.size() < 4; std::this_thread::yield()) {
    if (const auto heard = engine.poll(Instant{31s})) words.push_back(heard->words.value_or("skipped"));
  }
  EXPECT_THAT(words, ElementsAre("1", "2", "skipped", "4"));
}

TEST(AnEngine, MayPrintAnything) {
  EXPECT_THAT(cut_into_lines(" \r\n"), ElementsAre());
  EXPECT_THAT(cut_into_lines("\n two\tlines\r\nof \x1b[1m \xff\n"), ElementsAre("two lines of ?[1m ?"));
  const std::string word(100, 'x');
  EXPECT_THAT(cut_into_lines(word + " and " + word), ElementsAre(word + " and", word));
  std::string unspaced = "a";
  for (int letters = 0; letters < 41; ++letters) unspaced += "水";
  EXPECT_THAT(cut_into_lines(unspaced), ElementsAre(unspaced.substr(0, 121), "水"));
}

TEST(ATypedLine, AlwaysHasASpeakerThatANodeTakes) {
  using testing::FieldsAre;
  EXPECT_THAT(parse_typed_line("no name"), FieldsAre("", ElementsAre("no name")));
  EXPECT_THAT(parse_typed_line("Ada\tone\ttwo\r"), FieldsAre("Ada", ElementsAre("one two")));
  EXPECT_THAT(parse_typed_line("\x1b[DJos\xe9\thola"), FieldsAre("?[DJosé", ElementsAre("hola")));
  const std::string longest(64, 'x');
  EXPECT_THAT(parse_typed_line(longest + "\ty"), FieldsAre(longest, ElementsAre("y")));
  EXPECT_THAT(parse_typed_line(longest + "x\ty"), FieldsAre("", ElementsAre(longest + "x y")));
}

#ifndef _WIN32
TEST(AnEngine, IsStoppedIfItHangsOrNeverEnds) {
  const Bytes input(200'000, 'x');
  EXPECT_EQ(run_filter("wc -c", input, 1h, 100).value(), "200000\n");
  EXPECT_THAT(run_filter("exit 3", input, 1h, 100).error().message, HasSubstr("status 3"));
  EXPECT_THAT(run_filter("yes", input, 1h, 100).error().message, HasSubstr("over 100 bytes"));
  EXPECT_THAT(run_filter("sleep 1000 | cat", input, 50ms, 100).error().message, HasSubstr("took over"));
}
#endif

}  // namespace
}  // namespace tidemesh::captions
