#include "judge/pair.h"

#include "judge/rules.h"

namespace tidemesh::lab {
namespace {

// Finds what holds each of a rising series of moments, in a list that is in order.
template <typename T, typename SpanOf>
const T* advance_to(std::span<const T>& rest, Duration at, SpanOf span_of) {
  while (!rest.empty() && std::invoke(span_of, rest.front()).to <= at) rest = rest.subspan(1);
  return !rest.empty() && std::invoke(span_of, rest.front()).contains(at) ? &rest.front() : nullptr;
}

}  // namespace

Pair::Pair(const Evidence& evidence, uint32_t feed, PeerIndex receiver, std::span<const Playback> playbacks)
    : evidence_(evidence), feeds_{feed}, receiver_(receiver), playbacks_(playbacks) {
  const Spans scored = evidence.standings.scored(source().camera, receiver, source().track);
  for (const Standing& standing : evidence.standings.of(source().camera, receiver)) {
    if (standing.eligible) eligible_.push_back(standing.span);
  }
  eligible_ = intersection(merged(std::move(eligible_)), scored);

  if (!source().thumbnail) {
    add_frames(feed, scored);
    return;
  }
  feeds_.push_back(*source().thumbnail);
  const Spans small = thumbnail_due();
  add_frames(feeds_[0], without(scored, small));
  add_frames(feeds_[1], intersection(scored, small));
  std::ranges::stable_sort(frames_, {}, &ScoredFrame::at);
}

// After a change of size the old one is due until the new one plays, and for no longer than a new watch has.
Spans Pair::thumbnail_due() const {
  const PeerLog& log = evidence_.record.peers[receiver_];
  const Duration deadline = deadline_between(evidence_.record, source().source, receiver_);
  const auto takes_over = [&](uint32_t index, Duration change) {
    const Span wait{change - deadline, change + rules::kAfterWatching};
    for (const SentFrame& sent : during(feed(index).frames, wait)) {
      if (playbacks_[index][&sent - feed(index).frames.data()] >= change) return sent.at;
    }
    return wait.to;
  };
  const Spans large = watched_spans(log, source().source, Track::video);
  std::vector<Span> due;
  for (Span span : watched_spans(log, source().source, Track::thumbnail)) {
    if (span_at(large, span.from - 1us)) span.from = takes_over(feeds_[1], span.from);
    if (span_at(large, span.to)) span.to = takes_over(feeds_[0], span.to);
    if (span.from < span.to) due.push_back(span);
  }
  return merged(std::move(due));
}

void Pair::add_frames(uint32_t index, const Spans& scored) {
  const std::vector<SentFrame>& all = feed(index).frames;
  std::span<const Standing> standings = evidence_.standings.of(source().camera, receiver_);
  std::span<const Span> scoring = scored;
  std::span<const Span> grace = evidence_.timeline.grace;
  bool watchable = false;
  if (!scored.empty()) frames_.reserve(frames_.size() + all.size());
  for (uint32_t place = 0; place < all.size() && !scoring.empty(); ++place) {
    const SentFrame& sent = all[place];
    const auto played = playbacks_[index][place];
    const bool follows_on = watchable && sent.stream == all[place - 1].stream;
    watchable = played && (sent.key || follows_on);
    if (!advance_to(scoring, sent.at, std::identity{})) continue;
    frames_.push_back({.at = sent.at,
                       .delay = played ? std::optional{*played - sent.at} : std::nullopt,
                       .standing = advance_to(standings, sent.at, &Standing::span),
                       .feed = index,
                       .place = place,
                       .in_grace = advance_to(grace, sent.at, std::identity{}) != nullptr,
                       .watchable = watchable});
  }
}

Tally Pair::promised(Span window) const {
  std::array<Tally, 2> sizes;
  for (const ScoredFrame& frame : during(frames_, window)) {
    if (frame.standing->eligible && !frame.in_grace)
      sizes[frame.feed != feeds_[0]].add(frame.delay.has_value());
  }
  Tally worst = sizes[0];
  worst += sizes[1];
  for (const Tally size : sizes) {
    if (size.all >= rules::kLeastFrames && size.share() < worst.share()) worst = size;
  }
  return worst;
}

bool Pair::are_served(std::span<const ScoredFrame> frames, Span window) const {
  Tally count;
  Tally bytes;
  for (const ScoredFrame& frame : frames) {
    count.add(frame.delay.has_value());
    bytes.add(frame.delay.has_value(), sent(frame).bytes);
  }
  if (frames.empty() || !count.reaches(rules::kOnTimePercent) || !bytes.reaches(rules::kServedBytesPercent)) {
    return false;
  }
  // "A mean target" may be the source's over the window, or over this pair's part of it. Both must do.
  const Targets& targets = evidence_.targets;
  return std::ranges::all_of(
      std::array{window, Span{frames.front().at, frames.back().at + 1us}}, [&](Span span) {
        return targets.mean_kbps(source().camera, span) >= targets.full_rate_kbps(source().camera);
      });
}

uint64_t Pair::played_bytes(Span window) const {
  uint64_t bytes = 0;
  for (const uint32_t index : feeds_) {
    for (const SentFrame& sent : during(feed(index).frames, window)) {
      if (playbacks_[index][&sent - feed(index).frames.data()]) bytes += sent.bytes;
    }
  }
  return bytes;
}

void Pair::add_freezes(WindowScore& score, Span window) const {
  const auto add = [&](Span freeze) {
    keep_highest(score.freeze, {freeze.to - freeze.from});
    if (score.unexcused_freeze >= freeze.to - freeze.from) return;
    Duration unexcused{};
    for (const Span& part : without({freeze}, evidence_.timeline.grace)) unexcused += part.to - part.from;
    keep_highest(score.unexcused_freeze, {unexcused});
  };
  for (const Span& stretch : intersection(eligible_, {window})) {
    Duration since = stretch.from;
    const Span captured{stretch.from - deadline_between(evidence_.record, source().source, receiver_),
                        stretch.to};
    std::vector<Duration> times;
    for (const uint32_t index : feeds_) {
      for (const SentFrame& sent : during(feed(index).frames, captured)) {
        const auto played = playbacks_[index][&sent - feed(index).frames.data()];
        if (played && stretch.contains(*played)) times.push_back(*played);
      }
    }
    std::ranges::sort(times);
    for (const Duration played : times) add({std::exchange(since, played), played});
    add({since, stretch.to});
  }
}

void Pair::add_to(WindowScore& score, Span window) const {
  const auto frames = during(frames_, window);
  if (source().track == Track::speech) {
    for (const ScoredFrame& frame : frames) {
      if (frame.standing->eligible) score.speech.add(frame.delay.has_value());
    }
    return;
  }

  for (const ScoredFrame& frame : frames) {
    score.scored.add(frame.delay.has_value());
    if (!frame.standing->eligible) continue;
    score.eligible.add(frame.delay.has_value());
    score.watchable.add(frame.watchable);
    score.delays.add(frame.delay);
    score.excess.add(frame.delay ? std::optional{*frame.delay - frame.standing->shortest} : std::nullopt);
  }
  if (!frames.empty()) score.served.add(served(window));
  std::vector<ScoredFrame> large;
  std::ranges::copy_if(frames, std::back_inserter(large),
                       [&](const ScoredFrame& frame) { return frame.feed == feeds_[0]; });
  if (!large.empty()) score.large_served.add(are_served(large, window));
  if (const Tally tally = promised(window); tally.all >= rules::kLeastFrames) {
    keep_lowest(score.worst_pair, tally.share());
  }
  add_freezes(score, window);
  score.played_bytes += played_bytes(window);
  if (source().thumbnail) add_switches(score, window);
}

void Pair::add_switches(WindowScore& score, Span window) const {
  const PeerLog& log = evidence_.record.peers[receiver_];
  const Spans small = watched_spans(log, source().source, Track::thumbnail);
  for (const Span& large : watched_spans(log, source().source, Track::video)) {
    const Span* scored = span_at(eligible_, large.from + rules::kAfterWatching);
    if (!scored || !window.contains(large.from) || !span_at(small, large.from - 1us)) continue;
    const Duration deadline = deadline_between(evidence_.record, source().source, receiver_);
    Duration shown_at = std::min(scored->to, large.to - deadline);
    if (shown_at <= large.from + rules::kAfterWatching) continue;
    for (const SentFrame& sent : during(source().frames, {large.from - deadline, shown_at})) {
      const auto played = playbacks_[feeds_[0]][&sent - source().frames.data()];
      if (sent.key && played >= large.from) shown_at = std::min(shown_at, *played);
    }
    score.switches.push_back(shown_at - large.from);
  }
}

}  // namespace tidemesh::lab
