#pragma once

#include "media/screen.h"
#include "recorder/picture.h"

namespace tidemesh::recorder {

// One member's shared screen, as its frames have painted it. A block whose change was missed is blank.
class ScreenCopy {
 public:
  void paint(const media::ScreenFrame& frame, Instant sent_at);
  void clear() { picture_.reset(); }

  const Picture* picture() const { return picture_ ? &*picture_ : nullptr; }
  bool whole() const;
  // Which sharing was painted last.
  uint16_t share() const { return share_; }

 private:
  struct Held {
    uint8_t version;
    bool sharp;
  };

  void paint(const media::ScreenFrame& frame, const media::ScreenPatch& patch);

  Scaler scaler_;
  uint16_t share_ = 0;
  Instant painted_at_ = kLongAgo;
  std::optional<Picture> picture_;
  std::vector<std::optional<Held>> held_;
};

}  // namespace tidemesh::recorder
