#include "chaos/margin.h"

#include <fmt/core.h>

#include <algorithm>

#include "judge/feeds.h"

namespace tidemesh::lab {
namespace {

// What a node allows for on its timings alone.
constexpr Duration kUsualAsymmetry = 10ms;

bool is_nearly_even(const Record& record) {
  return record.scenario.network.slower.empty() &&
         std::ranges::all_of(record.cast.peers,
                             [](const PeerSpec& peer) { return peer.link.asymmetry <= kUsualAsymmetry; });
}

}  // namespace

std::optional<Margin> MarginGauge::read(const Record& record) const {
  const Feeds feeds{record};
  const std::vector<PeerSpec>& peers = record.cast.peers;
  const bool nearly_even = is_nearly_even(record);
  std::optional<Margin> margin;
  for (const Frame& frame : frames_) {
    const Feeds::Stream* stream = feeds.find(frame.stream);
    if (!stream) continue;  // a wrong frame, which is the judge's business
    const Feed& feed = feeds.all()[stream->feed];
    for (const Feeds::Numbered& sent : stream->between(frame.number, frame.number)) {
      const Duration sent_at = feed.frames[sent.place].at;
      // Half of what the source's last mile is more lopsided than the receiver's goes into the offset.
      const Duration lopsided = peers[feed.source].link.asymmetry - peers[frame.receiver].link.asymmetry;
      const Duration supposed = nearly_even ? (kUsualAsymmetry - lopsided) / 2 : 0ms;
      const Duration left = sent_at + record.scenario.deadline - frame.play_by - supposed;
      if (margin && margin->least <= left) continue;
      margin = {left, fmt::format("at {:.3f} s, {} at {}", to_seconds(sent_at), name_of(feed, record.cast),
                                  peers[frame.receiver].name)};
    }
  }
  return margin;
}

}  // namespace tidemesh::lab
