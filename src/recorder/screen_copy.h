#pragma once

#include "media/screen.h"
#include "recorder/picture.h"

namespace tidemesh::recorder {

// One member's shared screen, as its frames have painted it. A block whose change was missed is blank.
class ScreenCopy {
 public:
  void paint(const media::ScreenFrame& frame);

  const Picture* picture() const { return picture_ ? &*picture_ : nullptr; }
  bool whole() const;

 private:
  struct Held {
    uint8_t version;
    bool sharp;
  };

  void paint(const media::ScreenFrame& frame, const media::ScreenPatch& patch);

  Scaler scaler_;
  uint16_t share_ = 0;
  std::optional<Picture> picture_;
  std::vector<std::optional<Held>> held_;
};

}  // namespace tidemesh::recorder
