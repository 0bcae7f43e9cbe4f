#include "playout/playout.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Both tracks of 4,096 people. Streams are remembered after stop() too, so that their order survives it.
constexpr size_t kMaxStreams = 8192;

}  // namespace

Playout::Playout(std::deque<Event>& events, Duration deadline, Instant now)
    : events_(events), deadline_(deadline), remembers_from_(now) {}

void Playout::offer(Instant now, PlayFrame frame, Duration since_previous) {
  // Whatever the clocks say, it was sent before it arrived.
  frame.play_by = std::min(frame.play_by, now + deadline_);
  Sequencer* sequencer = sequencer_for(now, frame);
  if (!sequencer) return;
  const Instant wake_before = sequencer->next_wake();
  sequencer->offer(now, std::move(frame), since_previous);
  if (sequencer->next_wake() == wake_before) return;
  if (wake_before == kNever) holding_.push_back(sequencer);
  update_wake();
}

void Playout::skip(Instant now, StreamId stream, FrameNumber number) {
  const auto run = runs_.find(stream);
  if (run == runs_.end()) return;
  Sequencer& sequencer = run->second.sequencer;
  const Instant wake_before = sequencer.next_wake();
  sequencer.skip(now, number);
  if (sequencer.next_wake() != wake_before) update_wake();
}

void Playout::stop(StreamId stream) {
  const auto run = runs_.find(stream);
  if (run == runs_.end()) return;
  run->second.sequencer.stop();
  update_wake();
}

void Playout::handle_timeout(Instant now) {
  if (now < wake_) return;
  for (Sequencer* sequencer : holding_) sequencer->release(now);
  update_wake();
}

Playout::Tally Playout::tally(StreamId stream) const {
  const auto run = runs_.find(stream);
  return run == runs_.end() ? Tally{} : run->second.sequencer.tally();
}

// Null if playing the frame could break its source's order. That is judged by the earliest that it can
// have been sent, against times read from this host's own clock, so no error in an offset can fool it.
Sequencer* Playout::sequencer_for(Instant now, const PlayFrame& frame) {
  if (const auto run = runs_.find(frame.stream); run != runs_.end()) return &run->second.sequencer;

  const Instant sent_after = frame.play_by - deadline_;
  if (sent_after < remembers_from_) return nullptr;
  const auto other_run = std::ranges::find_if(runs_, [&](const auto& entry) {
    return track_of(entry.first) == track_of(frame.stream) && entry.second.sequencer.source() == frame.source;
  });
  if (other_run != runs_.end()) {
    // Runs never overlap, so one frame sent after one of the other's arrived proves this the later run.
    if (sent_after <= other_run->second.first_offered_at) return nullptr;
    other_run->second.sequencer.flush(now);
    forget(other_run);
  } else if (runs_.size() == kMaxStreams) {
    forget_stalest();
  }
  update_wake();
  return &runs_.emplace(frame.stream, Run{Sequencer{events_, frame}, now}).first->second.sequencer;
}

void Playout::forget_stalest() {
  const auto offered_at = [](const auto& entry) { return entry.second.sequencer.tally().offered_at; };
  const auto stalest = std::ranges::min_element(runs_, {}, offered_at);
  remembers_from_ = std::max(remembers_from_, offered_at(*stalest) + 1us);
  forget(stalest);
}

void Playout::forget(Runs::iterator run) {
  std::erase(holding_, &run->second.sequencer);
  runs_.erase(run);
}

void Playout::update_wake() {
  wake_ = kNever;
  std::erase_if(holding_, [](const Sequencer* sequencer) { return sequencer->next_wake() == kNever; });
  for (const Sequencer* sequencer : holding_) wake_ = std::min(wake_, sequencer->next_wake());
}

}  // namespace tidemesh
