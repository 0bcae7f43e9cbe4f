#pragma once

#include <atomic>
#include <filesystem>

#include "base/rate.h"
#include "media/stream_address.h"

namespace tidemesh::recorder {

// `tidemesh publish ADDRESS`: makes a stream this node's camera, thumbnail and microphone. It succeeds only
// if `stop` ends it, and nothing was lost until then.
Result<> ingest(const std::filesystem::path& api_socket, const media::StreamAddress& address, bool accepts,
                Rate rate, const std::atomic<bool>& stop);

}  // namespace tidemesh::recorder
