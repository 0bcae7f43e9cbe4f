#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "estimate/downlink_capacity.h"
#include "receive/limits.h"

namespace tidemesh {

// What is known of a line, for all who share it together.
struct LineState {
  std::optional<Rate> estimate;  // this and the next three are as in UplinkCapacity
  Rate capacity;
  Rate pace;
  Duration queue{};
  bool busy = false;  // with other traffic
};

// The most cameras that one report names, of those wanted and of those shed.
inline constexpr size_t kMaxReportedCameras = 118;  // a thumbnail counts for two

// What a member's best link of each kind costs a frame. All of them cross its own last hop, such as its
// Wi-Fi.
struct Handicap {
  static constexpr Duration kMost = UINT8_MAX * 1ms;

  Duration on_lan = kMost;
  Duration outside = kMost;
};

// What each member of a site tells the others, twenty times a second.
struct SiteReport {
  RunTag vote{};     // for the site's gateway
  bool fit = false;  // to be that
  std::optional<Rate> cap;
  Rate reserved;  // what its own speech and camera need
  Rate sending;   // over the line, since its last report
  Rate receiving;
  std::vector<StreamId> wanted;  // cameras, most important first
  Handicap handicap{};
  // Only the gateway's are heeded.
  LineState line;
  std::optional<ShortDownlink> shortage;
  std::map<StreamId, uint8_t> shed;  // the layers that are left of each camera that does not fit whole
  bool stalls = false;               // its own, and so a poor gateway

  Bytes encode() const;
  static std::optional<SiteReport> decode(ByteView payload);
};

}  // namespace tidemesh
