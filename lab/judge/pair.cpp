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

Pair::Pair(const Evidence& evidence, const Feed& feed, PeerIndex receiver, const Playback& playback)
    : evidence_(evidence), feed_(feed), receiver_(receiver), playback_(playback) {
  const Spans scored = evidence.standings.scored(feed.camera, receiver, feed.track);
  std::span<const Standing> standings = evidence.standings.of(feed.camera, receiver);
  for (const Standing& standing : standings) {
    if (standing.eligible) eligible_.push_back(standing.span);
  }
  eligible_ = intersection(merged(std::move(eligible_)), scored);

  std::span<const Span> scoring = scored;
  std::span<const Span> grace = evidence.timeline.grace;
  bool watchable = false;
  if (!scored.empty()) frames_.reserve(feed.frames.size());
  for (uint32_t place = 0; place < feed.frames.size() && !scoring.empty(); ++place) {
    const SentFrame& sent = feed.frames[place];
    const auto played = playback[place];
    const bool follows_on = watchable && sent.stream == feed.frames[place - 1].stream;
    watchable = played && (sent.key || follows_on);
    if (!advance_to(scoring, sent.at, std::identity{})) continue;
    frames_.push_back({.at = sent.at,
                       .delay = played ? std::optional{*played - sent.at} : std::nullopt,
                       .standing = advance_to(standings, sent.at, &Standing::span),
                       .place = place,
                       .in_grace = advance_to(grace, sent.at, std::identity{}) != nullptr,
                       .watchable = watchable});
  }
}

Tally Pair::promised(Span window) const {
  Tally tally;
  for (const ScoredFrame& frame : during(frames_, window)) {
    if (frame.standing->eligible && !frame.in_grace) tally.add(frame.delay.has_value());
  }
  return tally;
}

bool Pair::served(Span window) const {
  const auto frames = during(frames_, window);
  Tally count;
  Tally bytes;
  for (const ScoredFrame& frame : frames) {
    count.add(frame.delay.has_value());
    bytes.add(frame.delay.has_value(), feed_.frames[frame.place].bytes);
  }
  if (frames.empty() || !count.reaches(rules::kOnTimePercent) || !bytes.reaches(rules::kServedBytesPercent)) {
    return false;
  }
  if (feed_.track == Track::thumbnail) return true;  // it has only one rate
  // "A mean target" may be the source's over the window, or over this pair's part of it. Both must do.
  const Targets& targets = evidence_.targets;
  return std::ranges::all_of(
      std::array{window, Span{frames.front().at, frames.back().at + 1us}}, [&](Span span) {
        return targets.mean_kbps(feed_.camera, span) >= targets.full_rate_kbps(feed_.camera);
      });
}

uint64_t Pair::played_bytes(Span window) const {
  uint64_t bytes = 0;
  for (const SentFrame& sent : during(feed_.frames, window)) {
    if (playback_[&sent - feed_.frames.data()]) bytes += sent.bytes;
  }
  return bytes;
}

std::optional<Duration> Pair::longest_freeze(Span window) const {
  std::optional<Duration> longest;
  for (const Span& stretch : intersection(eligible_, {window})) {
    Duration since = stretch.from;
    const Span captured{stretch.from - evidence_.record.scenario.deadline, stretch.to};
    for (const SentFrame& sent : during(feed_.frames, captured)) {
      const auto played = playback_[&sent - feed_.frames.data()];
      if (!played || !stretch.contains(*played)) continue;
      keep_highest(longest, {*played - since});
      since = *played;
    }
    keep_highest(longest, {stretch.to - since});
  }
  return longest;
}

void Pair::add_to(WindowScore& score, Span window) const {
  const auto frames = during(frames_, window);
  if (feed_.track == Track::speech) {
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
  if (const Tally tally = promised(window); tally.all >= rules::kLeastFrames) {
    keep_lowest(score.worst_pair, tally.share());
  }
  keep_highest(score.freeze, longest_freeze(window));
  score.played_bytes += played_bytes(window);
  if (feed_.track == Track::video) add_switches(score, window);
}

void Pair::add_switches(WindowScore& score, Span window) const {
  const PeerLog& log = evidence_.record.peers[receiver_];
  const Spans small = watched_spans(log, feed_.source, Track::thumbnail);
  for (const Span& large : watched_spans(log, feed_.source, Track::video)) {
    const Span* scored = span_at(eligible_, large.from + rules::kAfterWatching);
    if (!scored || !window.contains(large.from) || !span_at(small, large.from - 1us)) continue;
    Duration shown_at = scored->to;
    for (const SentFrame& sent :
         during(feed_.frames, {large.from - evidence_.record.scenario.deadline, scored->to})) {
      const auto played = playback_[&sent - feed_.frames.data()];
      if (sent.key && played >= large.from) shown_at = std::min(shown_at, *played);
    }
    score.switches.push_back(shown_at - large.from);
  }
}

}  // namespace tidemesh::lab
