#include "recorder/handover.h"

namespace tidemesh::recorder {
namespace {

// Of video, half a minute of forty cameras. Speech has as much again.
constexpr size_t kRoomBytes = 64 << 20;

}  // namespace

void Handover::put(Scene scene, Instant from) {
  const std::lock_guard lock{mutex_};
  scene_ = {std::move(scene), from};
}

// No source may hold more than is left, so that those who send too much always leave room for the others.
bool Handover::put(PlayFrame frame) {
  const std::lock_guard lock{mutex_};
  read_until_ = std::max(read_until_, frame.sent_at);
  Room& room = track_of(frame.stream) == Track::speech ? speech_ : video_;
  size_t& held = room.by_source[frame.source];
  const size_t bytes = sizeof frame + frame.data.size();
  if (held + room.bytes + bytes > kRoomBytes) {
    add_to(losses_, {frame.source, Loss::stalled_disk, frame.sent_at, frame.sent_at});
    return false;
  }
  held += bytes;
  room.bytes += bytes;
  frames_.push_back(std::move(frame));
  return true;
}

void Handover::put(Losses losses) {
  const std::lock_guard lock{mutex_};
  for (const Lack& lack : losses) add_to(losses_, lack);
}

void Handover::note_all_read(Instant at) {
  const std::lock_guard lock{mutex_};
  read_until_ = at;
}

std::set<PeerId> Handover::take_key_frames_wanted() {
  const std::lock_guard lock{mutex_};
  return std::exchange(key_frames_wanted_, {});
}

Instant Handover::exchange_with(Recording& recording) {
  recording.allow_for(deadline_);
  std::unique_lock lock{mutex_};
  for (const PeerId& source : recording.take_key_frames_wanted()) key_frames_wanted_.insert(source);
  auto scene = std::exchange(scene_, std::nullopt);
  std::vector<PlayFrame> frames = std::exchange(frames_, {});
  const Losses losses = std::exchange(losses_, {});
  video_ = speech_ = {};
  const Instant read_until = read_until_;
  lock.unlock();
  if (scene) recording.set_scene(std::move(scene->first), scene->second);
  for (const Lack& lack : losses) recording.note_loss(lack);
  for (PlayFrame& frame : frames) recording.add(std::move(frame));
  return read_until;
}

}  // namespace tidemesh::recorder
