#include "meeting/recall.h"

#include <algorithm>
#include <utility>

namespace tidemesh::meeting {
namespace {

// A chair may be removing many.
constexpr Duration kRest = 5s;
// Any member can make somebody known, again and again. That must not keep a core busy.
constexpr Duration kLookEvery = 15s;
constexpr int kRestsForEachReading = 20;

Credit credit_in(const Credits& credits, const Entry& entry) {
  const auto found = credits.find(fingerprint_of(entry.author));
  return found == credits.end() ? 0 : found->second;
}

}  // namespace

void Recall::offer(const Entry& entry, const std::function<bool(const Entry&)>& authentic) {
  if (!is_history(entry) || entries_.contains(entry.id)) return;
  const Retention::Spares spares = [this](const Entry& each) { return credit_in(credits_, each); };
  const bool is_known = spares(entry) > 0;
  has_strangers_ |= !is_known;
  Retention& retention = entry.as<Chat>() ? chat_ : visits_;
  if (!is_known || !retention.would_keep(entry, spares) || !authentic(entry)) return;
  if (const Entry* going = retention.add(entries_.emplace(entry.id, entry).first->second, spares))
    entries_.erase(EntryId{going->id});
}

Recall::Found Recall::take() && {
  Found found{.has_strangers = has_strangers_};
  for (auto& [id, entry] : entries_) found.entries.push_back(std::move(entry));
  return found;
}

std::optional<Recall> RecallTimer::take_due(Instant now, const Log& log) {
  if (now < again_at_ || !(log.is_trimmed(Section::chat) || log.is_trimmed(Section::visits)))
    return std::nullopt;
  const bool has_room = removals_ != log.removals_hash();
  if (!has_room && (now < look_at_ || looked_at_ == log.version())) return std::nullopt;
  look_at_ = now + kLookEvery;
  looked_at_ = log.version();
  Credits credits = log.credits();
  for (const Entry& entry : log.between({kTopic<Chat>}, {kTopic<Departure> + 1}))
    has_strangers_ = has_strangers_ || credit_in(credits, entry) == 0;
  const auto was_known = [&](const Credits::Item& each) { return credits_.contains(each.first); };
  if (!has_room && (!has_strangers_ || std::ranges::all_of(credits, was_known))) return std::nullopt;
  removals_ = log.removals_hash();
  began_at_ = now;
  credits_ = credits;
  return Recall{std::move(credits)};
}

void RecallTimer::note_read(Instant now, const Recall::Found* found) {
  if (found) has_strangers_ = found->has_strangers;
  if (!found) removals_.reset();
  again_at_ = now + kRest;
  look_at_ = std::max(look_at_, now + kRestsForEachReading * (now - began_at_));
}

}  // namespace tidemesh::meeting
