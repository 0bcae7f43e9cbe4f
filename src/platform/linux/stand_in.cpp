#include "platform/stand_in.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "platform/descriptor.h"

namespace tidemesh {
namespace {

class Forked final : public StandIn {
 public:
  Forked(pid_t id, Fd line) : id_(id), line_(std::move(line)) {}
  ~Forked() override {
    kill(id_, SIGKILL);
    waitpid(id_, nullptr, 0);
  }

  void show_life() override { send(line_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

 private:
  pid_t id_;
  Fd line_;
};

[[noreturn]] void stand_by(int line, Duration patience, const std::function<void()>& act) {
  setsid();  // Ctrl-Z pauses a whole group
  // Whoever reads the output waits for its end.
  dup2(line, STDIN_FILENO);
  close_range(STDOUT_FILENO, ~0U, 0);
  for (std::array<char, 256> signs{};;) {
    pollfd awaited{STDIN_FILENO, POLLIN, 0};
    const int ready = poll(&awaited, 1, static_cast<int>(patience / 1ms));
    if (ready == 0) act();
    if (ready > 0 && read(STDIN_FILENO, signs.data(), signs.size()) <= 0) _exit(0);
  }
}

}  // namespace

std::unique_ptr<StandIn> StandIn::start(Duration patience, const std::function<void()>& act) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return nullptr;
  Fd own{ends[0]};
  const Fd other{ends[1]};
  const pid_t id = fork();
  if (id == 0) stand_by(other.get(), patience, act);
  return id < 0 ? nullptr : std::make_unique<Forked>(id, std::move(own));
}

}  // namespace tidemesh
