#pragma once

#include <gmock/gmock.h>

#include <csignal>
#include <functional>

#include "client/client.h"

// Real processes for tests. Nothing here judges speed: waits are long, and end as soon as they can.
namespace tidemesh {

inline constexpr Duration kPatience = 60s;

bool eventually(const std::function<bool()>& condition);
std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view text);

class ScratchFolder {
 public:
  ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder();
  std::string operator/(std::string_view name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// A shell command in the background, with `tidemesh` on its path and an empty home. Killed when destroyed.
class Process {
 public:
  explicit Process(const std::string& command);
  Process(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  void signal(int number) const { kill(pid_, number); }
  int wait();  // its exit code, or 128 and the signal that ended it
  std::string out() const { return read_file(home_ / "out"); }
  std::string err() const { return read_file(home_ / "err"); }

 private:
  ScratchFolder home_;
  pid_t pid_;
};

struct Outcome {
  int exit_code;
  std::string out;
  std::string err;
};
Outcome run(const std::string& command);

// A node that has been started and answers at its socket.
class RunningNode : public Process {
 public:
  // Appends --state to `command`.
  RunningNode(const std::string& command, std::string state);

  Client connect() const;
  Status status() const { return connect().ask<Status>(api::GetStatus{}, kPatience).value(); }
  std::string invitation() const;
  bool comes_to_know(size_t members) const;
  Address listens_at() const;
  const std::string& state() const { return state_; }

 private:
  std::string state_;
};

// Keeps a node to loopback, away from the router and from other tests.
inline const std::string kLocal = " --listen 127.0.0.1:0 --no-port-mapping --no-page --cap-kbps 200000";
// So long that a busy machine makes no frame late.
inline const std::string kHost = "tidemesh host --deadline-ms 2000";

// A client with its camera on, whose frames can be checked at the far end.
class Camera {
 public:
  explicit Camera(const RunningNode& node, size_t frame_bytes = 3000);

  PeerId id() const { return id_; }
  // Publishes one frame, and waits for its number and for a frame's time.
  void film();
  // Films until `viewer` has played `count` more frames, and checks their bytes and their order.
  testing::AssertionResult is_seen_by(Client& viewer, int count = 10);

 private:
  Client client_;
  PeerId id_;
  size_t frame_bytes_;
  std::map<FrameNumber, Bytes> sent_;
};

}  // namespace tidemesh
