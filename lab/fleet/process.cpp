#include "fleet/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>

#include "platform/clock.h"
#include "platform/descriptor.h"

namespace tidemesh::lab {
namespace {

constexpr int kNicerBy = 10;
constexpr int kCouldNotStart = 127;

std::vector<char*> pointers_to(const std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (const std::string& word : words) pointers.push_back(const_cast<char*>(word.c_str()));
  return pointers;
}

std::vector<char*> environment_with(const std::vector<std::string>& variables) {
  std::vector<char*> all = pointers_to(variables);
  for (char** entry = environ; *entry; ++entry) {
    const std::string_view name{*entry, std::strcspn(*entry, "=") + 1};
    const auto replaces = [&](const std::string& variable) { return variable.starts_with(name); };
    if (std::ranges::none_of(variables, replaces)) all.push_back(*entry);
  }
  all.push_back(nullptr);
  return all;
}

// Runs in the parent's memory, so it makes system calls and nothing else.
[[noreturn]] void become(char** words, char** environment, int log, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kCouldNotStart);
  setpgid(0, 0);  // Ctrl-C is for the lab alone
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNicerBy);
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execve(words[0], words, environment);
  _exit(kCouldNotStart);
}

// fork() would copy the lab's page tables and stall the switch; posix_spawn() cannot ask for a death signal.
[[gnu::noinline]] pid_t spawn(char** words, char** environment, int log) {
  const pid_t parent = getpid();
  const pid_t child = vfork();
  if (child == 0) become(words, environment, log, parent);
  return child;
}

std::optional<ProcessUsage> usage_of(pid_t pid) {
  clockid_t cpu_clock;
  timespec cpu;
  if (clock_getcpuclockid(pid, &cpu_clock) != 0 || clock_gettime(cpu_clock, &cpu) != 0) return std::nullopt;
  // The fields of proc(5) after the program's name, which may have spaces, begin with the third.
  std::string line;
  std::getline(std::ifstream{fmt::format("/proc/{}/stat", pid)}, line);
  std::istringstream rest{line.substr(line.rfind(')') + 1)};
  const std::vector<std::string> fields{std::istream_iterator<std::string>{rest}, {}};
  if (fields.size() < 42 - 2) return std::nullopt;
  const auto ticks = [&](size_t field) {
    return Duration{1s} * std::stoll(fields[field - 3]) / sysconf(_SC_CLK_TCK);
  };
  return ProcessUsage{to_duration(cpu), read_kilobytes(fmt::format("/proc/{}/status", pid), "VmHWM:"),
                      ticks(15), ticks(42)};
}

}  // namespace

Result<Process> Process::start(const Invocation& invocation) {
  const Fd log{open(invocation.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600)};
  if (!log) return fail("cannot write {}: {}", invocation.log.string(), errno_text());
  std::vector<char*> words = pointers_to(invocation.words);
  words.push_back(nullptr);
  const pid_t pid = spawn(words.data(), environment_with(invocation.variables).data(), log.get());
  if (pid < 0) return fail("cannot start {}: {}", invocation.words.front(), errno_text());
  return Process{pid};
}

Process::~Process() {
  signal(SIGKILL);
  while (pid_ && waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
}

void Process::signal(int number) const {
  if (pid_) kill(pid_, number);
}

std::optional<std::string> Process::poll_end() {
  int status = 0;
  if (!pid_ || waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  pid_ = 0;
  return WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : fmt::format("exit code {}", WEXITSTATUS(status));
}

std::optional<ProcessUsage> Process::usage() const {
  std::optional<ProcessUsage> used = pid_ ? usage_of(pid_) : std::nullopt;
  if (used) used->core_wait = waits_taken_.waited;
  return used;
}

CoreWaits Process::take_waits() {
  std::ifstream counts{fmt::format("/proc/{}/schedstat", pid_)};
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  uint64_t turns = 0;
  if (!(counts >> ran_ns >> waited_ns >> turns)) return {};
  const CoreWaits before = std::exchange(waits_taken_, {turns, Duration{waited_ns / 1000}});
  return {turns - before.turns, waits_taken_.waited - before.waited};
}

ProcessUsage own_usage() { return usage_of(getpid()).value_or(ProcessUsage{}); }

uint64_t read_kilobytes(const std::filesystem::path& file, std::string_view key) {
  std::ifstream in{file};
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with(key)) return std::strtoull(line.c_str() + key.size(), nullptr, 10) * 1024;
  }
  return 0;
}

}  // namespace tidemesh::lab
