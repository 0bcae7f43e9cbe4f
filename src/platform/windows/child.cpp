#include "platform/child.h"

namespace tidemesh {

Result<std::unique_ptr<Child>> Child::start(const std::string& name, const std::vector<std::string>&) {
  return fail("there is no {} for Windows; ask a member on Linux to run it", name);
}

std::filesystem::path videos_folder() {
  const char* home = std::getenv("USERPROFILE");
  return std::filesystem::path{home ? home : "."} / "Videos";
}

}  // namespace tidemesh
