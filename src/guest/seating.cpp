#include "guest/guests.h"

// Which streams each guest is sent.
namespace tidemesh::guest {
namespace {

// Until measured.
constexpr Rate kUsualVideo = Rate::from_kbps(480);
constexpr Rate kUsualSmall = Rate::from_kbps(95);  // speech, or a thumbnail
// As many as a node fetches for itself.
constexpr size_t kMostMicrophones = 640;
constexpr size_t kMostCameras = 256;
// Silent microphones are sent only while there are fewer streams than this in all.
constexpr size_t kUsualStreams = 256;
// Each makes the host go through every member for every guest. Further ones wait for the next tick.
constexpr size_t kMostWatchesAtOnce = 4;
// A camera that was shed comes back only with this much to spare, so that it does not come and go.
constexpr double kRoomToReturn = 0.9;

}  // namespace

void Guests::watch(GuestId id, Watch watch) {
  Guest* guest = find_here(id);
  if (!guest) return;
  guest->watch = std::move(watch);
  if (++watches_in_tick_ <= kMostWatchesAtOnce) stale_ = true;
}

void Guests::report(Instant now, GuestId id, const LineReport& report) {
  if (Guest* guest = find_here(id)) guest->downlink.add(now, report, context_.deadline);
}

std::vector<std::pair<PeerId, Track>> Guests::shed_for(GuestId id) const {
  std::vector<std::pair<PeerId, Track>> sources;
  const auto found = guests_.find(id);
  if (found == guests_.end()) return sources;
  for (const StreamId stream : found->second.left_out) {
    const Member* source = context_.mesh.participant(run_of(stream));
    if (!source) continue;
    if (!is_picture(stream)) {
      sources.emplace_back(source->id, Track::speech);
    } else if (!contains(found->second.fitting, other_size(stream))) {
      sources.emplace_back(source->id, Track::video);
    }
  }
  return sources;
}

// Speech first, then cameras in its order, and last the microphones that are silent.
std::vector<StreamId> Guests::wishes_of(const Guest& guest) const {
  const Mesh& mesh = context_.mesh;
  if (!guest.watch || !meeting_.serves_guests() || !admitted(guest)) return {};
  std::vector<std::pair<size_t, StreamId>> ranked;
  const auto add = [&](const Member& source) {
    if (source.run == guest.run) return;
    if (source.microphone && meeting_.may_send(source, Track::speech))
      ranked.emplace_back(source.silent ? SIZE_MAX : 0, stream_of(source.run, Track::speech));
    if (!source.camera || !meeting_.may_send(source, Track::video)) return;
    const std::vector<PeerId>& cameras = guest.watch->cameras;
    const size_t place = std::ranges::find(cameras, source.id) - cameras.begin();
    const Track size =
        source.thumbnail && contains(guest.watch->small, source.id) ? Track::thumbnail : Track::video;
    if (place < cameras.size() || guest.watch->all_others)
      ranked.emplace_back(1 + place, stream_of(source.run, size));
  };
  add(mesh.self());
  for (const Peer peer : mesh.members()) add(mesh.member(peer));
  std::ranges::for_each(mesh.guests(), add);
  std::ranges::sort(ranked);
  std::vector<StreamId> streams;
  for (const auto& [rank, stream] : ranked) streams.push_back(stream);
  return streams;
}

Rate Guests::rate_of(StreamId stream) const {
  if (const auto known = streams_.find(stream); known != streams_.end()) return known->second.rate;
  return track_of(stream) == Track::video ? kUsualVideo : kUsualSmall;
}

// Speech is always kept. Then come as many cameras as fit in their least size, and then as many of those as
// fit in the size that the guest wants, each time from the top of its list.
std::vector<StreamId> Guests::fit(Guest& guest, Rate allowed) const {
  const std::vector<StreamId> was_left_out = std::exchange(guest.left_out, {});
  std::vector<StreamId> wishes;
  size_t microphones = 0, cameras = 0;
  for (const StreamId wish : wishes_of(guest)) {
    const bool has_place = is_picture(wish) ? ++cameras <= kMostCameras
                           : context_.mesh.participant(run_of(wish))->silent
                               ? wishes.size() < kUsualStreams
                               : ++microphones <= kMostMicrophones;
    (has_place ? wishes : guest.left_out).push_back(wish);
  }
  Rate total;
  const auto afford = [&](StreamId stream, Rate more, bool was_without) {
    const bool fits = !is_picture(stream) || total + more <= allowed * (was_without ? kRoomToReturn : 1);
    if (fits) total = total + more;
    return fits;
  };
  std::vector<StreamId> fitting;
  for (const StreamId wish : wishes) {
    const bool has_smaller = track_of(wish) == Track::video && guest.watch->takes_thumbnails &&
                             context_.mesh.participant(run_of(wish))->thumbnail;
    const StreamId least = has_smaller ? other_size(wish) : wish;
    const bool was_shed = is_picture(wish) && contains(was_left_out, wish) && !contains(guest.fitting, least);
    if (!afford(least, rate_of(least), was_shed)) break;
    fitting.push_back(least);
  }
  for (size_t i = 0; i < wishes.size(); ++i) {
    const StreamId wish = wishes[i];
    if (i < fitting.size() && (fitting[i] == wish || afford(wish, rate_of(wish) - rate_of(fitting[i]),
                                                            contains(was_left_out, wish)))) {
      fitting[i] = wish;
    } else {
      guest.left_out.push_back(wish);
    }
  }
  return fitting;
}

// Returns all that the guest is now sent, within its share of this uplink and what its own downlink carries.
std::vector<StreamId> Guests::follow_wishes(Instant now, Guest& guest, Rate share) {
  std::vector<StreamId> streams = fit(guest, std::min(share, guest.downlink.limit().value_or(share)));
  guest.size_changes.expire(now);
  guest.size_changes.follow(now, guest.fitting, streams);
  guest.fitting = streams;
  std::ranges::copy(guest.size_changes.old_sizes(), std::back_inserter(streams));

  std::vector<StreamId> sorted = streams;
  std::ranges::sort(sorted);
  std::erase_if(guest.taken, [&](const auto& each) {
    const bool dropped = !std::ranges::binary_search(sorted, each.first);
    if (dropped) guest.key_frames.forget(each.first);
    return dropped;
  });
  for (const StreamId id : streams) {
    guest.taken.try_emplace(id);
    if (streams_.contains(id)) continue;
    const PeerId& source = context_.mesh.participant(run_of(id))->id;
    streams_.emplace(id, Stream{source, {context_.secret, source, id}, rate_of(id)});
  }
  return streams;
}

// They begin afresh, under the key that has their run now.
void Guests::forget_streams_that_changed_hands() {
  std::erase_if(streams_, [&](const auto& each) {
    const Member* source = context_.mesh.participant(run_of(each.first));
    if (!source || source->id == each.second.source) return false;
    for (auto& [id, guest] : guests_) guest.taken.erase(each.first);
    return true;
  });
}

bool Guests::refresh(Instant now) {
  if (!std::exchange(stale_, false) || (guests_.empty() && streams_.empty())) return false;
  forget_streams_that_changed_hands();
  // What the modest leave of their shares goes to the others, so they are served first.
  std::vector<std::pair<size_t, Guest*>> by_appetite;
  for (auto& [id, guest] : guests_) {
    if (guest.watch || !guest.taken.empty())
      by_appetite.emplace_back(guest.fitting.size() + guest.left_out.size(), &guest);
  }
  std::ranges::stable_sort(by_appetite, {}, &std::pair<size_t, Guest*>::first);
  Rate room = room_in(context_.uplink.capacity_with_guests());
  size_t left = by_appetite.size();
  std::map<StreamId, size_t> ranks;
  for (const auto& [appetite, guest] : by_appetite) {
    size_t rank = 0;
    for (const StreamId stream : follow_wishes(now, *guest, room * (1.0 / static_cast<double>(left--)))) {
      // The old size of a picture is gone in a moment, and must not push another guest's pictures out.
      if (contains(guest->fitting, stream)) room = room - streams_.at(stream).rate;
      size_t& best = ranks.try_emplace(stream, rank).first->second;
      best = std::min(best, rank++);
    }
  }
  tell_delivery();
  follow_keys(now);
  std::erase_if(streams_, [&](const auto& each) { return !ranks.contains(each.first); });

  std::vector<StreamId> wanted;
  for (const auto& [stream, rank] : ranks) wanted.push_back(stream);
  std::ranges::stable_sort(wanted, {}, [&](StreamId stream) { return ranks.at(stream); });
  return std::exchange(wanted_, wanted) != wanted;
}

}  // namespace tidemesh::guest
