#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "recorder/picture.h"

namespace tidemesh::recorder {

// What a recording shows.
struct Scene {
  struct Subject {
    PeerId id;
    bool screen = false;  // or else the camera

    auto operator<=>(const Subject&) const = default;
  };

  std::string title;
  std::map<PeerId, std::string> names;  // of everybody
  std::vector<Subject> subjects;
};

// From the local API's `meeting` notice: a shared screen, or else the spotlight, or else all cameras.
// With `grid`, all of them at once. Nothing if this node is not admitted, or the notice makes no sense.
std::optional<Scene> scene_of(std::string_view meeting_json, bool grid);

// The largest boxes of 16:9 that `count` tiles can have, about the middle of the picture.
std::vector<Box> arrange(size_t count, Box within);

}  // namespace tidemesh::recorder
