#include "meeting/captions.h"

#include "meeting/meeting.h"

namespace tidemesh::meeting {
namespace {

// Within what others push on: see PushBudget.
constexpr Duration kCaptionSpacing = 200ms;
constexpr int kCaptionBurst = 20;
constexpr int64_t kLongestAgoMs = 600'000;

Result<Caption> draft_caption(const Log& log, const PeerId& author, Date today,
                              const CaptionRequest& request) {
  if (request.text.size() > Caption::kMostBytes || !is_plain_text(request.text))
    return fail("a caption is one line of plain text, of up to {} bytes", Caption::kMostBytes);
  if (!is_label(request.speaker))
    return fail("a speaker's name is one line of plain text, of up to {} bytes", kMaxLabelBytes);
  if (request.ago_ms < 0 || request.ago_ms > kLongestAgoMs)
    return fail("'ago_ms' must be 0 to {}", kLongestAgoMs);
  if (request.line < 0 || request.line > static_cast<int64_t>(kLatestDate))
    return fail("'line' must be 1 to {}", kLatestDate);
  return check_captioner(log, author).map([&](const Captioning& named) {
    return Caption{named.order,
                   static_cast<uint64_t>(request.line),
                   today - std::min(today, static_cast<Date>(request.ago_ms)),
                   request.done,
                   request.speaker,
                   request.text};
  });
}

// Starting from the date, no run uses the numbers of an earlier one. It goes on in the slot after that one's
// last, so that the lines which it displaces are the oldest.
uint64_t first_line(const Log& log, const PeerId& author, Date today) {
  uint64_t last = 0;
  for (const Entry& each : log.between({kTopic<Caption>, author}, {kTopic<Caption>, author, UINT64_MAX}))
    last = std::max(last, each.as<Caption>()->line);
  constexpr uint64_t kSlots = Caption::kLinesKept;
  return today + (last + 1 + kSlots - today % kSlots) % kSlots;
}

}  // namespace

std::optional<Captioning> captioning(const Log& log) {
  const Entry* order = log.find({kTopic<Captioner>});
  if (order == nullptr) return std::nullopt;
  const PeerId& who = order->as<Captioner>()->who;
  if (who == kEverybody || log.is_removed(who)) return std::nullopt;
  return Captioning{who, order->name()};
}

Result<Captioning> check_captioner(const Log& log, const PeerId& author) {
  const std::optional<Captioning> named = captioning(log);
  if (!named || named->who != author)
    return fail("only the captioner can write captions; ask a chair to name you");
  return *named;
}

Result<uint64_t> Meeting::caption(Instant now, CaptionRequest request) {
  const Date today = moment(now).today;
  if (const Result<> admitted = check_admitted(); !admitted) return tl::unexpected{admitted.error()};
  if (request.line == 0) {
    request.line = static_cast<int64_t>(last_caption_ == 0 ? first_line(log_, mesh_.self().id, today)
                                                           : last_caption_ + 1);
  }
  const Result<Caption> line = draft_caption(log_, mesh_.self().id, members_date(), request);
  if (!line) return tl::unexpected{line.error()};
  if (!captioning_.has(now)) return fail("you are sending too fast; wait a moment");
  captioning_.spend(now, kCaptionSpacing, (kCaptionBurst - 1) * kCaptionSpacing);
  last_caption_ = std::max(last_caption_, line->line);
  replicator_.publish(now, Entry::sign(mesh_.identity(), log_.key(), log_.next_stamp(today), *line));
  follow_log(now);
  return line->line;
}

}  // namespace tidemesh::meeting
