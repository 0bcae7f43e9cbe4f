#pragma once

#include <CLI/App.hpp>

#include "daemon/options.h"
#include "meeting/deadline_kind.h"

// The flags that fill in NodeOptions. `options` must outlive the parsing.
namespace tidemesh {

// The shortest and the longest that a new meeting may have.
inline constexpr std::pair kDeadlinesMs{meeting::Deadline::kLeastMs, meeting::Deadline::kMostMs};

void add_network_flags(CLI::App& command, NodeOptions& options);
// For any command that runs a node; the network flags are among them.
void add_node_flags(CLI::App& command, NodeOptions& options);
void add_title_flag(CLI::App& command, NodeOptions& options, const char* help);
void add_meeting_flags(CLI::App& command, NodeOptions& options);

}  // namespace tidemesh
