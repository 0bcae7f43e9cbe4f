#include "recorder/aftermath.h"

#include <algorithm>

#include "media/missed_speech.h"

namespace tidemesh::recorder {
namespace {

// A node takes this long to find out that a link, a stream, a page or a caller's line has stopped.
constexpr Duration kShowsWithin = 2s;
// A stream's failure counts at the second status that has it, and is dated up to this much too late.
constexpr Duration kUntilNextStatus = 1s;
constexpr Duration kFailureIsDatedLateBy = 1500ms;

}  // namespace

Aftermath::Aftermath(Instant end, const Status& last)
    : end_(end),
      patience_(last.links > 0 || !last.streams.empty() || last.others_microphone ? kShowsWithin : 0s) {}

void Aftermath::note_status(Instant now, const Status& status) {
  for (const StreamStatus& stream : status.streams) {
    if (stream.track == Track::speech && is_failing(stream.state)) failing_.insert(stream.source);
  }
  is_over_ = now >= end_ + patience_ + (failing_.empty() ? 0s : kUntilNextStatus);
}

Losses Aftermath::before_the_end(const Losses& found) const {
  Losses losses;
  for (const Lack& lack : found) {
    if (lack.source != PeerId{} && lack.loss != Loss::missed_speech) continue;
    const Instant from = failing_.contains(lack.source) ? lack.from - kFailureIsDatedLateBy : lack.from;
    if (from < end_) losses.insert({lack.source, lack.loss, from, end_});
  }
  return losses;
}

}  // namespace tidemesh::recorder
