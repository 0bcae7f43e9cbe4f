#include "judge/phases.h"

#include <map>
#include <numeric>

namespace tidemesh::lab {
namespace {

constexpr uint32_t kSampleOneIn =
    11;  // a prime, so that key frames are in the sample as often as in the call

void add_progress(const std::vector<Duration>& delays, Duration since, Progress& progress) {
  const auto until = [&](uint64_t percent) {
    const Duration delay = percentile(delays, percent);
    return delay == kOpenEnded ? delay : delay - since;
  };
  progress.half.add(until(50));
  progress.most.add(until(90));
  progress.last.add(until(100));
}

Duration first_played(const Playback& playback) {
  const auto first = std::ranges::find_if(playback, [](auto at) { return at.has_value(); });
  return first == playback.end() ? kOpenEnded : **first;
}

}  // namespace

std::optional<Duration> Times::percentile(uint64_t percent) const {
  if (times_.empty()) return std::nullopt;
  return lab::percentile(times_, percent);
}

void PhaseMeter::add_start(const Evidence& evidence, PeerIndex receiver,
                           std::span<const Playback> playbacks) {
  const std::vector<WatchChange>& watches = evidence.record.peers[receiver].watches;
  if (watches.empty()) return;
  const std::vector<Feed>& feeds = evidence.feeds.all();
  std::vector<Duration> waits;
  for (size_t index = 0; index < feeds.size(); ++index) {
    const Feed& feed = feeds[index];
    if (feed.track != Track::video || feed.source == receiver || feed.frames.empty()) continue;
    const Duration from = std::max(feed.frames.front().at, watches.front().at);
    const WatchChange& watch = *in_force(watches, from);
    if (!includes(watch, feed.source, Track::video) && !includes(watch, feed.source, Track::thumbnail))
      continue;
    const Duration played =
        std::min(first_played(playbacks[index]), first_played(playbacks[feed.thumbnail.value_or(index)]));
    waits.push_back(played == kOpenEnded ? played : std::max(played - from, Duration{}));
  }
  if (!waits.empty()) starts_.push_back({std::ranges::min(waits), std::ranges::max(waits)});
}

void PhaseMeter::add_pair(PeerIndex receiver, const Pair& pair) {
  for (const ScoredFrame& frame : pair.frames()) {
    if (frame.place % kSampleOneIn != 0) continue;
    arrivals_.push_back(
        {frame.feed, frame.place, receiver, frame.delay.value_or(kOpenEnded), frame.standing->shortest});
  }
}

void PhaseMeter::merge(const PhaseMeter& other) {
  arrivals_.insert(arrivals_.end(), other.arrivals_.begin(), other.arrivals_.end());
  starts_.insert(starts_.end(), other.starts_.begin(), other.starts_.end());
}

void PhaseMeter::add_frame(const Evidence& evidence, std::span<const Arrival> arrivals, Phases& phases) {
  const std::vector<PeerSpec>& peers = evidence.record.cast.peers;
  std::vector<Duration> delays;
  std::map<uint32_t, std::vector<Duration>> by_region;
  for (const Arrival& arrival : arrivals) {
    phases.delay.add(arrival.delay);
    phases.shortest.add(arrival.shortest);
    delays.push_back(arrival.delay);
    by_region[peers[arrival.receiver].region].push_back(arrival.delay);
  }
  phases.longest_shortest.add(std::ranges::max(arrivals, {}, &Arrival::shortest).shortest);
  add_progress(delays, {}, phases.everywhere);

  by_region.erase(peers[evidence.feeds.all()[arrivals.front().feed].source].region);
  for (const auto& [region, there] : by_region) {
    const Duration first = std::ranges::min(there);
    phases.into_region.add(first);
    if (first != kOpenEnded) add_progress(there, first, phases.within_region);
  }

  const Duration last = std::ranges::max(delays);
  const auto as_late = static_cast<double>(std::ranges::count(delays, last));
  for (const Arrival& arrival : arrivals) {
    if (arrival.delay == last) phases.was_last[arrival.receiver] += 1 / as_late;
  }
}

Phases PhaseMeter::finish(const Evidence& evidence) && {
  Phases phases{.was_last = std::vector<double>(evidence.record.peers.size())};
  for (const Start& start : starts_) {
    phases.first_picture.add(start.first_picture);
    phases.every_picture.add(start.every_picture);
  }
  const auto frame_of = [](const Arrival& arrival) { return std::pair{arrival.feed, arrival.place}; };
  std::ranges::sort(arrivals_, {}, frame_of);
  for (auto first = arrivals_.begin(); first != arrivals_.end();) {
    const auto end = std::ranges::upper_bound(first, arrivals_.end(), frame_of(*first), {}, frame_of);
    add_frame(evidence, {first, end}, phases);
    first = end;
  }
  const double frames = std::reduce(phases.was_last.begin(), phases.was_last.end());
  for (double& share : phases.was_last) share /= std::max(frames, 1.0);
  return phases;
}

}  // namespace tidemesh::lab
