#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tidemesh::lab {

struct Invocation {
  std::vector<std::string> words;      // the program's path, then its arguments
  std::vector<std::string> variables;  // "NAME=value", on top of this process's own
  std::filesystem::path log;           // takes all that it prints
};

struct ProcessUsage {
  Duration cpu{};
  uint64_t peak_rss_bytes = 0;
  Duration kernel{};     // the part of `cpu` that is the system's
  Duration disk_wait{};  // none where the kernel does not count it
  Duration core_wait{};  // up to the last take_waits()
};

// The turns that a process's main thread has had on a core, and how long it stood in line for them.
struct CoreWaits {
  uint64_t turns = 0;
  Duration waited{};
};

// A child that cannot be left behind. It is killed when this is destroyed, and by the kernel if the thread
// that started it ends first, even by SIGKILL. It runs at a lower priority than the lab, which keeps its
// time.
class Process {
 public:
  static Result<Process> start(const Invocation& invocation);
  Process(Process&& other) noexcept : pid_(std::exchange(other.pid_, 0)), waits_taken_(other.waits_taken_) {}
  ~Process();

  pid_t pid() const { return pid_; }
  void signal(int number) const;
  // How it ended, in words. Given once, when it has.
  std::optional<std::string> poll_end();
  std::optional<ProcessUsage> usage() const;
  // Since the last call. None where the kernel does not count them.
  CoreWaits take_waits();

 private:
  explicit Process(pid_t pid) : pid_(pid) {}
  pid_t pid_;  // zero once it has been reaped, and may be somebody else's
  CoreWaits waits_taken_;
};

// This process's own.
ProcessUsage own_usage();
// The number after `key` in a file such as /proc/meminfo, in bytes.
uint64_t read_kilobytes(const std::filesystem::path& file, std::string_view key);

}  // namespace tidemesh::lab
