#pragma once

#include <filesystem>

#include "base/result.h"

namespace tidemesh::media {

struct RecordOptions {
  std::filesystem::path file;
  bool grid = false;
  int height = 1080;
};

// `tidemesh record`: this process becomes tidemesh-record, from the same folder. It returns only on failure.
Result<> run_record(const std::filesystem::path& api_socket, const RecordOptions& options);

}  // namespace tidemesh::media
