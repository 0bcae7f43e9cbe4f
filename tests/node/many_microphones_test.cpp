#include <numeric>

#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

constexpr AudioLevel kNoise = 45;
constexpr AudioLevel kLoud = 20;
constexpr size_t kFramesInASecond = 1s / kFrameGap;

// Two members and their guests leave their microphones open. The chair whispers. The last member listens, and
// so does a guest of its.
class ManyMicrophones : public Guests {
 protected:
  static constexpr size_t kMembers = 2;

  void open(size_t count) {
    chair().set_camera(now, std::nullopt);
    chair().set_speech_level(now, kNoise + 20);
    add(3);
    for (size_t node = 1; node <= kMembers; ++node) nodes[node]->set_microphone(now, true);
    while (guests.size() <= count - kMembers) {
      Guest& guest = guests.emplace_back(kSecret, guests.size());
      guest.send(now, guest.greet(now, *nodes[1 + guests.size() % 3]));
      guest.host->guests().set_microphone(now, guest.id, true);
      run_for(1ms);
    }
    levels.assign(count, kSilentLevel);
    run_for(3s);
  }

  Guest& guest_of(size_t speaker) { return guests[speaker - kMembers + 1]; }
  PeerId id_of(size_t speaker) {
    return speaker < kMembers ? nodes[1 + speaker]->id() : guest_of(speaker).identity.id();
  }

  // As a page does, or a feed that gives no level.
  void speak(size_t speaker) {
    const bool is_feed = feeds.contains(speaker);
    const Bytes frame = is_feed ? feeds.at(speaker) : Bytes(80, 1);
    const bool has_level = !is_feed || are_feeds_measured;
    if (speaker < kMembers) {
      if (has_level) nodes[1 + speaker]->set_speech_level(now, levels[speaker]);
      std::ignore = nodes[1 + speaker]->publish(now, now, Track::speech, {.key = true}, frame);
      return;
    }
    Guest& guest = guest_of(speaker);
    if (has_level) guest.host->guests().set_speech_level(now, guest.id, levels[speaker]);
    if (is_feed || !guest.is_held) guest.send(now, guest.frame(now, Track::speech, guest.number++, frame));
  }

  // Counts afresh what is heard and sent.
  void talk_for(Duration time) {
    heard.clear();
    missed_speech = 0;
    guests.front().heard.clear();
    sent_bytes = {};
    for (const Instant end = now + time; now < end; run_for(kFrameGap)) {
      for (size_t speaker = 0; speaker < levels.size(); ++speaker) {
        if (levels[speaker] != kSilentLevel || feeds.contains(speaker)) speak(speaker);
      }
    }
  }

  size_t heard_by_both(const PeerId& id) { return std::min(heard[id], guests.front().heard[id]); }
  size_t all_bytes() const { return std::accumulate(sent_bytes.begin(), sent_bytes.end(), size_t{0}); }

  std::vector<AudioLevel> levels;   // by speaker
  std::map<size_t, Bytes> feeds;    // the frame that each keeps sending
  bool are_feeds_measured = false;  // as by the local API
};

TEST_F(ManyMicrophones, SixteenAreAllHeard) {
  open(15);
  std::ranges::fill(levels, kNoise);
  talk_for(1s);
  talk_for(1s);
  for (size_t speaker = 0; speaker < levels.size(); ++speaker)
    EXPECT_EQ(heard_by_both(id_of(speaker)), kFramesInASecond) << speaker;
}

TEST_F(ManyMicrophones, TheLoudestAndTheChairAreHeardAndTheRestCostNothing) {
  open(180);
  std::fill_n(levels.begin() + 10, OwnVoices::kMostHeard, kNoise);
  talk_for(5s);
  talk_for(2s);
  const size_t bytes_for_a_few = all_bytes();

  std::ranges::fill(levels, kNoise);
  for (const auto& loudest : {std::array<size_t, 3>{0, 50, 179}, {1, 2, 100}, {0, 3, 101}}) {
    for (const size_t speaker : loudest) levels[speaker] = kLoud;
    talk_for(400ms);
    talk_for(2s);
    for (const size_t speaker : loudest)
      EXPECT_EQ(heard_by_both(id_of(speaker)), 2 * kFramesInASecond) << speaker;
    EXPECT_EQ(heard_by_both(chair().id()), 2 * kFramesInASecond);
    EXPECT_LT(all_bytes(), bytes_for_a_few * 5 / 4);
    for (const size_t speaker : loudest) levels[speaker] = kNoise;
    talk_for(1200ms);
  }
}

TEST_F(ManyMicrophones, AListenerIsToldWhenAVoiceMayBeHeldBack) {
  open(20);
  std::ranges::fill(levels, 75);
  std::fill_n(levels.begin(), 3, kLoud);
  talk_for(3s);
  EXPECT_EQ(nodes[3]->status(now).voices_capped, 0);
  std::fill_n(levels.begin(), 9, kLoud);
  talk_for(2s);
  EXPECT_GT(nodes[3]->status(now).voices_capped, 0);
}

TEST_F(ManyMicrophones, AllWhoBeginAtOnceAreSoonDownToAFew) {
  open(100);
  std::ranges::fill(levels, kNoise);
  talk_for(1s);
  talk_for(1s);
  EXPECT_EQ(guests.front().heard.size(), OwnVoices::kMostHeard + 1);
  for (const auto& [id, frames] : guests.front().heard) EXPECT_EQ(frames, kFramesInASecond);
}

TEST_F(ManyMicrophones, WhoeverHasLatelySpokenLosesNoFirstWord) {
  open(60);
  for (const bool is_first_turn : {true, false}) {
    for (const size_t speaker : {0, 20, 40}) {
      levels[speaker] = kNoise;
      talk_for(1s);
      levels[speaker] = kSilentLevel;
      run_for(3s);
      EXPECT_GE(heard_by_both(id_of(speaker)), kFramesInASecond - (is_first_turn ? 4 : 0)) << speaker;
    }
  }
}

TEST_F(ManyMicrophones, SpeechThatWasHeldBackIsNotMissedAndGoesOnOnceThereIsRoom) {
  open(30);
  levels[0] = levels[5] = kNoise;
  talk_for(1s);
  std::fill_n(levels.begin() + 10, OwnVoices::kMostHeard, kLoud);
  talk_for(1s);
  talk_for(1s);
  EXPECT_EQ(heard[id_of(0)] + heard[id_of(5)], 0U);

  std::fill_n(levels.begin() + 10, OwnVoices::kMostHeard, kSilentLevel);
  talk_for(4s);
  EXPECT_EQ(missed_speech, 0U);
  for (const size_t speaker : {0, 5})
    EXPECT_GE(heard_by_both(id_of(speaker)), 2 * kFramesInASecond) << speaker;
}

TEST_F(ManyMicrophones, FeedsThatGiveNoLevelShutOutNobodyWhoDoes) {
  open(30);
  for (size_t speaker = 10; speaker < 20; ++speaker) feeds[speaker] = Bytes(400, 1);
  talk_for(2s);
  levels[0] = levels[5] = kNoise + 20;
  talk_for(400ms);
  talk_for(2s);
  for (const size_t speaker : {0, 5})
    EXPECT_EQ(heard_by_both(id_of(speaker)), 2 * kFramesInASecond) << speaker;
}

TEST_F(ManyMicrophones, SilentFeedsShutOutNoFeedThatSpeaks) {
  open(30);
  are_feeds_measured = true;
  for (size_t speaker = 10; speaker < 24; ++speaker) feeds[speaker] = Bytes(70, 1);
  talk_for(2s);
  feeds[0] = Bytes(70, 1);
  levels[0] = kNoise;
  talk_for(400ms);
  talk_for(2s);
  EXPECT_EQ(heard_by_both(id_of(0)), 2 * kFramesInASecond);
}

TEST_F(ManyMicrophones, NobodySpeaksForAnothersMicrophone) {
  open(30);
  std::vector<SpeechLevel> claimed;
  for (size_t speaker = 10; speaker < 30; ++speaker) claimed.push_back({guest_of(speaker).pass.run, kLoud});
  levels[0] = kNoise;
  talk_for(1s);
  chair().insides().mesh.publish_levels(now, claimed);
  talk_for(1s);
  EXPECT_EQ(heard_by_both(id_of(0)), kFramesInASecond);
}

}  // namespace
}  // namespace tidemesh::test
