#include "judge/playback.h"

#include <ranges>

#include "judge/rules.h"
#include "judge/timeline.h"

namespace tidemesh::lab {
namespace {

// Follows one feed at one receiver.
class Follower {
 public:
  Follower(const Record& record, const Feed& feed, PeerIndex receiver, Breaches& breaches)
      : record_(record),
        feed_(feed),
        receiver_(receiver),
        breaches_(breaches),
        unbroken_(record.peers[receiver].runs),
        reported_at_(feed.frames.size(), kOpenEnded),
        playback_(feed.frames.size()) {
    if (feed.track != Track::speech) {
      unbroken_ = intersection(unbroken_, watched_spans(record.peers[receiver], feed.source, feed.track));
    }
    if (!record.scenario.rooms) return;
    // While one has moved and the other has not, what is sent is for others, and so is not missed.
    Spans settled = together(record, feed.source, receiver);
    for (Span& span : settled | std::views::drop(1))
      span.from = std::min(span.from + rules::kAfterMoving, span.to);
    unbroken_ = intersection(unbroken_, settled);
  }

  void reported(uint32_t place, Duration at) { reported_at_[place] = std::min(reported_at_[place], at); }

  void played(uint32_t place, const PlayedFrame& frame) {
    const SentFrame& sent = feed_.frames[place];
    const bool exact = frame.hash == sent.hash;
    if (!exact)
      blame(Breach::wrong_frame, frame.at, 0, place, [] { return "with other bytes than were sent"; });

    const std::optional<RoomsSpec>& rooms = record_.scenario.rooms;
    if (rooms && Span{rooms->at + rules::kApartAfter, rooms->until}.contains(sent.at) &&
        record_.peers[feed_.source].room != record_.peers[receiver_].room)
      blame(Breach::wrong_frame, frame.at, 0, place, [] { return "from another room"; });

    const Duration over = frame.at - sent.at - deadline_between(record_, feed_.source, receiver_);
    if (over > 0s) {
      blame(Breach::late_frame, frame.at, to_ms(over), place,
            [&] { return fmt::format("{:.3f} ms after its deadline", to_ms(over)); });
    }

    if (newest_ && place <= newest_->place) {
      blame(Breach::misordered_frame, frame.at, 0, place, [&] {
        if (place == newest_->place || playback_[place]) return std::string{"twice"};
        return fmt::format("after frame {}, which was sent later", *feed_.frames[newest_->place].number);
      });
      return;
    }
    if (newest_ && place > newest_->place + 1) check_skipped(place, frame.at);
    newest_ = {place, frame.at};
    if (exact && over <= 0s) playback_[place] = frame.at;
  }

  Playback finish() { return std::move(playback_); }

 private:
  struct Newest {
    uint32_t place;
    Duration at;
  };

  void check_skipped(uint32_t place, Duration at) {
    const Span* watch = span_at(unbroken_, newest_->at);
    if (!watch || !watch->contains(at)) return;
    if (feed_.frames[place].stream != feed_.frames[newest_->place].stream) return;
    for (uint32_t skipped = newest_->place + 1; skipped < place; ++skipped) {
      if (!feed_.frames[skipped].number || reported_at_[skipped] <= at) continue;
      blame(Breach::unreported_miss, at, 0, place,
            [&] { return fmt::format("with no word of frame {}", *feed_.frames[skipped].number); });
    }
  }

  template <typename How>
  void blame(Breach breach, Duration at, double badness, uint32_t place, const How& how) {
    breaches_.add(breach, at, receiver_, badness, [&] {
      return fmt::format("{} played frame {} of {} {}", record_.cast.peers[receiver_].name,
                         *feed_.frames[place].number, name_of(feed_, record_.cast), how());
    });
  }

  const Record& record_;
  const Feed& feed_;
  PeerIndex receiver_;
  Breaches& breaches_;
  Spans unbroken_;  // each stretch of one run and one watch
  std::vector<Duration> reported_at_;
  Playback playback_;
  std::optional<Newest> newest_;
};

}  // namespace

std::vector<Playback> check_playback(const Record& record, const Feeds& feeds, PeerIndex receiver,
                                     Breaches& breaches) {
  const PeerLog& log = record.peers[receiver];
  std::vector<Follower> followers;
  for (const Feed& feed : feeds.all()) followers.emplace_back(record, feed, receiver, breaches);

  for (const MissedRange& missed : log.missed) {
    const Feeds::Stream* stream = feeds.find(missed.stream);
    if (!stream) continue;
    for (const auto& frame : stream->between(missed.first, missed.last)) {
      followers[stream->feed].reported(frame.place, missed.at);
    }
  }
  for (const PlayedFrame& frame : log.played) {
    const Feeds::Stream* stream = feeds.find(frame.stream);
    const auto sent =
        stream ? stream->between(frame.number, frame.number) : std::span<const Feeds::Numbered>{};
    if (!sent.empty()) {
      followers[stream->feed].played(sent.front().place, frame);
      continue;
    }
    breaches.add(Breach::wrong_frame, frame.at, receiver, 0, [&] {
      return fmt::format("{} played frame {} of stream {:08x}, which nobody sent",
                         record.cast.peers[receiver].name, FrameNumber{frame.number},
                         static_cast<uint64_t>(frame.stream));
    });
  }

  std::vector<Playback> playbacks;
  for (Follower& follower : followers) playbacks.push_back(follower.finish());
  return playbacks;
}

}  // namespace tidemesh::lab
