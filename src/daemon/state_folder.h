#pragma once

#include <filesystem>

#include "base/random.h"
#include "base/result.h"
#include "client/posix.h"
#include "wire/invitation.h"

namespace tidemesh {

Seed fresh_seed();

// What a node remembers between runs: who it is, and how to find its meeting again. Private to the user, and
// locked against a second node. A file is replaced whole or not at all, whenever the process or the power
// dies.
//
// A call matters more than any of this, so a full disk or a damaged file costs a warning and nothing else.
class StateFolder {
 public:
  // Fails if the folder is not this user's to write, or another node has it.
  static Result<StateFolder> open(const std::filesystem::path& path);

  // Each is made and stored if it is missing. A damaged one is first put aside.
  Seed identity() { return secret("identity"); }
  std::string page_token();

  Result<Invitation> load_meeting() const;
  // Waits for the disk. A different meeting that was stored is kept as `meeting.previous`.
  void save_meeting(const Invitation& meeting);

 private:
  StateFolder(std::filesystem::path path, Fd folder) : path_(std::move(path)), folder_(std::move(folder)) {}

  Seed secret(const std::string& name);
  std::optional<std::string> read(const std::string& name) const;
  void write(const std::string& name, const std::string& line);
  void put_aside(const std::string& name, const std::string& suffix);

  std::filesystem::path path_;
  Fd folder_;  // holds the lock; closed if the disk had no room even for the folder
  bool warned_of_failure_ = false;
};

}  // namespace tidemesh
