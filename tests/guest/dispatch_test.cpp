#include "guest/dispatch.h"

#include <gmock/gmock.h>

namespace tidemesh::guest {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Rate kPace = Rate::from_kbps(8000);

class AHostsQueue : public testing::Test {
 protected:
  void add(uint32_t guest, Track track, Duration left, size_t lesser_tiles = 0) {
    const StreamId stream = stream_of(RunTag{1}, track);
    const Bytes sealed(100);
    const DatedFrame dated{{header_of(stream, 0, {}, sealed.size()), sealed}, {}};
    dispatch.add(now, now + left, std::make_shared<Dispatch::Frame>(Dispatch::Frame{stream, now, dated}),
                 {&guest, 1}, lesser_tiles);
  }
  std::vector<uint32_t> served() {
    std::vector<uint32_t> guests;
    while (const std::optional<Dispatch::Job> job = dispatch.poll(now, kPace))
      guests.push_back(job->guests.front());
    return guests;
  }

  Instant now{10s};
  Dispatch dispatch;
};

TEST_F(AHostsQueue, SendsSpeechFirstAndThenTheSpeakerUnlessAThumbnailIsFarMoreHurried) {
  add(1, Track::thumbnail, 50ms);
  add(2, Track::video, 55ms);
  add(3, Track::speech, 100ms);
  add(4, Track::thumbnail, 10ms);
  EXPECT_THAT(served(), ElementsAre(3, 4, 2, 1));
}

TEST_F(AHostsQueue, HoldsPicturesButNotSpeechWhileTheTransportHasEnough) {
  dispatch.note_handed(now, 20'000);
  add(1, Track::video, 50ms);
  add(2, Track::speech, 50ms);
  EXPECT_THAT(served(), ElementsAre(2));
  dispatch.note_sent(now, 15'000, true);
  EXPECT_THAT(served(), IsEmpty());
  dispatch.note_sent(now, 4500, true);
  EXPECT_THAT(served(), ElementsAre(1));
}

TEST_F(AHostsQueue, DropsThumbnailsThatHaveWaitedOnceItStands) {
  add(1, Track::video, 1s);
  add(2, Track::thumbnail, 1s);
  now += 300ms;
  add(3, Track::thumbnail, 1s);
  EXPECT_THAT(served(), ElementsAre(1, 3));
}

TEST_F(AHostsQueue, DropsTheLastTilesOfAListBeforeItsFirst) {
  add(1, Track::video, 1s);
  now += 250ms;
  add(2, Track::thumbnail, 1s, 0);
  add(3, Track::thumbnail, 1s, 10);
  now += 60ms;
  EXPECT_THAT(served(), ElementsAre(1, 3));
}

TEST_F(AHostsQueue, DoesNotWaitForWhatTheTransportHasDropped) {
  dispatch.note_handed(now, 20'000);
  add(1, Track::video, 50ms);
  EXPECT_THAT(served(), IsEmpty());
  now = dispatch.next_wake(kPace);
  EXPECT_LT(now, Instant{10s + 20ms});
  EXPECT_THAT(served(), ElementsAre(1));
}

}  // namespace
}  // namespace tidemesh::guest
