#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/datagram.h"
#include "base/rate.h"

namespace tidemesh {

// Datagrams that meet on a line leave it back to back, so the quickest that one has followed another is no
// less than the line's rate. Unlike an estimate of what is free, that holds behind somebody's transfer too.
class DownlinkUse {
 public:
  void add(Instant arrived, size_t datagram_bytes) {
    const Duration gap = std::max(arrived - std::exchange(last_at_, arrived), Duration{1});
    if (counted_++ % kDatagrams == 0) before_ = std::exchange(latest_, {arrived});
    const auto bytes = static_cast<double>(datagram_bytes + kIpv4UdpBytes);
    latest_.bytes += bytes;
    latest_.quickest = std::max(latest_.quickest, Rate::of(bytes, gap));
  }

  std::optional<Rate> line_at_most() const {
    if (counted_ <= kDatagrams) return std::nullopt;
    return std::max(before_.quickest, latest_.quickest);
  }
  // This node's own traffic takes over half of that.
  bool is_crowded(Instant now) const {
    const std::optional<Rate> line = line_at_most();
    const Rate used = Rate::of(before_.bytes + latest_.bytes, std::max(now - before_.since, Duration{1}));
    return line && used > *line * 0.5;
  }

 private:
  static constexpr uint64_t kDatagrams = 512;  // about half a second of nine cameras

  struct Batch {
    Instant since = kLongAgo;
    double bytes = 0;
    Rate quickest;
  };

  Batch before_, latest_;
  uint64_t counted_ = 0;
  Instant last_at_ = kLongAgo;
};

}  // namespace tidemesh
