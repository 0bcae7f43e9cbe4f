#include "meeting/captions.h"

#include "meeting/meeting.h"

namespace tidemesh::meeting {
namespace {

constexpr int64_t kLongestAgoMs = 600'000;

Result<CaptionText> check_caption(const Log& log, const PeerId& author, Date today,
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
    return CaptionText{named.order, static_cast<uint64_t>(request.line),
                       today - std::min(today, static_cast<Date>(request.ago_ms)), request.speaker,
                       request.text};
  });
}

// CaptionBook takes a line whose number is its stamp, or just above, for one that is numbered by its end, and
// moves it. A typist's numbers can lie there by chance, so the stamp steps past them.
Stamp first_stamp(const CaptionText& text, Date date) {
  constexpr uint64_t kNumberedLateWithin = 20;
  return text.time < date && text.line - date < kNumberedLateWithin ? text.line + 1 : date;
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

const Entry* line_in_progress(const Log& log, const Captioning& named) {
  const Entry* entry = log.find({kTopic<CaptionDraft>, named.who, CaptionDraft::slot()});
  return entry != nullptr && entry->as<CaptionDraft>()->order == named.order ? entry : nullptr;
}

Date Meeting::caption_date() const {
  return std::min(author_.common_date().for_history(log_, today_, log_.is_chair(mesh_.self().id)),
                  kLatestDate);
}

void Meeting::set_listening(Instant now, bool listens) {
  const std::optional<Captioning> named = listens ? captioning(log_) : std::nullopt;
  const EntryId order = named && named->who == mesh_.self().id ? named->order : 0;
  if (order == listens_under_ || !may(now, Deed::take_part)) return;
  const bool begins = listens_under_ == 0;
  const Date date = caption_date();
  CaptionText text{begins ? order : listens_under_, 0, date};
  text.line = line_numbers_.draw(now, date, text.order, 0);
  const Caption mark{text, line_numbers_.finish(text.order, text.line), {{mesh_.self().run, begins}}};
  if (history_.submit_caption(now, Entry::sign(mesh_.identity(), log_.key(), date, mark)))
    listens_under_ = begins ? order : 0;
  follow_log(now);
}

Result<uint64_t> Meeting::caption(Instant now, CaptionRequest request) {
  const Date today = moment(now).today;
  const Date date = caption_date();
  const PeerId& self = mesh_.self().id;
  notice_absence(now);
  if (const Result<> allowed = check(now, Deed::take_part); !allowed) return tl::unexpected{allowed.error()};
  if (const Result<> allowed = check_may_caption(self); !allowed) return tl::unexpected{allowed.error()};
  if (request.since && may_have_been_in_a_room(now, *request.since))
    return fail("that may have been written in a working group, and captions go to everybody; begin again");
  Result<CaptionText> text = check_caption(log_, self, date, request);
  if (!text) return tl::unexpected{text.error()};
  if (!captioning_.take(now)) return fail("you are sending too fast; wait a moment");

  if (text->line == 0)
    text->line = line_numbers_.draw(now, date, text->order, static_cast<Date>(request.ago_ms));
  const CaptionBook::Row* version = history_.captions().last_before(text->order, self, text->line + 1);
  const bool is_finished = version != nullptr && version->line == text->line;
  if (request.done) {
    const Stamp stamp = is_finished ? std::max(date, version->stamp + 1) : first_stamp(*text, date);
    Caption line{*text, is_finished ? version->after : line_numbers_.finish(text->order, text->line)};
    if (listens_under_ == text->order) line.engine = {mesh_.self().run};
    const Result<> taken =
        history_.submit_caption(now, Entry::sign(mesh_.identity(), log_.key(), stamp, line));
    if (!taken) return tl::unexpected{taken.error()};
  } else if (is_finished) {
    return fail("that line is finished; give its correction whole, with 'done'");
  } else {
    replicator_.publish(
        now, Entry::sign(mesh_.identity(), log_.key(), log_.next_stamp(today), CaptionDraft{*text}));
  }
  follow_log(now);
  return text->line;
}

}  // namespace tidemesh::meeting
