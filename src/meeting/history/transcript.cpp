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
  dates_.add(message);
  if (const auto* word = message.as<Redated>()) {
    for (const Redated::Row& row : word->rows) {
      if (contains(row.id) && author_of(row.id) == message.author) note_change(row.id);
    }
  }
  const std::optional<Said> said = said_in(message);
  if (!said) return;
  if (rows_.contains(message.id)) return note_change(message.id);
  Place place{message.stamp, message.stamp, message.id};
  if (const Post* post = message.as<Post>()) {
    place.rank = std::max(place.rank, follow(message.id, *post));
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

// Returns the least rank that it can have.
uint64_t Transcript::follow(EntryId message, const Post& post) {
  std::vector<EntryId> named = post.also.messages;
  if (post.after != 0) named.push_back(post.after);
  uint64_t rank = 0;
  for (const EntryId id : named) {
    answers_.emplace(id, message);
    std::erase(adrift_, id);
    if (contains(id)) {
      rank = std::max(rank, place_of(id).rank + 1);
    } else {
      awaited_.insert(id);
    }
  }
  awaited_.erase(message);
  if (!answers_.contains(message)) adrift_.push_back(message);
  if (adrift_.size() > AlsoAfter::kMost + 1) adrift_.erase(adrift_.begin());
  if (awaited_.empty()) adrift_.clear();
  return rank;
}

void Transcript::name_those_seen(Post& next) const {
  next.after = order_.empty() ? 0 : order_.rbegin()->id;
  for (const EntryId id : adrift_ | std::views::reverse) {
    if (id != next.after && next.also.messages.size() < AlsoAfter::room_beside(next.text))
      next.also.messages.push_back(id);
  }
}

// They came first, and were placed by their dates. It takes them in their old order, and so moves each once.
void Transcript::move_answers_to(EntryId message) {
  std::map<Place, uint64_t> due;  // with their new ranks
  const auto push_behind = [&](Place named, Place was) {
    const auto [first, end] = answers_.equal_range(named.id);
    for (const EntryId answer : std::ranges::subrange{first, end} | std::views::values) {
      const Place place = place_of(answer);
      // With two messages of one id, an author could make a ring of them.
      if (place.rank <= named.rank && place > was && answer != message)
        due[place] = std::max(due[place], named.rank + 1);
    }
  };
  for (push_behind(place_of(message), {}); !due.empty();) {
    const auto next = due.extract(due.begin());
    Place& place = rows_.at(next.key().id).place;
    order_.erase(place);
    place.rank = next.mapped();
    order_.insert(place);
    note_change(place.id);
    push_behind(place, next.key());
  }
}

std::vector<PeerId> Transcript::authors_with_gaps() const {
  std::vector<PeerId> ids;
  for (const auto& key : with_gaps_) {
    const size_t withheld = stubs_ != nullptr ? stubs_->count_in_thread(thread_of_run(key.second)) : 0;
    if (runs_.at(key).held + withheld < runs_.at(key).end) ids.push_back(key.first);
  }
  sort_unique(ids);
  return ids;
}

}  // namespace tidemesh::meeting
