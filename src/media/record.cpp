#include "media/record.h"

#include "platform/process.h"

namespace tidemesh::media {

std::vector<std::string> recorders_arguments(const std::filesystem::path& api_socket,
                                             const RecordOptions& options) {
  return {api_socket.string(), options.file.string(), options.grid ? "grid" : "spotlight",
          std::to_string(options.height)};
}

Result<> run_record(const std::filesystem::path& api_socket, const RecordOptions& options) {
  if (options.file.extension() != ".mp4") return fail("a recording is an MP4 file; end its name with .mp4");
  return become_program(kRecorder, recorders_arguments(api_socket, options));
}

}  // namespace tidemesh::media
