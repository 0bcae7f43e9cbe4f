#include "platform/filter.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "platform/clock.h"
#include "platform/descriptor.h"

namespace tidemesh {
namespace {

// In a group of its own, so that all of a pipeline can be killed.
Result<pid_t> start_shell(std::string command, const Fd& input, const Fd& output) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  std::string shell = "/bin/sh";
  std::string flag = "-c";
  const std::array<char*, 4> words{shell.data(), flag.data(), command.data(), nullptr};
  pid_t id = 0;
  const int error = posix_spawn(&id, shell.c_str(), &files, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return fail("it cannot be started ({})", std::generic_category().message(error));
  return id;
}

}  // namespace

Result<std::string> run_filter(const std::string& command, ByteView input, Duration patience,
                               size_t most_bytes) {
  // A file, since many programs seek in what they read.
  const Fd file{memfd_create("input", MFD_CLOEXEC)};
  std::array<int, 2> ends{};
  if (!file || pwrite(file.get(), input.data(), input.size(), 0) != std::ssize(input) ||
      pipe2(ends.data(), O_CLOEXEC) != 0)
    return fail("it cannot be started ({})", errno_text());
  const Fd reading{ends[0]};
  const Fd writing{ends[1]};
  const Result<pid_t> id = start_shell(command, file, writing);
  if (!id) return tl::unexpected{id.error()};

  std::string output;
  const auto read_some = [&](int wait_ms) {
    pollfd awaited{reading.get(), POLLIN, 0};
    std::array<char, 4096> piece{};
    const ssize_t count =
        poll(&awaited, 1, wait_ms) > 0 ? read(reading.get(), piece.data(), piece.size()) : 0;
    if (count > 0) output.append(piece.data(), static_cast<size_t>(count));
    return count > 0 && output.size() <= most_bytes;
  };
  int status = 0;
  const Instant until = host_now() + patience;
  while (waitpid(*id, &status, WNOHANG) == 0) {
    if (host_now() > until || output.size() > most_bytes) kill(-*id, SIGKILL);
    read_some(10);
  }
  while (read_some(0)) {
  }
  if (output.size() > most_bytes) return fail("it printed over {} bytes", most_bytes);
  if (status == 0) return output;
  if (WIFEXITED(status)) return fail("it ended with status {}", WEXITSTATUS(status));
  return host_now() > until ? fail("it took over {} s", patience / 1s)
                            : fail("it got signal {}", WTERMSIG(status));
}

}  // namespace tidemesh
