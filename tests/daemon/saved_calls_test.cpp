#include "daemon/store/saved_calls.h"

#include <gtest/gtest.h>

#include <thread>

#include "daemon/store/state_folder.h"

namespace tidemesh {
namespace {

class SavedCalls : public testing::Test {
 protected:
  static constexpr int64_t kMorning = 1'800'000'000;
  ~SavedCalls() override { std::filesystem::remove_all(state); }

  // One run of a node, which sees one second of a call.
  void attend(uint8_t meeting, int64_t at, uint32_t people) const {
    overview::Timeline timeline;
    const CallKeeper keeper{state, Seed{meeting}, timeline};
    timeline.add(at, {.totals = {.people = people, .receiving = people}});
  }

  const std::filesystem::path state =
      std::filesystem::temp_directory_path() / PeerId{fresh_seed()}.to_string();
};

TEST_F(SavedCalls, GoOnThroughARestartButNotIntoAnotherDayOrMeeting) {
  attend(1, kMorning, 5);
  attend(1, kMorning + 60, 7);
  attend(2, kMorning + 120, 3);
  attend(1, kMorning + 86'400, 9);
  std::vector<uint64_t> people;
  for (const overview::Timeline& call : read_saved_calls(state, Seed{1}, "", 10).calls)
    people.push_back(call.all.people);
  EXPECT_EQ(people, (std::vector<uint64_t>{9, 5 + 7}));
  EXPECT_EQ(read_saved_calls(state, Seed{2}, "", 1).calls.at(0).all.people, 3);
  EXPECT_TRUE(read_saved_calls(state, Seed{3}, "", 1).calls.empty());
}

TEST_F(SavedCalls, KeepTheirOrderThoughAClockWasAhead) {
  attend(1, kMorning + 2'600'000, 5);
  attend(1, kMorning, 7);
  attend(1, kMorning + 60, 1);
  EXPECT_EQ(read_saved_calls(state, Seed{1}, "", 1).calls.at(0).all.people, 7 + 1);
}

TEST_F(SavedCalls, ThatAreDamagedAreNamedAndLeftAlone) {
  attend(1, kMorning, 5);
  const std::filesystem::path file = *std::filesystem::directory_iterator{state / "calls"};
  std::filesystem::resize_file(file, 40);
  attend(1, kMorning + 60, 7);
  ASSERT_EQ(read_saved_calls(state, Seed{1}, "", 10).calls.size(), 1);
  EXPECT_EQ(read_saved_calls(state, Seed{1}, "", 10).unreadable, std::vector{file});
  EXPECT_EQ(std::filesystem::file_size(file), 40);
}

// What is on the disk meanwhile is what a crash would leave.
TEST_F(SavedCalls, LackTheirEndOnlyWhileTheyAreUnderWayAndTheirNodeHasNotBeenStopped) {
  const auto is_saved_as = [&](bool whole) {
    const std::vector<overview::Timeline> calls = read_saved_calls(state, Seed{1}, "", 1).calls;
    return !calls.empty() && calls[0].verdict().is_whole() == whole;
  };
  {
    overview::Timeline timeline;
    CallKeeper keeper{state, Seed{1}, timeline};
    for (const uint32_t receiving : {5, 0, 5}) {
      timeline.add(kMorning, {.totals = {.people = 5, .receiving = receiving}});
      for (int tries = 0; !is_saved_as(receiving == 0); ++tries) {
        ASSERT_LT(tries, 3000) << receiving;
        keeper.tend(Instant{});
        std::this_thread::sleep_for(10ms);
      }
    }
  }
  EXPECT_TRUE(is_saved_as(true));
}

TEST_F(SavedCalls, ShowACrashInAPauseAsNoMoreThanAHitch) {
  overview::Timeline timeline;
  CallKeeper keeper{state, Seed{1}, timeline};
  const auto ran_until = [&] {
    const std::vector<overview::Timeline> calls = read_saved_calls(state, Seed{1}, "", 1).calls;
    return calls.empty() ? 0 : calls[0].ran_until;
  };
  timeline.add(kMorning, {.totals = {.people = 5, .receiving = 5}});
  for (const int second : {1, 7}) {
    timeline.add(kMorning + second, {.totals = {.people = 5}});
    for (int tries = 0; ran_until() != kMorning + second; ++tries) {
      ASSERT_LT(tries, 3000) << second;
      keeper.tend(Instant{} + second * 1s);
      std::this_thread::sleep_for(10ms);
    }
  }
}

TEST_F(SavedCalls, KeepWhoWasSilentAtTheirEnd) {
  attend(1, kMorning, 5);
  {
    overview::Timeline timeline;
    const CallKeeper keeper{state, Seed{1}, timeline};
    for (int64_t second = 1; second < 20; ++second)
      timeline.add_silent(kMorning + second, std::array{meeting::Silent{PeerId{{7}}, "Ben"}});
  }
  EXPECT_EQ(read_saved_calls(state, Seed{1}, "", 1).calls.at(0).silences_that_count().at(0).name, "Ben");
}

}  // namespace
}  // namespace tidemesh
