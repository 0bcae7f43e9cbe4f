#include "daemon/api/engine_watch.h"

#include "captions/lines.h"

namespace tidemesh {
namespace {

constexpr Duration kCallsAreApart = 1h;  // as in a transcript
constexpr Duration kLongestAgo = 10min;  // that a caption takes
constexpr Duration kRetryGap = 250ms;

}  // namespace

void EngineWatch::inherit(Instant now, Duration missed) {
  if (missed <= 0s) return;
  gap_ = Gap{.from = now - missed, .may_be_the_end = true};
  mark_at_ = now;
}

// Somebody who was in it then is still in, with a microphone on. Nodes idle on after a call, and come back
// for its record.
bool EngineWatch::has_call_gone_on(Instant now) const {
  const meeting::Date today = meeting_.members_date();
  const meeting::Date then = today - std::min(today, static_cast<meeting::Date>((now - gap_->from) / 1ms));
  return std::ranges::any_of(meeting_.roster().on_the_mesh(), [&](const Member* person) {
    if (!person->microphone) return false;
    const std::vector<meeting::Attendee> visits = meeting_.history().attendance().rows_of(person->id, 0);
    return !visits.empty() && visits.back().arrived <= then && visits.back().left == 0;
  });
}

void EngineWatch::begin(Instant now, const ApiSession& engine, Duration missed) {
  if (!engines_.insert(&engine).second || engines_.size() > 1) return;
  if (gap_ && gap_->length > 0s && mark_at_ == kNever) gap_.reset();
  if (!gap_ && missed > 0s) gap_ = Gap{now - missed};
  if (!gap_ || now >= gap_->from + kCallsAreApart) return gap_.reset();
  gap_->length = now - gap_->from;
  gap_->may_be_the_end = false;
  mark_at_ = now;
}

void EngineWatch::disconnect(Instant now, const ApiSession& session) {
  if (engines_.erase(&session) == 0 || !engines_.empty()) return;
  gap_ = Gap{gap_ && mark_at_ != kNever ? gap_->from : now};
  mark_at_ = now;
}

void EngineWatch::tick(Instant now) {
  if (!gap_ || now < mark_at_) return;
  mark_at_ = now + kRetryGap;
  if (!meeting_.check_caught_up(now)) return;
  const Result<meeting::Captioning> named = check_captioner(meeting_.log(), meeting_.self().id);
  if (!named || (gap_->line != 0 && named->order != gap_->order)) return gap_.reset();
  if (gap_->may_be_the_end && now >= gap_->from + kCallsAreApart) return gap_.reset();
  if (gap_->may_be_the_end && !has_call_gone_on(now)) return;
  const Result<uint64_t> line =
      meeting_.caption(now, {.text = captions::gap_mark(gap_->length),
                             .line = static_cast<int64_t>(gap_->line),
                             .ago_ms = std::min(now - gap_->from, kLongestAgo) / 1ms});
  if (!line) return;
  gap_->order = named->order;
  gap_->line = *line;
  mark_at_ = kNever;
}

}  // namespace tidemesh
