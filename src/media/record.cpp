#include "media/record.h"

#include "platform/process.h"

namespace tidemesh::media {

std::vector<std::string> recorders_arguments(const std::filesystem::path& api_socket,
                                             const RecordOptions& options) {
  return {api_socket.string(), options.file.string(), options.grid ? "grid" : "spotlight",
          std::to_string(options.height)};
}

Result<> run_record(const std::filesystem::path& api_socket, const RecordOptions& options) {
  if (is_stream_address(options.file.string())) {
    return StreamAddress::read(options.file.string(), kSinkSchemes)
        .and_then([&](const StreamAddress& address) {
          address.pass_to_next_program();
          return become_program(kRecorder,
                                recorders_arguments(api_socket, {"", options.grid, options.height}));
        });
  }
  if (options.file.extension() != ".mp4" && !options.is_live())
    return fail("end a recording's name with .mp4, or with .m3u8 for HLS, or give an rtmp:// address");
  return become_program(kRecorder, recorders_arguments(api_socket, options));
}

}  // namespace tidemesh::media
