#include "daemon/hub.h"

#include <algorithm>
#include <set>

#include "daemon/api_session.h"

namespace tidemesh {
namespace {

constexpr size_t kDoorsForAPerson = 3;

constexpr size_t slot(Track track) { return static_cast<size_t>(track); }

}  // namespace

void Hub::deliver(const Event& event) {
  if (std::holds_alternative<TargetRate>(event) || std::holds_alternative<KeyFrameWanted>(event)) {
    if (ApiSession* camera = publishers_[slot(Track::video)]) camera->deliver(event);
    return;
  }
  for (ApiSession* session : sessions_) session->deliver(event);
}

void Hub::flush() {
  for (ApiSession* session : sessions_) session->flush();
}

void Hub::remove(ApiSession& session) {
  if (publishes(session, Track::video)) set_camera(session, std::nullopt);
  if (publishes(session, Track::speech)) set_microphone(session, false);
  std::erase(sessions_, &session);
  merge_watches();
  host_.on_request();
}

Result<> Hub::set_camera(ApiSession& session, std::optional<RateRange> range) {
  const bool was_off = !publishers_[slot(Track::video)];
  return claim(session, Track::video, range.has_value()).map([&] {
    node_.set_camera(host_.now(), range);
    // The node tells only of changes, and this client may not have heard the last one.
    const Rate target = status().target;
    if (range && was_off && target > Rate{}) session.deliver(TargetRate{target});
  });
}

Result<> Hub::set_microphone(ApiSession& session, bool on) {
  return claim(session, Track::speech, on).map([&] { node_.set_microphone(host_.now(), on); });
}

bool Hub::publishes(const ApiSession& session, Track track) const {
  return publishers_[slot(track)] == &session;
}

Result<> Hub::claim(ApiSession& session, Track track, bool on) {
  ApiSession*& publisher = publishers_[slot(track)];
  if (publisher && publisher != &session) {
    return fail("another application is using this node's {}; stop it first",
                track == Track::video ? "camera" : "microphone");
  }
  publisher = on ? &session : nullptr;
  return {};
}

// Every client's first choice comes before anybody's second, so a short downlink is shared fairly.
void Hub::merge_watches() {
  Watch merged;
  std::set<PeerId> listed;
  for (size_t rank = 0, longest = 1; rank < longest; ++rank) {
    for (const ApiSession* session : sessions_) {
      if (!session->watch()) continue;
      const auto& [cameras, all_others] = *session->watch();
      merged.all_others |= all_others;
      longest = std::max(longest, cameras.size());
      if (rank < cameras.size() && listed.insert(cameras[rank]).second)
        merged.cameras.push_back(cameras[rank]);
    }
  }
  if (merged == merged_) return;
  merged_ = merged;
  node_.watch(host_.now(), std::move(merged));
}

std::string Hub::invitation() const { return node_.invitation(kDoorsForAPerson).to_string(); }

}  // namespace tidemesh
