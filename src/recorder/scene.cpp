#include "recorder/scene.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidemesh::recorder {
namespace {

constexpr size_t kMaxTiles = 49;
constexpr int kGapPx = 4;

Scene read_scene(const nlohmann::json& meeting, bool grid) {
  Scene scene{.title = meeting.value("title", "")};
  std::vector<Scene::Subject> screens, cameras;
  std::optional<PeerId> spotlight;
  for (const nlohmann::json& person : meeting.at("people")) {
    const PeerId id = PeerId::parse(person.value("id", "")).value_or(PeerId{});
    scene.names[id] = person.value("name", "");
    const bool lit = person.at("id") == meeting.at("spotlight");
    if (!person.value("camera", false)) continue;
    if (person.value("screen", false)) screens.insert(lit ? screens.begin() : screens.end(), {id, true});
    if (person.value("screen_only", false)) continue;
    cameras.push_back({id, false});
    if (lit) spotlight = id;
  }
  std::ranges::stable_sort(cameras, {}, [&](const Scene::Subject& each) { return scene.names[each.id]; });
  if (!grid && (spotlight || !screens.empty())) {
    scene.subjects = {screens.empty() ? Scene::Subject{*spotlight, false} : screens.front()};
    return scene;
  }
  scene.subjects = std::move(screens);
  scene.subjects.insert(scene.subjects.end(), cameras.begin(), cameras.end());
  scene.subjects.resize(std::min(scene.subjects.size(), kMaxTiles));
  return scene;
}

}  // namespace

std::optional<Scene> scene_of(std::string_view meeting_json, bool grid) {
  try {
    const nlohmann::json meeting = nlohmann::json::parse(meeting_json);
    if (meeting.at("standing") != "admitted") return std::nullopt;
    return read_scene(meeting, grid);
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::vector<Box> arrange(size_t count, Box within) {
  const int tiles = static_cast<int>(count);
  int columns = 1;
  while (columns * columns < tiles) ++columns;
  const int rows = (tiles + columns - 1) / columns;
  const int width = within.width / columns & ~1, height = within.height / columns & ~1;
  const int gap = tiles > 1 ? kGapPx : 0;
  std::vector<Box> boxes;
  for (int tile = 0; tile < tiles; ++tile) {
    const int row = tile / columns, in_row = std::min(columns, tiles - row * columns);
    const int x = (within.width - in_row * width + gap) / 2 + tile % columns * width;
    const int y = (within.height - rows * height + gap) / 2 + row * height;
    boxes.push_back({x & ~1, y & ~1, width - gap, height - gap});
  }
  return boxes;
}

}  // namespace tidemesh::recorder
