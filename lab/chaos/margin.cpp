#include "chaos/margin.h"

#include <fmt/core.h>

#include "judge/feeds.h"
#include "judge/rules.h"

namespace tidemesh::lab {

std::optional<Margin> MarginGauge::read(const Record& record) const {
  const Feeds feeds{record};
  const std::vector<PeerSpec>& peers = record.cast.peers;
  std::optional<Margin> margin;
  for (const Frame& frame : frames_) {
    const Feeds::Stream* stream = feeds.find(frame.stream);
    if (!stream) continue;  // a wrong frame, which is the judge's business
    const Feed& feed = feeds.all()[stream->feed];
    for (const Feeds::Numbered& sent : stream->between(frame.number, frame.number)) {
      const Duration sent_at = feed.frames[sent.place].at;
      // Half of what the source's last mile is more lopsided than the receiver's goes into the offset.
      const Duration lopsided = peers[feed.source].link.asymmetry - peers[frame.receiver].link.asymmetry;
      const Duration left =
          sent_at + record.scenario.deadline - frame.play_by - (rules::kMostAsymmetry - lopsided) / 2;
      if (margin && margin->least <= left) continue;
      margin = {left, fmt::format("at {:.3f} s, {} at {}", to_seconds(sent_at), name_of(feed, record.cast),
                                  peers[frame.receiver].name)};
    }
  }
  return margin;
}

}  // namespace tidemesh::lab
