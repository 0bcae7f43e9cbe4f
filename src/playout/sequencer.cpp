#include "playout/sequencer.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr int kDelayMemoryFrames = 16;  // half a second of video: steady enough to show to a person

}  // namespace

Sequencer::Sequencer(std::deque<Event>& events, const PlayFrame& first)
    : events_(events), source_(first.source), stream_(first.stream), next_(first.number) {}

void Sequencer::offer(Instant now, PlayFrame frame, Duration since_previous) {
  note_arrival(now, frame);
  if (frame.number < next_) return;
  if (!watching_ || (frame.number == next_ && held_.empty())) {
    play(now, std::move(frame));
    return;
  }
  hold(std::move(frame), since_previous);
  release(now);
}

void Sequencer::begin_at(FrameNumber number) {
  if (tally_.offered_at == kLongAgo) next_ = number;
  if (watching_ || number < next_) return;
  miss_until(number);
  watching_ = true;
}

void Sequencer::skip(Instant now, FrameNumber number) {
  if (number < next_ || number - next_ >= skipped_.size()) return;
  skipped_.set(number - next_);
  release(now);
}

void Sequencer::stop() {
  watching_ = false;
  held_.clear();
  held_bytes_ = 0;
}

void Sequencer::release(Instant now) {
  while (!held_.empty()) {
    if (waits_for_earlier(held_.front().frame.number) && now < next_wake() && !overfull()) return;
    release_first(now);
  }
}

void Sequencer::flush(Instant now) {
  while (!held_.empty()) release_first(now);
}

void Sequencer::end_before(Instant now, FrameNumber end) {
  while (!held_.empty() && held_.front().frame.number < end) release_first(now);
  if (end > next_) miss_until(end);
}

Instant Sequencer::next_wake() const {
  return held_.empty() ? kNever : std::ranges::min_element(held_, {}, &Held::until)->until;
}

void Sequencer::note_arrival(Instant now, const PlayFrame& frame) {
  const Duration age = now - frame.sent_at;
  tally_.delay += (age - tally_.delay) / (tally_.offered_at == kLongAgo ? 1 : kDelayMemoryFrames);
  tally_.offered_at = now;
}

void Sequencer::hold(PlayFrame frame, Duration since_previous) {
  const auto place =
      std::ranges::lower_bound(held_, frame.number, {}, [](const Held& held) { return held.frame.number; });
  if (place != held_.end() && place->frame.number == frame.number) return;
  const Instant until = frame.play_by - std::max(since_previous, kReadAllowance);
  held_bytes_ += frame.data.size();
  held_.insert(place, Held{std::move(frame), until});
}

bool Sequencer::waits_for_earlier(FrameNumber number) const {
  for (size_t i = 0; i < number - next_; ++i) {
    if (i == skipped_.size() || !skipped_[i]) return true;
  }
  return false;
}

bool Sequencer::overfull() const { return held_.size() > kMaxHeldFrames || held_bytes_ > kMaxHeldBytes; }

void Sequencer::release_first(Instant now) {
  PlayFrame frame = std::move(held_.front().frame);
  held_.erase(held_.begin());
  held_bytes_ -= frame.data.size();
  play(now, std::move(frame));
}

void Sequencer::play(Instant now, PlayFrame frame) {
  const uint64_t number = frame.number;
  miss_until(number);
  watching_ = true;
  if (now > frame.play_by) {
    miss_until(number + 1);
    return;
  }
  ++tally_.played;
  tally_.played_at = now;
  events_.emplace_back(std::move(frame));
  advance_to(number + 1);
}

void Sequencer::miss_until(uint64_t end) {
  if (end == next_) return;
  if (watching_) tally_.missed += end - next_;
  const auto last = static_cast<FrameNumber>(end - 1);
  auto* unread = events_.empty() ? nullptr : std::get_if<MissedFrames>(&events_.back());
  if (unread && unread->stream == stream_ && uint64_t{unread->last} + 1 == next_) {
    unread->last = last;
  } else {
    events_.emplace_back(MissedFrames{source_, stream_, static_cast<FrameNumber>(next_), last});
  }
  advance_to(end);
}

void Sequencer::advance_to(uint64_t next) {
  skipped_ >>= next - next_;
  tally_.next = next_ = next;
}

}  // namespace tidemesh
