#include "playout/playout.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Two tracks each of 4,096 people. Streams are remembered after stop() too, so that their order survives it.
constexpr size_t kMaxStreams = 8192;

}  // namespace

Playout::Playout(std::deque<Event>& events, Duration deadline, Instant now)
    : events_(events), deadline_(deadline), remembers_from_(now) {}

void Playout::offer(Instant now, PlayFrame frame, Duration since_previous,
                    std::optional<FrameNumber> earlier) {
  // Whatever the clocks say, it was sent before it arrived.
  frame.play_by = std::min(frame.play_by, now + deadline_);
  Sequencer* sequencer = sequencer_for(now, frame);
  if (!sequencer) return;
  const Instant wake_before = sequencer->next_wake();
  if (earlier) sequencer->begin_at(*earlier);
  sequencer->offer(now, std::move(frame), since_previous);
  if (sequencer->next_wake() == wake_before) return;
  if (wake_before == kNever) holding_.push_back(sequencer);
  update_wake();
}

void Playout::skip(Instant now, StreamId stream, FrameNumber number) {
  Run* run = runs_.find(stream);
  if (!run) return;
  Sequencer& sequencer = run->sequencer;
  const Instant wake_before = sequencer.next_wake();
  sequencer.skip(now, number);
  if (sequencer.next_wake() != wake_before) update_wake();
}

void Playout::stop(StreamId stream) {
  Run* run = runs_.find(stream);
  if (!run) return;
  run->sequencer.stop();
  update_wake();
}

void Playout::end_watch(Instant now, StreamId stream) {
  const Run* run = runs_.find(stream);
  if (!run) return;
  remembers_from_ = std::max(remembers_from_, std::min(now, run->sequencer.tally().offered_at + 1us));
  forget(*run);
  update_wake();
}

void Playout::miss_start(const PeerId& source, StreamId stream, FrameNumber first, FrameNumber end) {
  if (first < end && !runs_.find(stream)) events_.emplace_back(MissedFrames{source, stream, first, end - 1});
}

void Playout::miss_end(Instant now, const PeerId& source, StreamId stream, FrameNumber end) {
  Run* run = runs_.find(stream);
  if (!run || run->sequencer.source() != source) return;
  run->sequencer.end_before(now, end);
  update_wake();
}

void Playout::handle_timeout(Instant now) {
  if (now < wake_) return;
  for (Sequencer* sequencer : holding_) sequencer->release(now);
  update_wake();
}

Playout::Tally Playout::tally(StreamId stream) const {
  const Run* run = runs_.find(stream);
  return run ? run->sequencer.tally() : Tally{};
}

// Null if playing the frame could break its source's order. That is judged by the earliest that it can
// have been sent, against times read from this host's own clock, so no error in an offset can fool it.
Sequencer* Playout::sequencer_for(Instant now, const PlayFrame& frame) {
  Run* run = runs_.find(frame.stream);
  if (run && run->sequencer.source() == frame.source) return &run->sequencer;

  const Instant sent_after = frame.play_by - deadline_;
  if (run) {
    // The run has changed hands, and the numbers that its last holder used say nothing about this one's. If
    // it changes back, nothing that was played before can pass this test.
    if (sent_after <= run->sequencer.tally().offered_at) return nullptr;
    run->sequencer.flush(now);
    forget(*run);
    update_wake();
  }
  if (sent_after < remembers_from_) return nullptr;
  if (Run* other_run = run_like(frame)) {
    // Runs never overlap, so one frame sent after one of the other's arrived proves this the later run.
    if (sent_after <= other_run->first_offered_at) return nullptr;
    other_run->sequencer.flush(now);
    forget(*other_run);
  } else if (runs_.size() == kMaxStreams) {
    forget_stalest();
  }
  update_wake();
  return &runs_.obtain(frame.stream, Run{Sequencer{events_, frame}, now}).sequencer;
}

Playout::Run* Playout::run_like(const PlayFrame& frame) const {
  for (Run& run : runs_) {
    if (track_of(run.sequencer.stream()) == track_of(frame.stream) && run.sequencer.source() == frame.source)
      return &run;
  }
  return nullptr;
}

void Playout::forget_stalest() {
  const auto offered_at = [](const Run& run) { return run.sequencer.tally().offered_at; };
  const Run* stalest = &runs_.at(0);
  for (const Run& run : runs_) {
    if (offered_at(run) < offered_at(*stalest)) stalest = &run;
  }
  remembers_from_ = std::max(remembers_from_, offered_at(*stalest) + 1us);
  forget(*stalest);
}

void Playout::forget(const Run& run) {
  std::erase(holding_, &run.sequencer);
  runs_.erase_if([gone = &run](const Run& each) { return &each == gone; });
}

void Playout::update_wake() {
  wake_ = kNever;
  std::erase_if(holding_, [](const Sequencer* sequencer) { return sequencer->next_wake() == kNever; });
  for (const Sequencer* sequencer : holding_) wake_ = std::min(wake_, sequencer->next_wake());
}

}  // namespace tidemesh
