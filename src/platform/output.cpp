#include "platform/output.h"

#include <cstdio>
#include <system_error>

#include "platform/descriptor.h"
#include "platform/process.h"

namespace tidemesh {
namespace {

tl::unexpected<Error> unwritten(const std::string& why) {
  return fail("cannot write to standard output ({}), so what is there is not complete", why);
}

}  // namespace

Result<> flush_output() {
  if (std::fflush(stdout) != 0) return unwritten(errno_text());
  if (std::ferror(stdout)) return unwritten("is the disk full?");
  return {};
}

Result<> save_output() {
  return flush_output().and_then([]() -> Result<> {
    if (!sync_output()) return unwritten(errno_text());
    return {};
  });
}

Result<> with_checked_output(const std::function<Result<>()>& command) {
  try {
    return command().and_then(flush_output);
  } catch (const std::system_error& error) {  // from fmt::print
    if (!std::ferror(stdout) && !std::ferror(stderr)) throw;
    return unwritten(error.code().message());
  }
}

}  // namespace tidemesh
