#pragma once

#include "base/result.h"
#include "daemon/options.h"

// The commands that ask a running node something and print its answer.
namespace tidemesh {

enum class StatusFormat : uint8_t { text, json, prometheus };

Result<> print_status(const std::filesystem::path& socket, StatusFormat format);
Result<> print_invitation(const std::filesystem::path& socket, const std::string& guest_page);
Result<> print_pin(const std::filesystem::path& socket);
Result<> write_guest_page(const std::filesystem::path& file);
// Returns once the node has gone.
Result<> ask_to_leave(const std::filesystem::path& socket);
// Works without a running node too, but only other members can tell what a NAT really does.
Result<> check_network(const NodeOptions& options);

}  // namespace tidemesh
