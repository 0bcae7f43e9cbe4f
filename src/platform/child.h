#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"

namespace tidemesh {

// A program that is installed beside this one, and runs for it. Nothing here waits. Destroying it asks the
// program to stop.
class Child {
 public:
  static Result<std::unique_ptr<Child>> start(const std::string& name,
                                              const std::vector<std::string>& arguments);
  virtual ~Child() = default;

  virtual void ask_to_stop() = 0;
  // Whether it has succeeded. Nothing while it runs.
  virtual std::optional<bool> outcome() = 0;
  // What it has written to standard error since the last call.
  virtual std::string take_complaints() = 0;
};

// Where its user keeps videos. It may not exist yet.
std::filesystem::path videos_folder();

}  // namespace tidemesh
