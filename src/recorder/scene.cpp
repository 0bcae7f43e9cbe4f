#include "recorder/scene.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/audience.h"

namespace tidemesh::recorder {
namespace {

constexpr size_t kMaxTiles = 49;
constexpr int kGapPx = 4;
// A screen is repeated for as long as it is shared. The page calls it stalled after as long.
constexpr Duration kStalledAfter = 3s;
// Longer than that, so that a screen which only trickles in does not come and go.
constexpr Duration kBackAfter = 4s;

// They are in another room, or interpret into a language that this node has not chosen.
bool sends_elsewhere(const nlohmann::json& meeting, const nlohmann::json& person) {
  const RoomNumber room = person.value("room", kMainRoom);
  if (room == kAllRooms) return false;
  const RoomNumber own = meeting.contains("rooms") ? meeting["rooms"].value("own", kMainRoom) : kMainRoom;
  if (is_working_group(room) || is_working_group(own)) return room != own;
  const nlohmann::json interpreters = meeting.value("interpreters", nlohmann::json::array());
  return std::ranges::any_of(interpreters, [&](const nlohmann::json& each) {
    return each.at("id") == person.at("id") && each.at("language") != meeting.value("language", "");
  });
}

Scene read_scene(const nlohmann::json& meeting, bool grid, const PeerId& self) {
  Scene scene{.title = meeting.value("title", "")};
  scene.hidden = meeting.value("hidden", std::set<std::string>{});
  std::vector<Scene::Subject> screens, cameras;
  std::optional<PeerId> spotlight;
  for (const nlohmann::json& person : meeting.at("people")) {
    const PeerId id = PeerId::parse(person.value("id", "")).value_or(PeerId{});
    scene.names[id] = person.value("name", "");
    scene.extension = std::max<Duration>(scene.extension, person.value("extension_ms", 0) * 1ms);
    const bool lit = person.at("id") == meeting.at("spotlight");
    if (!person.value("camera", false) || (id != self && sends_elsewhere(meeting, person))) continue;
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
  for (; scene.subjects.size() > kMaxTiles; scene.subjects.pop_back())
    scene.left_out.push_back(scene.subjects.back().id);
  return scene;
}

}  // namespace

std::optional<Scene> scene_of(std::string_view meeting_json, bool grid, const PeerId& self) {
  try {
    const nlohmann::json meeting = nlohmann::json::parse(meeting_json);
    if (meeting.at("standing") != "admitted") return std::nullopt;
    return read_scene(meeting, grid, self);
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void ScreenWatch::follow(Instant now, const Scene& scene) {
  const bool alone = scene.subjects.size() == 1 && scene.subjects[0].screen;
  const std::optional<PeerId> sharer = alone ? std::optional{scene.subjects[0].id} : std::nullopt;
  if (std::exchange(sharer_, sharer) == sharer) return;
  came_at_ = now;
  stalled_at_ = kLongAgo;
}

void ScreenWatch::on_screen_frame(Instant now, const PeerId& source) {
  if (source != sharer_) return;
  if (now - std::exchange(came_at_, now) > kStalledAfter) stalled_at_ = now;
}

bool ScreenWatch::is_stalled(Instant now) const {
  return sharer_ && (now - came_at_ > kStalledAfter || now - stalled_at_ < kBackAfter);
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
