#include "platform/overflow_watch.h"

#include <fmt/format.h>

#include <utility>

namespace tidemesh {

std::optional<std::string> OverflowWatch::poll(Instant now, int socket) {
  if (now < look_at_) return std::nullopt;
  const Overflow overflow = overflow_of(socket);
  const uint64_t dropped = overflow.datagrams - std::exchange(told_, overflow.datagrams);
  look_at_ = now + (dropped == 0 ? 1s : 60s);
  if (dropped == 0) return std::nullopt;
  const std::string advice =
      overflow.buffer_bytes < asked_bytes_
          ? fmt::format("raise the system's limit with `sudo sysctl net.core.rmem_max={}`, and start again",
                        asked_bytes_)
          : "this computer is too busy, or the program was paused";
  return fmt::format("{} datagrams were lost, since a receive buffer of {} kB was full; {}", dropped,
                     overflow.buffer_bytes / 1024, advice);
}

}  // namespace tidemesh
