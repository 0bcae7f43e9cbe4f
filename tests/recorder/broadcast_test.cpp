#include "recorder/broadcast.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

namespace tidemesh::recorder {
namespace {

using testing::HasSubstr;

constexpr Box kSmall{0, 0, 64, 36};

// It takes nothing while it is held.
struct FalseOutlet : Outlet {
  std::string name() const override { return "the server"; }
  const char* advice() const override { return "try again"; }
  const char* muxer() const override { return "null"; }
  int open(AVFormatContext& format) override {
    return opening < 0 ? opening : avformat_write_header(&format, nullptr);
  }
  int trouble() const override {
    if (held.valid()) held.wait();
    return writing;
  }
  int close(AVFormatContext& /*format*/, Duration /*patience*/) override { return closing; }

  int opening = 0;
  int writing = 0;
  int closing = 0;
  std::shared_future<void> held;
};

class ABroadcast : public testing::Test {
 protected:
  Result<> play(Duration patience = 1min) {
    return Broadcast::create(std::move(outlet), kSmall, stop, patience)
        .and_then([](std::unique_ptr<Broadcast> broadcast) {
          Result<> done;
          for (Duration at = 0s; done && at < 1s; at += Movie::kPictureInterval) {
            done = broadcast->add_picture({kSmall.width, kSmall.height}, at).and_then([&] {
              return broadcast->add_sound(std::array<float, Movie::kSamplesPerRun>{});
            });
          }
          return done.and_then([&] { return broadcast->finish(); });
        });
  }

  std::unique_ptr<FalseOutlet> outlet = std::make_unique<FalseOutlet>();
  std::atomic<bool> stop = false;
};

TEST_F(ABroadcast, SucceedsOnceItsOutletHasAll) { EXPECT_TRUE(play()); }

TEST_F(ABroadcast, FailsIfItsOutletRefuses) {
  outlet->opening = AVERROR(ECONNREFUSED);
  EXPECT_THAT(play().error().message, HasSubstr("cannot stream to the server (Connection refused)"));
}

TEST_F(ABroadcast, FailsIfAWriteDoes) {
  outlet->writing = AVERROR(ENOSPC);
  EXPECT_THAT(play().error().message, HasSubstr("has broken off (No space left"));
}

TEST_F(ABroadcast, FailsIfItsEndIsNotConfirmed) {
  outlet->closing = AVERROR(ETIMEDOUT);
  EXPECT_THAT(play().error().message, HasSubstr("did not confirm"));
}

TEST_F(ABroadcast, GivesUpOnAnOutletThatNeverReturns) {
  std::promise<void> release;
  outlet->held = release.get_future().share();
  EXPECT_THAT(play(1s).error().message, HasSubstr("1 s behind"));
}

}  // namespace
}  // namespace tidemesh::recorder
