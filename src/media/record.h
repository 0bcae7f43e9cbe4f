#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"
#include "media/stream_address.h"

namespace tidemesh::media {

struct RecordOptions {
  std::filesystem::path file;
  // --grid keeps all cameras in the picture; no gain was measured. Off, so that a spotlight or a shared
  // screen is large enough to read. Use it when the faces matter more. No journal entry covers the flag;
  // journal/recorder.md is about the recorder.
  bool grid = false;
  int height = 1080;
  std::optional<StreamAddress> address{};  // in place of a file

  // Others can watch it as it is made.
  bool is_live() const { return address || file.extension() == ".m3u8"; }
};

inline constexpr const char* kRecorder = "tidemesh-record";
std::vector<std::string> recorders_arguments(const std::filesystem::path& api_socket,
                                             const RecordOptions& options);

// `tidemesh record`: this process becomes tidemesh-record, from the same folder. It returns only on failure.
// The `file` may be a stream's address.
Result<> run_record(const std::filesystem::path& api_socket, const RecordOptions& options);

}  // namespace tidemesh::media
