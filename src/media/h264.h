#pragma once

#include <map>

#include "media/format.h"

namespace tidemesh::media {

// Where an RTP payload stands in its picture.
struct PayloadPlace {
  bool is_picture = true;  // it is more than parameters and notes, which belong to the picture after them
  bool opens = false;      // no picture that has begun can go on with it
  bool continues = false;  // it begins a slice that is not its picture's first
  bool is_cut = false;     // its unit goes on in the next payload
};
PayloadPlace place_in_h264(ByteView payload);

// As the SDP's profile-level-id (RFC 6184, 8.1). Empty if the frame has no SPS.
std::string h264_profile_of(ByteView frame);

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
