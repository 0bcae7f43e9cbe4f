#include "media/references.h"

#include <gtest/gtest.h>

namespace tidemesh::media {
namespace {

// Publishes frames written as K (key), R (reference), d (disposable) and ! (a reference frame after a loss),
// and returns those that were labelled.
std::vector<PlayFrame> publish(std::string_view feed) {
  Labeller labeller{Codec::vp8};
  std::vector<PlayFrame> frames;
  for (const char letter : feed) {
    const Role role = letter == 'K' ? Role::key : letter == 'd' ? Role::disposable : Role::reference;
    const std::optional<FrameInfo> info =
        labeller.label({.role = role, .after_loss = letter == '!'}, Instant{});
    if (info) frames.push_back({.number = static_cast<FrameNumber>(frames.size()), .info = *info});
  }
  return frames;
}

// The same letters for the frames that a viewer gets to decode, and dots for the rest.
std::string watch(std::string_view feed, FrameNumber missed) {
  DecodeGate gate;
  std::string shown;
  for (const PlayFrame& frame : publish(feed)) {
    const char letter = frame.info.key ? 'K' : frame.info.layer > 0 ? 'd' : 'R';
    shown += frame.number != missed && gate.admit(frame) ? letter : '.';
  }
  return shown;
}

TEST(References, MissingADisposableFrameCostsOnlyThatFrame) { EXPECT_EQ(watch("KddRdR", 1), "K.dRdR"); }

TEST(References, MissingAReferenceStopsThePictureUntilAKeyFrame) {
  EXPECT_EQ(watch("KdRdRKR", 2), "Kd...KR");
  EXPECT_EQ(watch("KRRKR", 0), "...KR");
}

TEST(References, WhatNoViewerCouldDecodeIsNotPublished) { EXPECT_EQ(watch("RdKR!dRKd", 99), "KRKd"); }

TEST(References, ARestartedSourceDoesNotLeanOnItsOldRun) {
  DecodeGate gate;
  std::vector<PlayFrame> frames = publish("KR");
  frames[1].stream = stream_of(RunTag{2}, Track::video);
  EXPECT_TRUE(gate.admit(frames[0]));
  EXPECT_FALSE(gate.admit(frames[1]));
}

TEST(References, FramesHandedOverInABurstKeepTheirSpacing) {
  Labeller labeller{Codec::opus};
  const auto lead_ms = [&](Duration feed_time, Duration now) {
    return to_ms(labeller.label({.role = Role::standalone, .time = feed_time}, Instant{now})->capture_lead);
  };
  EXPECT_NEAR(lead_ms(0ms, 500ms), 0, 0.1);
  EXPECT_NEAR(lead_ms(20ms, 560ms), 40, 0.1);
  EXPECT_NEAR(lead_ms(40ms, 560ms), 20, 0.1);
  EXPECT_NEAR(lead_ms(60ms, 9s), 0, 0.1);  // the feed stalled
}

TEST(References, AFeedThatGoesOnAfterAShortBreakIsSoonDatedRightlyAgain) {
  Labeller labeller{Codec::opus};
  Duration lead{};
  for (Duration time{}; time < 10s; time += 20ms) {
    const Instant now{time + (time > 3s ? 700ms : 0ms)};
    lead = labeller.label({.role = Role::standalone, .time = time}, now)->capture_lead;
  }
  EXPECT_LT(lead, 1ms);
}

}  // namespace
}  // namespace tidemesh::media
