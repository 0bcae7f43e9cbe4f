#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/rate.h"
#include "base/result.h"

namespace tidemesh::lab {

struct TraceFrame {
  uint32_t bytes = 0;
  bool key = false;
};

// The frame sizes of an encoder that was asked for 400 kbit/s. It has at least one key frame.
struct Trace {
  std::string name;
  std::vector<TraceFrame> frames;

  // The frame at `position`, looping, with its size scaled to `target`: 1 byte to kMaxFrameBytes.
  TraceFrame at(size_t position, Rate target) const;
  uint32_t largest_frame_bytes(Rate target) const;
};
using TracePtr = std::shared_ptr<const Trace>;

// The traces that `trace = name` stands for: all built-in ones for "mixed", otherwise one. A CSV's path is
// relative to `folder`. "constant" has equal frames that make the rate at `fps`, and a key frame every 2 s.
Result<std::vector<TracePtr>> find_traces(const std::string& name, const std::filesystem::path& folder,
                                          double fps);

}  // namespace tidemesh::lab
