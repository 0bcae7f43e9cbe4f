#include "daemon/api/engine_watch.h"

#include "captions/lines.h"

namespace tidemesh {
namespace {

constexpr Duration kCallsAreApart = 1h;  // as in a transcript
constexpr Duration kLongestAgo = 10min;  // that a caption takes
constexpr Duration kRetryGap = 250ms;

}  // namespace

void EngineWatch::begin(Instant now, const ApiSession& engine, Duration missed) {
  if (!engines_.insert(&engine).second || engines_.size() > 1) return;
  if (gap_ && gap_->length > 0s && mark_at_ == kNever) gap_.reset();
  if (!gap_ && missed > 0s) gap_ = Gap{now - missed};
  if (!gap_ || now >= gap_->from + kCallsAreApart) return gap_.reset();
  gap_->length = now - gap_->from;
  mark_at_ = now;
}

void EngineWatch::disconnect(Instant now, const ApiSession& session) {
  if (engines_.erase(&session) == 0 || !engines_.empty()) return;
  gap_ = Gap{gap_ && mark_at_ != kNever ? gap_->from : now};
  mark_at_ = now;
}

// A program that is stopped while others have their microphones on may only be restarted.
void EngineWatch::leave(Instant now) {
  const auto may_speak = [&](const Member* each) {
    return each->microphone && each->id != meeting_.self().id;
  };
  if (!std::exchange(engines_, {}).empty() && meeting_.was_stopped() &&
      std::ranges::any_of(meeting_.roster().on_the_mesh(), may_speak)) {
    gap_ = Gap{now};
    mark_at_ = now;
  }
  tick(now);
}

// An engine in a working group does not hear the main room.
void EngineWatch::follow_room(Instant now) {
  if (!engines_.empty() && is_closed(meeting_.placement().company_of(meeting_.self().id))) {
    in_group_since_ = std::min(in_group_since_, now);
    return;
  }
  const Instant from = std::exchange(in_group_since_, kNever);
  if (from == kNever) return;
  gap_ = Gap{gap_ && mark_at_ != kNever ? std::min(gap_->from, from) : from};
  if (!engines_.empty()) gap_->length = now - gap_->from;
  mark_at_ = now;
}

void EngineWatch::tick(Instant now) {
  follow_room(now);
  meeting_.set_listening(now, !engines_.empty() || (gap_ && mark_at_ != kNever));
  if (!gap_ || now < mark_at_) return;
  mark_at_ = now + kRetryGap;
  if (!meeting_.check_caught_up(now)) return;
  const Result<meeting::Captioning> named = check_captioner(meeting_.log(), meeting_.self().id);
  if (!named || (gap_->line != 0 && named->order != gap_->order)) return gap_.reset();
  const Result<uint64_t> line =
      meeting_.caption(now, {.text = captions::gap_mark(gap_->length),
                             .line = static_cast<int64_t>(gap_->line),
                             .ago_ms = std::min(now - gap_->from, kLongestAgo) / 1ms});
  if (!line) return;
  gap_->order = named->order;
  gap_->line = *line;
  mark_at_ = kNever;
  meeting_.set_listening(now, !engines_.empty());
}

}  // namespace tidemesh
