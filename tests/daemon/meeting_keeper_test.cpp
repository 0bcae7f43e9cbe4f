#include "daemon/store/meeting_keeper.h"

#include <sys/inotify.h>

#include <semaphore>

#include "daemon/process.h"

namespace tidemesh {
namespace {

// How often a file of that name has been put in its place.
int count_writes(const Fd& watch, std::string_view name) {
  alignas(inotify_event) char events[16384];
  const ssize_t size = read(watch.get(), events, sizeof events);
  int writes = 0;
  for (ssize_t at = 0; at < size;) {
    const auto* event = reinterpret_cast<const inotify_event*>(events + at);
    writes += event->len > 0 && event->name == name;
    at += sizeof *event + event->len;
  }
  return writes;
}

TEST(MeetingKeeper, AFileThatChangesOftenBehindHurriedWritesIsWrittenOnceAfterThem) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  Result<StateFolder> folder = StateFolder::open(path);
  ASSERT_TRUE(folder);
  const Instant now{100s};
  const Invitation meeting{.secret = {7}, .deadline = 150ms};
  Node node{{.identity = {1}, .entropy = Seed{2}, .invitation = meeting}, now};
  std::counting_semaphore<> written{0};
  MeetingKeeper keeper{*folder, node, meeting, [&] { written.release(); }};
  const Fd watch{inotify_init1(IN_NONBLOCK)};
  // Both halves of each rename are watched, since like events in a row would be merged.
  ASSERT_GE(inotify_add_watch(watch.get(), (path + "/store").c_str(), IN_MOVE), 0);

  for (int change = 1; change <= 10; ++change) {
    keeper.look_around(now, {.name = fmt::format("Ada {}", change)}, {});
    keeper.ask_for_write();
    keeper.tend(now);
    written.acquire();
  }
  EXPECT_EQ(count_writes(watch, "name"), 0);
  ASSERT_TRUE(keeper.finish(now, [&] { written.acquire(); }));
  EXPECT_EQ(count_writes(watch, "name"), 1);
  EXPECT_EQ(folder->load_name(), "Ada 10");
}

}  // namespace
}  // namespace tidemesh
