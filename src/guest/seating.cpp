#include <numbers>
#include <ranges>

#include "guest/guests.h"
#include "guest/pod/host.h"

// How a host shares its upload among its guests, and which streams each is then sent.
namespace tidemesh::guest {
namespace {

// Until measured. Most microphones send nothing.
constexpr Rate kUsualVideo = Rate::from_kbps(480);
constexpr Rate kUsualThumbnail = Rate::from_kbps(95);
constexpr double kLineBytesOfVideo = 1.12;
// Of the line, for mixes.
constexpr double kThriftyFrom = 0.6, kThriftyAt = 0.78;
// Each makes the host share out its upload anew. Further ones wait for the next tick.
constexpr size_t kMostWatchesAtOnce = 4;
// A picture that has been shed comes back only with some room to spare.
constexpr double kRoomToReturn = 1.1;

// The cost of that seat's cheapest picture, if none has a thumbnail and the share holds none.
std::optional<Rate> picture_beyond(Rate share, const Seat& seat, const CostOf& cost_of) {
  std::optional<Rate> cheapest;
  for (const StreamId wish : seat.wishes() | std::views::filter(is_picture)) {
    if (track_of(wish) == Track::thumbnail || seat.may_shrink(wish)) return std::nullopt;
    cheapest = std::min(cost_of(wish), cheapest.value_or(cost_of(wish)));
  }
  return cheapest && *cheapest * kRoomToReturn > share - seat.speech() ? cheapest : std::nullopt;
}

}  // namespace

void Guests::watch(GuestId id, Watch watch) {
  Guest* guest = find_here(id);
  if (guest == nullptr) return;
  if (!guest->seat) {
    WatchList& list = guest->seat.emplace(context_.mesh, senders_).list();
    list.set_guest(guest->run);
    list.set_audience([this, who = guest->hosting->pass.who](const Member& source, Track) {
      return meeting_.placement().hears(who, source.id);
    });
    list.invalidate();
  }
  guest->seat->list().set(std::move(watch));
  if (++watches_in_tick_ <= kMostWatchesAtOnce) stale_ = true;
}

void Guests::handle(const MeshEvent& event) {
  senders_.handle(event);
  for (auto& [id, guest] : guests_) {
    if (guest.seat) guest.seat->list().handle(event);
  }
  stale_ |= senders_.refresh().has_value();
}

void Guests::invalidate() {
  for (auto& [id, guest] : guests_) {
    if (guest.seat) guest.seat->list().invalidate();
  }
  guests_cameras_ = std::ranges::count(context_.mesh.guests(), true, &Member::camera);
  stale_ = true;
}

void Guests::report(Instant now, GuestId id, const LineReport& report) {
  const auto found = guests_.find(id);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  if (report.delivered_bytes > 0) guest.heard_at = now;
  // A standby's line carries only probes, which would pass for all that it can.
  if (guest.taken.empty()) {
    guest.downlink.rest(now, report.least_rtt);
  } else {
    guest.downlink.add(now, report, deadline_of(guest));
  }
  guest.last_hop.add(now, report, context_.mesh.wall_leads());
  const double load = context_.uplink.upload() / capacity();
  guest.bundler.set_thrift(std::clamp((load - kThriftyFrom) / (kThriftyAt - kThriftyFrom), 0.0, 1.0));
  guest.bundler.note_line(guest.downlink.rtt().value_or(0ms), report);
  if (report.least_rtt)
    pods_->note_line(id, *report.least_rtt - guest.downlink.rtt().value_or(*report.least_rtt));
}

std::vector<std::pair<PeerId, Track>> Guests::shed_for(GuestId id) const {
  std::vector<std::pair<PeerId, Track>> sources;
  const auto found = guests_.find(id);
  if (found == guests_.end() || !is_served(found->second)) return sources;
  for (const StreamId stream : found->second.seat->held_back()) {
    if (const Member* source = context_.mesh.participant(run_of(stream)))
      sources.emplace_back(source->id, is_picture(stream) ? Track::video : Track::speech);
  }
  return sources;
}

Rate Guests::rate_of(StreamId stream) const {
  if (const auto known = streams_.find(stream); known != streams_.end()) return known->second.rate;
  if (!is_picture(stream)) return {};
  if (track_of(stream) == Track::thumbnail) return kUsualThumbnail;
  const Member* source = context_.mesh.participant(run_of(stream));
  return std::max(kUsualVideo, source ? source->ceiling * kLineBytesOfVideo : Rate{});
}

// Returns all that the guest is now sent: those, and the old sizes of pictures that are changing.
std::vector<StreamId> Guests::take_streams(Instant now, Guest& guest, std::vector<StreamId> streams) {
  guest.size_changes.expire(now);
  guest.size_changes.follow(now, guest.fitting, streams, deadline_of(guest));
  guest.fitting = streams;
  std::ranges::copy(guest.size_changes.old_sizes(), std::back_inserter(streams));

  std::vector<StreamId> sorted = streams;
  std::ranges::sort(sorted);
  for (auto at = guest.taken.begin(); at != guest.taken.end();) {
    const bool dropped = !std::ranges::binary_search(sorted, at->first);
    if (dropped) guest.key_frames.forget(at->first);
    at = dropped ? guest.taken.erase(at) : at + 1;
  }
  size_t lesser = streams.size();
  for (const StreamId id : streams) {
    guest.taken[id].lesser = --lesser;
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
  if (!std::exchange(stale_, false)) return false;
  demand_.reset();
  if (guests_.empty() && streams_.empty()) return false;
  forget_streams_that_changed_hands();
  review_pods(now);
  const CostOf cost_of = std::bind_front(&Guests::rate_of, this);
  for (auto& [id, guest] : guests_) {
    if (is_served(guest)) guest.seat->refresh(cost_of);
  }
  const auto [share, new_share] = share_out(now);
  const auto is_shrunk = [this](StreamId video) { return shrunk_.contains(video); };
  const auto share_of = [&](const Guest& guest) {
    return (is_new(now, guest) ? new_share : share) * (1 / present_cost_factor(guest));
  };
  // Shares that hold no picture are pooled, and buy one for each guest who came early enough. Otherwise a
  // host would send none at all, nor ever learn what its pods save.
  Rate pooled;
  for (const auto& [id, guest] : guests_) {
    if (is_served(guest) && picture_beyond(share_of(guest), *guest.seat, cost_of))
      pooled = pooled + (share_of(guest) - guest.seat->speech()) * present_cost_factor(guest);
  }
  std::map<StreamId, size_t> ranks;
  for (auto& [id, guest] : guests_) {
    std::vector<StreamId> fitting;
    if (is_served(guest)) {
      // Were shares alike, a host that lacks one tile would take one from every guest.
      Rate own_share = share_of(guest) + kUsualThumbnail * std::fmod(id * std::numbers::phi, 1.0);
      const std::optional<Rate> picture = picture_beyond(share_of(guest), *guest.seat, cost_of);
      if (picture && *picture * present_cost_factor(guest) <= pooled) {
        pooled = pooled - *picture * present_cost_factor(guest);
        own_share = guest.seat->speech() + *picture * kRoomToReturn;
      }
      fitting = guest.seat->fit(now, guest.downlink.within_limit(own_share), cost_of, is_shrunk);
    }
    size_t rank = 0;
    for (const StreamId stream : take_streams(now, guest, std::move(fitting))) {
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
