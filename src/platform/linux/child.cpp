#include "platform/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "platform/descriptor.h"

namespace tidemesh {
namespace {

class Process : public Child {
 public:
  Process(pid_t id, Fd errors) : id_(id), errors_(std::move(errors)) {}
  ~Process() override { Process::ask_to_stop(); }

  void ask_to_stop() override {
    if (!succeeded_.has_value()) kill(id_, SIGTERM);
  }

  std::optional<bool> outcome() override {
    if (int status = 0; !succeeded_.has_value() && waitpid(id_, &status, WNOHANG) != 0)
      succeeded_ = status == 0;
    return succeeded_;
  }

  std::string take_complaints() override {
    std::string text(64 << 10, '\0');  // all that a pipe holds
    text.resize(static_cast<size_t>(std::max<ssize_t>(read(errors_.get(), text.data(), text.size()), 0)));
    return text;
  }

 private:
  pid_t id_;
  Fd errors_;
  std::optional<bool> succeeded_;
};

}  // namespace

Result<std::unique_ptr<Child>> Child::start(const std::string& name,
                                            const std::vector<std::string>& arguments) {
  std::error_code unknown;
  std::vector<std::string> words{
      std::filesystem::read_symlink("/proc/self/exe", unknown).replace_filename(name)};
  words.insert(words.end(), arguments.begin(), arguments.end());
  std::vector<char*> pointers(words.size() + 1);
  for (size_t place = 0; place < words.size(); ++place) pointers[place] = words[place].data();

  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return fail("cannot run {} ({})", name, errno_text());
  Fd reading{ends[0]};
  const Fd writing{ends[1]};
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&files, writing.get(), STDERR_FILENO);
  // Or it would keep the node's ports and its folder's lock.
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t id = 0;
  const int error = posix_spawn(&id, words.front().c_str(), &files, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) {
    return fail("cannot run {} ({}); install it beside tidemesh", words.front(),
                std::generic_category().message(error));
  }
  return std::make_unique<Process>(id, std::move(reading));
}

std::filesystem::path videos_folder() {
  const char* home = std::getenv("HOME");
  return std::filesystem::path{home ? home : "."} / "Videos";
}

}  // namespace tidemesh
