// Promise 2, held against random lives of a source and a receiver. The checks use the true times.

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>

#include "base/random.h"
#include "playout/playout.h"

namespace tidemesh {
namespace {

constexpr Duration kDeadline = 150ms;
constexpr Duration kUncertainty = 8ms;

struct Arrival {
  PlayFrame frame;
  Duration since_previous;
};

// What the network does to a source's frames, and what it remembers of them.
struct Call {
  std::multimap<Instant, Arrival> arrivals;
  std::map<std::pair<StreamId, FrameNumber>, Instant> truly_sent;

  // With `wild`, the source restarts within milliseconds, clocks are off, and frames are lost or late.
  Call(Random& random, bool wild) {
    StreamId stream = stream_of(RunTag{1}, Track::video);
    Instant now{20ms};
    for (FrameNumber i = 0, number = 0; i < 400; ++i, ++number) {
      const Duration gap = from_ms(random.between(1, 40));
      now += gap;
      if (wild && random.chance(0.03)) {
        stream = stream_of(RunTag{static_cast<uint32_t>(random() >> 33)}, Track::video);
        number = 0;
      }
      truly_sent[{stream, number}] = now;
      for (int copies = wild ? random.below(3) : 1; copies > 0; --copies) {
        const Instant guess = now + from_ms(wild ? random.between(-1, 1) * to_ms(kUncertainty) : 0);
        const PlayFrame frame{.stream = stream,
                              .number = number,
                              .sent_at = guess,
                              .play_by = guess - kUncertainty + kDeadline};
        arrivals.emplace(now + from_ms(random.between(0, wild ? 200 : 135)), Arrival{frame, gap});
      }
    }
  }
};

// The application's side: it sees events, and nothing else.
struct Viewer {
  const Call& call;
  Instant last_sent = kLongAgo;
  std::map<StreamId, uint64_t>
      expected{};  // the next number to be accounted for, in this run of the receiver
  size_t played = 0;

  void read(Instant now, std::deque<Event>& events) {
    for (const Event& event : std::exchange(events, {})) {
      if (const auto* missed = std::get_if<MissedFrames>(&event)) {
        account(missed->stream, missed->first, missed->last);
        continue;
      }
      const auto& frame = std::get<PlayFrame>(event);
      const Instant sent = call.truly_sent.at({frame.stream, frame.number});
      RC_ASSERT(sent > last_sent);
      RC_ASSERT(now <= frame.play_by && frame.play_by <= sent + kDeadline);
      account(frame.stream, frame.number, frame.number);
      last_sent = sent;
      ++played;
    }
  }

  void account(StreamId stream, FrameNumber first, FrameNumber last) {
    RC_ASSERT(first <= last && expected.try_emplace(stream, first).first->second == first);
    expected[stream] = uint64_t{last} + 1;
  }
};

void wake_until(Instant end, Playout& playout, Viewer& viewer, std::deque<Event>& events) {
  for (Instant now = playout.next_wake(); now < end; now = playout.next_wake()) {
    playout.handle_timeout(now);
    RC_ASSERT(playout.next_wake() > now);
    viewer.read(now, events);
  }
}

TEST(Promise, InOrderNeverLateAndAllAccountedForWhateverHappens) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    Random random{seed};
    const Call call{random, true};
    Viewer viewer{call};
    std::deque<Event> events;
    std::optional<Playout> playout{std::in_place, events, kDeadline, Instant{}};
    for (const auto& [now, arrival] : call.arrivals) {
      const bool overslept = random.chance(0.1);
      if (!overslept) wake_until(now, *playout, viewer, events);
      if (random.chance(0.02)) playout->stop(arrival.frame.stream);
      if (random.chance(0.05)) playout->skip(now, arrival.frame.stream, arrival.frame.number - 1);
      viewer.read(now, events);
      if (random.chance(0.01)) {
        playout.emplace(events, kDeadline, now);
        viewer.expected.clear();
      }
      playout->offer(now, arrival.frame, arrival.since_previous);
      viewer.read(now, events);
    }
    RC_ASSERT(viewer.played > 0u);
  }));
}

TEST(Promise, ReorderingAloneLosesNoFrameOnceTheWatchHasBegun) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    Random random{seed};
    const Call call{random, false};
    Viewer viewer{call};
    std::deque<Event> events;
    Playout playout{events, kDeadline, Instant{}};
    for (const auto& [now, arrival] : call.arrivals) {
      wake_until(now, playout, viewer, events);
      playout.offer(now, arrival.frame, arrival.since_previous);
      viewer.read(now, events);
    }
    RC_ASSERT(viewer.played == call.truly_sent.size() - call.arrivals.begin()->second.frame.number);
  }));
}

}  // namespace
}  // namespace tidemesh
