#include "meeting/history/transcript.h"

#include <ranges>

#include "base/algorithms.h"

namespace tidemesh::meeting {

std::optional<Said> said_in(const Entry& entry) {
  if (const Post* post = entry.as<Post>())
    return Said{std::min(entry.stamp, kLatestDate), post->name, post->text, post->attached.file};
  if (const Chat* old = entry.as<Chat>()) return Said{old->time, old->name, old->text};
  return std::nullopt;
}

void Transcript::add(const Entry& message) {
  const std::optional<Said> said = said_in(message);
  if (!said) return;
  if (rows_.contains(message.id)) return note_change(message.id);
  Place place{message.stamp, message.stamp, message.id};
  if (const Post* post = message.as<Post>()) {
    if (post->after != 0) answers_.emplace(post->after, message.id);
    if (const auto named = rows_.find(post->after); named != rows_.end())
      place.rank = std::max(place.rank, named->second.place.rank + 1);
    const std::pair run{message.author, post->run};
    Numbers& numbers = runs_[run];
    numbers = {numbers.held + 1, std::max(numbers.end, post->number + 1)};
    numbers.held < numbers.end ? void(with_gaps_.insert(run)) : void(with_gaps_.erase(run));
  }
  auto& [author, messages] = *by_author_.try_emplace(message.author).first;
  messages.push_back(message.id);
  rows_.emplace(message.id, Row{place, &author, said->file.has_value()});
  if (said->file) files_.push_back({message.id, author, said->time, *said->file});
  order_.insert(place);
  note_change(message.id);
  move_answers_to(message.id);
}

// They came first, and were placed by their dates.
void Transcript::move_answers_to(EntryId message) {
  for (std::vector<EntryId> moved{message}; !moved.empty();) {
    const Place named = place_of(moved.back());
    moved.pop_back();
    const auto [first, end] = answers_.equal_range(named.id);
    for (const EntryId answer : std::ranges::subrange{first, end} | std::views::values) {
      Place& place = rows_.at(answer).place;
      // With two messages of one id, an author could make a ring of them.
      if (place.rank > named.rank || answer == message) continue;
      order_.erase(place);
      place.rank = named.rank + 1;
      order_.insert(place);
      note_change(answer);
      moved.push_back(answer);
    }
  }
}

std::span<const EntryId> Transcript::messages_by(const PeerId& author) const {
  const auto found = by_author_.find(author);
  return found == by_author_.end() ? std::span<const EntryId>{} : found->second;
}

uint64_t Transcript::skipped_by(const Entry& message) const {
  const Post* post = message.as<Post>();
  if (!post) return 0;
  const auto run = runs_.find({message.author, post->run});
  return post->number - std::min(post->number, run == runs_.end() ? 0 : run->second.end);
}

std::vector<PeerId> Transcript::authors_with_gaps() const {
  std::vector<PeerId> ids;
  for (const auto& [author, run] : with_gaps_) ids.push_back(author);
  sort_unique(ids);
  return ids;
}

}  // namespace tidemesh::meeting
