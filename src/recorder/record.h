#pragma once

#include <atomic>

#include "media/record.h"

namespace tidemesh::recorder {

// Records the node's meeting, which everybody is told first, until `stop` is set or the node stops.
Result<> record(const std::filesystem::path& api_socket, const media::RecordOptions& options,
                const std::atomic<bool>& stop);

}  // namespace tidemesh::recorder
