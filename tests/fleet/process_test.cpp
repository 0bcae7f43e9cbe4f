#include "fleet/process.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "fleet/peer_clock.h"

namespace tidemesh::lab {
namespace {

struct ProcessTest : testing::Test {
  ProcessTest() { std::filesystem::create_directory(folder); }
  ~ProcessTest() override { std::filesystem::remove_all(folder); }

  // The wall clock in seconds, as `date` reads it through the shim.
  int64_t date_by(const std::filesystem::path& clock_file) {
    const Fd shim = open_shim().value();
    std::filesystem::remove(folder / "log");
    Process date = Process::start({{"/bin/date", "+%s"},
                                   {fmt::format("LD_PRELOAD=/proc/self/fd/{}", shim.get()),
                                    fmt::format("{}={}", kClockErrorVariable, clock_file.string())},
                                   folder / "log"})
                       .value();
    while (!date.poll_end()) std::this_thread::sleep_for(1ms);
    int64_t seconds = 0;
    std::ifstream{folder / "log"} >> seconds;
    return seconds;
  }

  std::filesystem::path folder =
      std::filesystem::temp_directory_path() / fmt::format("process-test-{}", getpid());
};

TEST_F(ProcessTest, AnUnchangedProgramReadsTheWrongClockAndItsSteps) {
  PeerClock clock = PeerClock::create(folder / "clock", {.offset = 1000h}, 0s).value();
  EXPECT_NEAR(date_by(folder / "clock") - time(nullptr), 1000 * 3600, 600);
  clock.step_wall(-3000h);
  EXPECT_NEAR(date_by(folder / "clock") - time(nullptr), -2000 * 3600, 600);
}

TEST(ClockError, AReadingConvertsBackToTheMomentItWasTaken) {
  const ClockError clock{.origin = 5'000'000'000, .drift = 50e-6, .uptime_offset = -2'000'000'000};
  const int64_t an_hour_on = clock.origin + 3'600'000'000'000;
  EXPECT_NEAR(clock.reading_at(an_hour_on) - an_hour_on, -2'000'000'000 + 180'000'000, 1);
  EXPECT_NEAR(clock.uptime_when_it_read(clock.reading_at(an_hour_on)), an_hour_on, 2);
}

TEST_F(ProcessTest, APausedChildDoesNotOutliveALabThatIsKilled) {
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  const Fd watched{ends[0]};
  const pid_t lab = fork();
  if (lab == 0) {
    const Process child = Process::start({{"/bin/sleep", "600"}, {}, folder / "log"}).value();
    child.signal(SIGSTOP);
    raise(SIGKILL);
  }
  close(ends[1]);
  waitpid(lab, nullptr, 0);
  pollfd all_writers_gone{watched.get()};
  EXPECT_EQ(poll(&all_writers_gone, 1, 30'000), 1);
}

}  // namespace
}  // namespace tidemesh::lab
