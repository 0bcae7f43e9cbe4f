#include "platform/filter.h"

namespace tidemesh {

Result<std::string> run_filter(const std::string&, ByteView, Duration, size_t) {
  return fail("Tidemesh for Windows cannot run it; ask a member on Linux");
}

}  // namespace tidemesh
