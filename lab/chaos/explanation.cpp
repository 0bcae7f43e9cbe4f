#include "chaos/explanation.h"

#include <fmt/core.h>

#include "judge/caps.h"
#include "judge/pair.h"
#include "judge/recovery.h"

namespace tidemesh::lab {
namespace {

// Holds a record against the promises again, with the frames that had no way to go counted as played.
class Retrial {
 public:
  Retrial(const Record& record, std::span<const Entrance> entrances)
      : record_(record), evidence_(record, 1), contacts_(record, evidence_.timeline, entrances) {
    const std::vector<Feed>& feeds = evidence_.feeds.all();
    by_feed_.assign(feeds.size(), FrameSeries{record.scenario.duration});
    for (PeerIndex receiver = 0; receiver < record.peers.size(); ++receiver) try_receiver(receiver);
    for (size_t index = 0; index < feeds.size(); ++index)
      recovery_.check(feeds[index].source, Recovery::End::source, feeds[index].track, by_feed_[index], left_);
    evidence_.targets.check_steadiness(left_);
  }

  std::optional<std::string> explanation() const {
    size_t breaches = starved_pairs_;
    for (size_t kind = 0; kind < kBreachKinds; ++kind) breaches += left_.count(static_cast<Breach>(kind));
    if (refuted_ || breaches > 0 || stranded_.good == 0) return std::nullopt;
    return fmt::format(
        "{} of {} missed frames, from {:.2f} s to {:.2f} s, had no address to go to, such as {}",
        stranded_.good, stranded_.all, to_seconds(when_.from), to_seconds(when_.to), example_);
  }

 private:
  void try_receiver(PeerIndex receiver) {
    check_cap(record_, receiver, left_);
    const std::vector<Playback> playbacks = check_playback(record_, evidence_.feeds, receiver, left_);
    for (const Track track : {Track::video, Track::speech}) {
      FrameSeries series{record_.scenario.duration};
      for (uint32_t index = 0; index < playbacks.size(); ++index) {
        const Feed& feed = evidence_.feeds.all()[index];
        if (feed.track != track || feed.source == receiver) continue;
        const Pair pair{evidence_, index, receiver, playbacks};
        Tally promised;
        for (const ScoredFrame& frame : pair.frames()) {
          refuted_ |= frame.delay && is_stranded(feed, receiver, frame.at);
          if (!frame.standing->eligible) continue;
          const Tally one{frame.delay || forgive(feed, receiver, frame.at), 1};
          series.add(frame.at, one);
          by_feed_[frame.feed].add(frame.at, one);
          if (!frame.in_grace) promised += one;
        }
        starved_pairs_ += promised.starved();
      }
      recovery_.check(receiver, Recovery::End::receiver, track, std::move(series), left_);
    }
  }

  bool is_stranded(const Feed& feed, PeerIndex receiver, Duration at) const {
    return !contacts_.could_reach(feed.source, receiver, {at, at + record_.scenario.deadline});
  }

  bool forgive(const Feed& feed, PeerIndex receiver, Duration at) {
    const bool stranded = is_stranded(feed, receiver, at);
    stranded_.add(stranded);
    if (!stranded) return false;
    when_ = {std::min(when_.from, at), std::max(when_.to, at)};
    if (example_.empty())
      example_ = fmt::format("{} to {}", name_of(feed, record_.cast), record_.cast.peers[receiver].name);
    return true;
  }

  const Record& record_;
  const Evidence evidence_;
  const Contacts contacts_;
  Recovery recovery_{record_, evidence_.timeline};
  std::vector<FrameSeries> by_feed_;
  Breaches left_;
  size_t starved_pairs_ = 0;
  bool refuted_ = false;  // by a frame that had no way to go, and was played
  Tally stranded_;        // of the missed frames
  Span when_{kOpenEnded, 0s};
  std::string example_;
};

}  // namespace

std::optional<std::string> explain(const Record& record, std::span<const Entrance> entrances) {
  return Retrial{record, entrances}.explanation();
}

}  // namespace tidemesh::lab
