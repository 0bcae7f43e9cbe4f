#include "recorder/aftermath.h"

#include <gmock/gmock.h>

#include "recorder/gaps.h"

namespace tidemesh::recorder {
namespace {

const PeerId kSpeaker{{1}};
constexpr Instant kEnd{100s};

// The speaker has no link to this node. Statuses come a second apart, from `first` on.
Losses found_if_the_stream_fails_at(Instant fails_at, Instant first) {
  Status status{.joined = true, .links = 1, .streams = {{kSpeaker, Track::speech, StreamState::playing}}};
  Aftermath aftermath{kEnd, status};
  Gaps gaps{first};
  for (Instant now = first; !aftermath.is_over(); now += 1s) {
    if (now >= fails_at) status.streams[0].state = StreamState::unreachable;
    gaps.take_turn(now);
    gaps.note_status(status, {});
    aftermath.note_status(now, status);
  }
  return aftermath.before_the_end(gaps.take());
}

TEST(TheAftermath, ShowsASpeakerWhoCrashedJustBeforeTheEnd) {
  for (Duration phase{}; phase < 1s; phase += 100ms) {
    for (const Duration shows_after : {0ms, 700ms, 1300ms})
      EXPECT_THAT(found_if_the_stream_fails_at(kEnd + shows_after, kEnd + phase), testing::SizeIs(1));
    EXPECT_THAT(found_if_the_stream_fails_at(kNever, kEnd + phase), testing::IsEmpty());
  }
}

TEST(TheAftermath, LeavesOutWhatWasLostAfterTheEnd) {
  const Losses found{{kSpeaker, Loss::missed_speech, kEnd + 100ms, kEnd + 1s},
                     {kSpeaker, Loss::missed_video, kEnd - 1s, kEnd + 1s}};
  EXPECT_THAT(Aftermath(kEnd, {}).before_the_end(found), testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::recorder
