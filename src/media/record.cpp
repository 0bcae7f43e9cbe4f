#include "media/record.h"

#include "client/posix.h"

namespace tidemesh::media {

Result<> run_record(const std::filesystem::path& api_socket, const RecordOptions& options) {
  if (options.file.extension() != ".mp4") return fail("a recording is an MP4 file; end its name with .mp4");
  std::error_code unknown;
  const std::filesystem::path program =
      std::filesystem::read_symlink("/proc/self/exe", unknown).replace_filename("tidemesh-record");
  execl(program.c_str(), program.c_str(), api_socket.c_str(), options.file.c_str(),
        options.grid ? "grid" : "spotlight", std::to_string(options.height).c_str(), nullptr);
  return fail("cannot run {} ({}); install it beside tidemesh", program.native(), errno_text());
}

}  // namespace tidemesh::media
