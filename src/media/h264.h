#pragma once

#include <map>

#include "media/format.h"

namespace tidemesh::media {

// A viewer may begin at any key frame, so each must carry the SPS and PPS, which some encoders send only
// once.
class H264Parameters {
 public:
  // Remembers those in an access unit, and puts them in front of a key frame that lacks them.
  Result<> complete(Bytes& frame);

 private:
  using Sets = std::map<uint32_t, Bytes>;  // by their ids
  Sets sps_;
  Sets pps_;
};

}  // namespace tidemesh::media
