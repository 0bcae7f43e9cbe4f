#include "session/caption_feed.h"

#include "base/algorithms.h"
#include "session/meeting_json.h"
#include "session/verdict_json.h"

namespace tidemesh {
namespace {

using meeting::CaptionBook;

// About five minutes of speech, and a third of a second of a guest's allowance.
constexpr size_t kLinesAtOnce = 64;

api::CaptionLine to_line(const meeting::CaptionText& caption, bool done) {
  return {message_id(caption.order), caption.line, static_cast<int64_t>(caption.time),
          caption.speaker,           caption.text, done};
}

bool is_of_this_call(const meeting::Meeting& meeting, meeting::Date time) {
  return time + CaptionBook::kBetweenCalls >= meeting.caption_date();
}

// A line that is in doubt is only for the transcript. For one that is repeated, its typist is shown the
// first.
const CaptionBook::Row* as_news(const CaptionBook& book, const meeting::CaptionTerms& terms,
                                const CaptionBook::Row& row) {
  const auto term = terms.find(row.order);
  if (term == terms.end() || !term->second.covers(book.written(row)) ||
      book.find(terms, row.order, row.line) != &row)
    return nullptr;
  const CaptionBook::Row* first = book.repeated_by(terms, row);
  return first != nullptr ? first : &row;
}

}  // namespace

void add_caption_lines(std::vector<api::CaptionLine>& lines, const CaptionBook& book,
                       const meeting::CaptionTerms& terms, const CaptionBook::Row& row,
                       const meeting::Entry& entry, const CutShort& cut_short) {
  api::CaptionLine line = to_line(*entry.as<meeting::Caption>(), true);
  line.time = static_cast<int64_t>(book.time_of(row));
  line.after_gap = book.follows_gap(terms, row);
  line.in_doubt = !terms.at(row.order).covers(book.written(row));
  const bool is_only_the_engines = row.engine && line.text.empty() && book.is_first_version(row);
  if (!is_only_the_engines || line.after_gap) lines.push_back(line);
  if (const auto hole = cut_short.find(&row); hole != cut_short.end())
    lines.push_back({line.order, line.line + 1, line.time + 1, "",
                     api::caption_mark(static_cast<int64_t>(hole->second) * 1ms), true});
}

// True if the captioner has changed.
bool CaptionFeed::follow_orders(const meeting::Meeting& meeting) {
  const meeting::Log& log = meeting.log();
  if (std::exchange(orders_, log.hash(meeting::Section::orders)) == orders_) return false;
  // A line may have come before the order that makes it count.
  if (std::exchange(terms_, caption_terms(log)) != terms_) {
    const CaptionBook& book = meeting.history().captions();
    if (arrivals_ == 0) arrivals_ = book.arrivals().size();
    for (const CaptionBook::Row* row : book.latest(terms_, Part::latest_call, kLinesAtOnce)) {
      if (is_of_this_call(meeting, book.time_of(*row))) untold_.push_back(row);
    }
  }
  return std::exchange(named_, captioning(log)) != named_;
}

void CaptionFeed::follow_book(const meeting::Meeting& meeting) {
  const CaptionBook::Rows& arrivals = meeting.history().captions().arrivals();
  for (const CaptionBook::Row* row : std::span{arrivals}.subspan(std::exchange(arrivals_, arrivals.size()))) {
    if (is_of_this_call(meeting, meeting.history().captions().time_of(*row))) untold_.push_back(row);
  }
}

bool CaptionFeed::is_withheld(const meeting::Meeting& meeting, const CaptionBook::Row& row) const {
  return guest_ && !meeting.history().readers().may_read(*guest_, row.id, row.stamp);
}

// It stops at one that is only on the disk.
std::vector<api::CaptionLine> CaptionFeed::take_some(const meeting::Meeting& meeting, Queue& rows) const {
  const meeting::Archive& archive = meeting.history().archive();
  const CaptionBook& book = meeting.history().captions();
  for (const CaptionBook::Row* row : rows | std::views::take(2 * kLinesAtOnce)) archive.prefetch(row->id);
  const CutShort none;
  const CutShort& cut_short = &rows == &untold_ ? none : copy_->cut_short;
  std::vector<api::CaptionLine> lines;
  for (; !rows.empty() && lines.size() < kLinesAtOnce; rows.pop_front()) {
    const CaptionBook::Row& row = *rows.front();
    const CaptionBook::Row* version =
        &rows == &untold_ ? as_news(book, terms_, row) : book.find(terms_, row.order, row.line);
    if (version == nullptr || is_withheld(meeting, *version)) continue;
    if (const std::optional<meeting::Entry> entry = archive.find(version->id)) {
      add_caption_lines(lines, book, terms_, *version, *entry, cut_short);
    } else if (archive.contains(version->id)) {
      break;
    } else {
      // The disk has lost it.
      lines.push_back({message_id(row.order), row.line, static_cast<int64_t>(row.time), "", "", true, true});
    }
  }
  return lines;
}

std::optional<api::CaptionLine> CaptionFeed::take_draft(const meeting::Meeting& meeting) {
  const meeting::Entry* entry = named_ ? line_in_progress(meeting.log(), *named_) : nullptr;
  if (entry == nullptr || std::exchange(draft_, entry->id) == entry->id) return std::nullopt;
  const auto& draft = *entry->as<meeting::CaptionDraft>();
  const bool is_finished = meeting.history().captions().find(terms_, draft.order, draft.line) != nullptr;
  if (is_finished || !is_of_this_call(meeting, draft.time)) return std::nullopt;
  return to_line(draft, false);
}

std::optional<nlohmann::json> CaptionFeed::take_part(Instant now, const meeting::Meeting& meeting,
                                                     Part part) {
  if (!copy_ || copy_->part != part) copy_ = {part, now};
  if (copy_->is_given) return std::nullopt;
  // If the disk turns out to have lost a line, it begins again.
  const uint64_t losses = meeting.history().archive().losses();
  if (!copy_->verdict || copy_->losses != losses) {
    copy_ = {part, copy_->asked_at, meeting.verdict(meeting::Matter::transcript, copy_->asked_at, now),
             losses};
    if (!copy_->verdict) return std::nullopt;
    const CaptionBook::Rows rows = meeting.history().captions().latest(terms_, part);
    copy_->rest = {rows.begin(), rows.end()};
    copy_->cut_short = meeting.history().captions().cut_short(
        rows, std::bind_front(&meeting::Meeting::is_running, &meeting));
    if (std::erase_if(copy_->rest, [&](const CaptionBook::Row* row) { return is_withheld(meeting, *row); }) >
        0)
      copy_->verdict->covers_own_calls = true;
  }
  std::vector<api::CaptionLine> lines = take_some(meeting, copy_->rest);
  copy_->is_given = copy_->rest.empty();
  if (lines.empty() && !copy_->is_given) return std::nullopt;
  const size_t from = std::exchange(copy_->given, copy_->given + lines.size());
  if (std::ranges::any_of(lines, &api::CaptionLine::after_gap))
    copy_->verdict = {meeting::Verdict::Kind::partial, "it lacks some lines, where it says so"};
  nlohmann::json json =
      api::TranscriptPart{from, copy_->is_given, copy_->verdict->is_whole(), std::move(lines)};
  if (copy_->is_given) json.update(nlohmann::json(verdict_to_json(*copy_->verdict)));
  return std::optional<nlohmann::json>{std::in_place, std::move(json)};
}

std::optional<api::Captions> CaptionFeed::poll(Instant now, const meeting::Meeting& meeting,
                                               std::optional<Part> transcript, const Member* guest) {
  guest_ = guest != nullptr ? std::optional{guest->id} : std::nullopt;
  const bool has_changed = follow_orders(meeting);
  follow_book(meeting);
  api::CaptionNews news{static_cast<int64_t>(meeting.caption_date()), named_ ? message_id(named_->order) : "",
                        take_some(meeting, untold_)};
  if (const std::optional<api::CaptionLine> draft = take_draft(meeting)) news.lines.push_back(*draft);
  const std::optional<nlohmann::json> part = transcript ? take_part(now, meeting, *transcript) : std::nullopt;
  if (news.lines.empty() && !has_changed && !part) return std::nullopt;
  nlohmann::json json = news;
  for (const auto& [order, term] : terms_) {
    if (const std::string id = message_id(order); contains(news.lines, id, &api::CaptionLine::order))
      json["captioners"][id] = term.who.to_string();
  }
  if (part) json["transcript"] = *part;
  return api::Captions{json.dump()};
}

}  // namespace tidemesh
