#pragma once

#include <sched.h>
#include <sys/mount.h>

#include "daemon/process.h"

namespace tidemesh {

// Moves this process to an empty network and an empty /run of its own. Whatever a test then builds there
// can reach nothing outside, and is gone when the test is.
inline Result<> enter_own_namespaces() {
  if (unshare(CLONE_NEWNET | CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("none", "/run", "tmpfs", 0, nullptr) != 0) {
    return fail("no right to make namespaces ({}); run as root for this test", errno_text());
  }
  if (run("ip link set lo up").exit_code != 0) return fail("this test needs iproute2");
  return {};
}

}  // namespace tidemesh
