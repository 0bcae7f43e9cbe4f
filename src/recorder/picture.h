#pragma once

#include <string>

#include "recorder/av.h"

namespace tidemesh::recorder {

// In pixels. Corners must be even, because colour is kept for every second pixel.
struct Box {
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;

  bool operator==(const Box&) const = default;
};

// A picture as the encoder takes it: YUV 4:2:0.
class Picture {
 public:
  // Black.
  Picture(int width, int height);
  // White on dark grey, in any script. What is wider than `max_width` ends in an ellipsis.
  static Picture of_text(const std::string& text, int text_px, int max_width);
  // Some font on this machine has each of them.
  static bool has_letters_for(const std::string& text);

  Box box() const { return {0, 0, frame_->width, frame_->height}; }
  AVFrame& frame() const { return *frame_; }

  // Both are cut at the picture's edges.
  void fill(Box box, uint8_t grey);
  void paste(const Picture& other, Box part, int x, int y);

 private:
  Av<AVFrame> frame_;
};

// Keeps its tables for as long as it is asked for the same sizes.
class Scaler {
 public:
  Picture scale(const AVFrame& from, int width, int height);

 private:
  Av<SwsContext> context_;
};

}  // namespace tidemesh::recorder
