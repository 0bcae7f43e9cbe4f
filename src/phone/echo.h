#pragma once

#include <deque>

#include "phone/line_codec.h"

namespace tidemesh::phone {

// What a line has lately been sent, and may give back. That includes the tones of other callers' keys.
class Echo {
 public:
  void note_sent(LineCodec codec, ByteView packet);
  // Whether that key's tone has been sent, and louder than it has now come. `power` is 1 at full scale.
  bool explains(char key, double power) const;

 private:
  LineCodec codec_ = LineCodec::pcmu;
  std::deque<Bytes> packets_;
};

}  // namespace tidemesh::phone
