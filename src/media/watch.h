#pragma once

#include "client/client.h"

namespace tidemesh::media {

// Either `ivf`, or one or both ports.
struct WatchOptions {
  std::string member;  // a name, or the start of an id
  bool ivf = false;    // VP8 or VP9, on standard output
  std::optional<uint16_t> video_port;
  std::optional<uint16_t> speech_port;
};

// Those whom a name, or the start of an id, may mean. Anybody can take another's id for a name, so a whole id
// means only that key, and the start of one means both.
std::vector<MemberStatus> matching(std::span<const MemberStatus> members, const std::string& wanted);

// `tidemesh watch`: passes one member's camera and microphone to another program, never with a frame whose
// reference was missed. It runs until that program stops reading, or the node stops. SIGPIPE is ignored.
Result<> run_watch(const std::filesystem::path& api_socket, const WatchOptions& options);

}  // namespace tidemesh::media
