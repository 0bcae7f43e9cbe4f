#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "demo/portrait.h"

namespace tidemesh::lab {

struct Persona {
  std::string name;
  Hair hair;
};

// The people of the demo, each with a different name up to the 1,640th.
Persona persona_of(size_t index);

// A short briefing that the first few speakers hold in turn, over and over, in espeak-ng's voices.
class Conversation {
 public:
  static Result<Conversation> synthesize(size_t speakers);

  bool has_part(size_t speaker) const;
  // One packet's worth of what `speaker` says from `at` on; nothing while they listen.
  std::span<const int16_t> sound(size_t speaker, Duration at) const;
  // From 0 to 1.
  double loudness(size_t speaker, Duration at) const;

 private:
  struct Line {
    size_t speaker;
    size_t first_sample;
    std::vector<int16_t> samples;
  };
  std::vector<Line> lines_;
  size_t length_samples_ = 0;
};

}  // namespace tidemesh::lab
