#include "control/watch_list.h"

#include <algorithm>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxCameras = 256;

}  // namespace

void WatchList::set(Watch watch) {
  stale_ = stale_ || watch != watch_;
  watch_ = std::move(watch);
}

void WatchList::handle(const MeshEvent& event) {
  const auto known = std::ranges::find(sources_, event.peer);
  const bool sends = event.kind == MeshEvent::Kind::announced &&
                     (mesh_.member(event.peer).camera || mesh_.member(event.peer).microphone);
  stale_ = stale_ || sends || known != sources_.end();
  if (sends && known == sources_.end()) sources_.push_back(event.peer);
  if (!sends && known != sources_.end()) sources_.erase(known);
}

bool WatchList::note_played(Instant now, StreamId stream) {
  const auto found = played_at_.find(stream);
  if (found == played_at_.end()) return contains(streams_, stream) && played_at_.emplace(stream, now).second;
  found->second = now;
  return false;
}

// Anybody can announce a stream, so those that have played are kept first, the latest foremost. The rest are
// taken from both ends in turn: a crowd can push out neither those who were there before it nor those who
// come after. A quarter of the places is kept for them, or nobody new could ever be heard.
void WatchList::keep_likeliest(std::vector<StreamId>& streams, size_t most) const {
  if (streams.size() <= most) return;
  std::vector<StreamId> kept;
  std::ranges::copy_if(streams, std::back_inserter(kept),
                       [&](StreamId each) { return played_at_.contains(each); });
  std::ranges::stable_sort(kept, std::greater{}, [&](StreamId each) { return played_at_.at(each); });
  kept.resize(std::min(kept.size(), most - most / 4));
  std::erase_if(streams, [&](StreamId each) { return contains(kept, each); });
  for (size_t i = 0; kept.size() < most; ++i)
    kept.push_back(streams[i % 2 == 0 ? streams.size() - 1 - i / 2 : i / 2]);
  streams = std::move(kept);
}

std::optional<std::vector<StreamId>> WatchList::refresh() {
  if (!std::exchange(stale_, false)) return std::nullopt;
  std::vector<StreamId> streams;
  std::vector<std::pair<size_t, StreamId>> chosen;
  std::vector<StreamId> others;
  std::vector<const Member*> sources;
  if (guest_) sources.push_back(&mesh_.self());
  for (const Peer source : sources_) sources.push_back(&mesh_.member(source));
  for (const Member& guest : mesh_.guests()) {
    if (guest.run != guest_) sources.push_back(&guest);
  }
  for (const Member* source : sources) {
    const Member& member = *source;
    if (member.microphone && speakers_.is_fetched(member.run) && may_send_(member, Track::speech) &&
        is_meant_(member, Track::speech))
      streams.push_back(stream_of(member.run, Track::speech));
    if (!member.camera || !may_send_(member, Track::video) || !is_meant_(member, Track::video)) continue;
    const size_t place = std::ranges::find(watch_.cameras, member.id) - watch_.cameras.begin();
    if (place < watch_.cameras.size()) {
      const bool small = member.thumbnail && contains(watch_.small, member.id);
      chosen.emplace_back(place, stream_of(member.run, small ? Track::thumbnail : Track::video));
    } else if (watch_.all_others) {
      others.push_back(stream_of(member.run, Track::video));
    }
  }
  std::ranges::sort(chosen);
  left_out_ = streams;
  for (const auto& [place, stream] : chosen) left_out_.push_back(stream);
  left_out_.insert(left_out_.end(), others.begin(), others.end());

  chosen.resize(std::min(chosen.size(), kMaxCameras));
  for (const auto& [place, stream] : chosen) streams.push_back(stream);
  keep_likeliest(others, kMaxCameras - chosen.size());
  std::ranges::sort(others);
  streams.insert(streams.end(), others.begin(), others.end());

  if (left_out_.size() == streams.size()) left_out_.clear();
  std::erase_if(left_out_, [&](StreamId stream) { return contains(streams, stream); });

  std::vector<StreamId> dropped = std::exchange(streams_, std::move(streams));
  std::erase_if(dropped, [&](StreamId stream) { return contains(streams_, stream); });
  for (const StreamId stream : dropped) played_at_.erase(stream);
  return dropped;
}

}  // namespace tidemesh
