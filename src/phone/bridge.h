#pragma once

#include <atomic>

#include "media/phone.h"

namespace tidemesh::phone {

// Takes calls until `stop` is set. It outlasts its node and its provider.
Result<> run_bridge(const std::filesystem::path& api_socket, const media::PhoneOptions& options,
                    const std::atomic<bool>& stop);

}  // namespace tidemesh::phone
