#include "route/messages.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "route/source_clock.h"

namespace tidemesh {
namespace {

Bytes written(const Message& message) {
  Bytes bytes;
  Writer out{bytes};
  write_message(out, message);
  return bytes;
}

const Feed kFeed{.stream = StreamId{77},
                 .live = true,
                 .handover = Handover::suggested,
                 .standby = RunTag{5},
                 .clock = {-3h, 1200us},
                 .age = 41ms,
                 .length = 25ms,
                 .path = {RunTag{8}, RunTag{9}},
                 .entry = Quote{RunTag{8}, 3ms, 0.5f},
                 .quotes = {{RunTag{4}, 30ms, 0.8f, 0.7f}}};

TEST(Messages, AFeedArrivesAsItWasSent) {
  const Bytes bytes = written(kFeed);
  Reader in{bytes};
  const Feed feed = std::get<Feed>(read_message(in).value());
  EXPECT_TRUE(in.empty());
  EXPECT_EQ(feed.clock.offset, kFeed.clock.offset);
  EXPECT_EQ(feed.clock.uncertainty, kFeed.clock.uncertainty);
  EXPECT_EQ(feed.path, kFeed.path);
  EXPECT_EQ(written(feed), bytes);
}

TEST(Messages, AnOfferOfNoCapacityIsRefused) {
  const Bytes bytes = written(Offer{});
  Reader in{bytes};
  EXPECT_FALSE(read_message(in));
}

TEST(Messages, UncertaintyIsNeverRoundedDown) {
  const Bytes bytes = written(Feed{.clock = {.uncertainty = 101us}});
  Reader in{bytes};
  EXPECT_EQ(std::get<Feed>(read_message(in).value()).clock.uncertainty, 200us);
}

TEST(Messages, ACutRecordIsRefused) {
  const Bytes bytes = written(kFeed);
  for (size_t size = 0; size < bytes.size(); ++size) {
    Reader in{ByteView{bytes}.first(size)};
    EXPECT_FALSE(read_message(in)) << size;
  }
}

TEST(Messages, WhateverIsAcceptedMeansTheSameWhenWrittenAgain) {
  EXPECT_TRUE(rc::check([](uint8_t type, Bytes bytes) {
    bytes.insert(bytes.begin(), type % std::variant_size_v<Message>);
    Reader in{bytes};
    const std::optional<Message> message = read_message(in);
    if (!message) return;
    const Bytes again = written(*message);
    Reader second{again};
    RC_ASSERT(read_message(second).has_value());
    RC_ASSERT(second.empty());
  }));
}

TEST(SourceClock, AVagueReadingDoesNotReplaceASureOneThatItAgreesWith) {
  SourceClock clock;
  clock.learn(Instant{}, {1s, 1ms});
  clock.learn(Instant{100ms}, {1s + 40ms, 50ms});
  EXPECT_EQ(clock.at(Instant{100ms})->offset, 1s);
}

TEST(SourceClock, AReadingThatContradictsTheOldOneWins) {
  SourceClock clock;
  clock.learn(Instant{}, {1s, 1ms});
  clock.learn(Instant{100ms}, {9s, 50ms});
  EXPECT_EQ(clock.at(Instant{100ms})->offset, 9s);
}

TEST(SourceClock, GrowsVaguerAndIsAtLastForgotten) {
  SourceClock clock;
  clock.learn(Instant{}, {1s, 1ms});
  EXPECT_GE(clock.at(Instant{1s})->uncertainty, 3ms);
  EXPECT_FALSE(clock.at(Instant{1min}));
}

TEST(SourceClock, ASurerReadingGivesWayToOneByWhichItsFramesWouldBeLate) {
  SourceClock clock;
  const Instant now{1h};
  clock.learn(now, {42ms, 25ms});
  clock.learn(now + 50ms, {1ms, 60ms});
  EXPECT_EQ(clock.at(now + 50ms)->offset, 1ms);
}

}  // namespace
}  // namespace tidemesh
