#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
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
  std::vector<PeerId> left_out;    // for want of tiles
  std::set<std::string> hidden{};  // the ids of those whose words a chair has struck
  Duration extension{};            // the longest of any far partner
};

// From the local API's `meeting` notice: a shared screen, or else the spotlight, or else all cameras.
// Only of those whom the node `self` sees. With `grid`, all of them at once. Nothing if this node is not
// admitted, or the notice makes no sense.
std::optional<Scene> scene_of(std::string_view meeting_json, bool grid, const PeerId& self = {});

// Notices when a screen that fills the picture has stopped coming, as when its sharer's node has died.
class ScreenWatch {
 public:
  // With the scene that the meeting calls for.
  void follow(Instant now, const Scene& scene);
  void on_screen_frame(Instant now, const PeerId& source);
  bool is_stalled(Instant now) const;

 private:
  std::optional<PeerId> sharer_;
  Instant came_at_ = kLongAgo;
  Instant stalled_at_ = kLongAgo;
};

// The largest boxes of 16:9 that `count` tiles can have, about the middle of the picture.
std::vector<Box> arrange(size_t count, Box within);

}  // namespace tidemesh::recorder
