#include "media/record.h"

#include "platform/process.h"

namespace tidemesh::media {

Result<> run_record(const std::filesystem::path& api_socket, const RecordOptions& options) {
  if (options.file.extension() != ".mp4") return fail("a recording is an MP4 file; end its name with .mp4");
  return become_program("tidemesh-record",
                        {api_socket.string(), options.file.string(), options.grid ? "grid" : "spotlight",
                         std::to_string(options.height)});
}

}  // namespace tidemesh::media
