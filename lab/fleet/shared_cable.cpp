#include "fleet/shared_cable.h"

#include <sys/mman.h>
#include <unistd.h>

namespace tidemesh::lab {

Result<SharedCable> SharedCable::create() {
  Fd fd{memfd_create("tidemesh-lab-cable", MFD_CLOEXEC)};
  void* memory = ftruncate(fd.get(), sizeof(Cable)) == 0
                     ? mmap(nullptr, sizeof(Cable), PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) return fail("cannot share memory with the nodes: {}", errno_text());
  return SharedCable{std::move(fd),
                     {static_cast<Cable*>(memory), [](Cable* mapped) { munmap(mapped, sizeof *mapped); }}};
}

std::string SharedCable::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), fd.get()); }

}  // namespace tidemesh::lab
