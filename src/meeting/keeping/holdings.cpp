#include "meeting/keeping/holdings.h"

#include <utility>

namespace tidemesh::meeting {

void Holdings::add(const Entry& entry, bool is_stored) {
  if (const auto* decided = entry.as<Decided>()) return chain_.add(decided->block, entry.author, entry.id);
  const bool is_goodbye = entry.as<Attended>() && entry.as<Attended>()->end == End::goodbye;
  const bool is_pressing =
      entry.section() != Section::visits || entry.as<Ballots>() || entry.as<TallyPage>() || is_goodbye;
  (is_pressing && !is_stored ? pressing_ : others_).ids.push_back(entry.id);
}

void Holdings::follow_log() {
  if (chain_.length() > 0) return;
  if (const std::optional<PeerId> organiser = log_.organiser()) chain_.set_organiser(*organiser);
}

bool Holdings::is_saved_in_time(EntryId batch, EntryId question) const {
  const std::optional<uint64_t> saved_in = chain_.saved_in(batch);
  return saved_in && *saved_in <= chain_.stopped_in(question).value_or(*saved_in);
}

void Holdings::rewind_if_due() const {
  const uint64_t setbacks = chain_.forks() + archive_.losses() + archive_.epoch();
  if (std::exchange(setbacks_, setbacks) == setbacks) return;
  held_through_ = on_disk_through_ = pressing_.next = others_.next = 0;
}

// The log keeps only so many of a dismissed chair's void orders.
bool Holdings::holds_order(EntryId id) const { return log_.orders().find(id) || log_.orders().drops_votes(); }

uint64_t Holdings::held_through() const {
  rewind_if_due();
  const auto holds_all_of = [&](const keepers::Chain::Link& link) {
    return archive_.contains(link.source) &&
           std::ranges::all_of(link.block.ids, std::bind_front(&Archive::contains, &archive_)) &&
           std::ranges::all_of(link.block.orders, std::bind_front(&Holdings::holds_order, this));
  };
  while (held_through_ < chain_.length() && holds_all_of(*chain_.line()[held_through_])) ++held_through_;
  return held_through_;
}

std::vector<EntryId> Holdings::lacking_of(const Block& block) const {
  std::vector<EntryId> ids = block.ids;
  std::erase_if(ids, std::bind_front(&Archive::has_body, &archive_));
  return ids;
}

bool Holdings::is_on_disk(const Block& block, bool takes_stubs) const {
  rewind_if_due();
  while (on_disk_through_ < chain_.length() && archive_.is_saved(chain_.line()[on_disk_through_]->source))
    ++on_disk_through_;
  const auto has_entry = [&](EntryId id) {
    return archive_.is_saved(id) || (takes_stubs && archive_.is_withheld(id));
  };
  const auto has_order = [&](EntryId id) {
    return log_.orders().find(id) ? log_.is_saved(Section::orders, id) : holds_order(id);
  };
  return on_disk_through_ == chain_.length() && std::ranges::all_of(block.ids, has_entry) &&
         std::ranges::all_of(block.orders, has_order);
}

std::vector<EntryId> Holdings::unlisted(const Queue& queue, size_t most) const {
  rewind_if_due();
  while (queue.next < queue.ids.size() && is_saved(queue.ids[queue.next])) ++queue.next;
  std::vector<EntryId> ids;
  for (const EntryId id : std::span{queue.ids}.subspan(queue.next)) {
    if (ids.size() == most) break;
    if (!is_saved(id) && archive_.has_body(id)) ids.push_back(id);
  }
  return ids;
}

const std::vector<EntryId>& Holdings::unlisted_orders() const {
  const std::pair<uint64_t, const void*> grounds{log_.hash(Section::orders), chain_.tip()};
  if (std::exchange(orders_sought_, grounds) == grounds) return unlisted_orders_;
  unlisted_orders_.clear();
  const auto seek = [&](const Subject& subject) {
    for (const Entry* order : log_.orders().counting(subject)) {
      if (!is_saved(order->id)) unlisted_orders_.push_back(order->id);
    }
  };
  seek({kTopic<Captioner>});
  for (const Entry& question : log_.all<Question>()) {
    seek(question.subject());
    seek({kTopic<VoteClosed>, {}, question.id});
  }
  return unlisted_orders_;
}

bool Holdings::has_pressing() const { return !unlisted(pressing_, 1).empty() || !unlisted_orders().empty(); }

bool Holdings::has_unlisted() const { return has_pressing() || !unlisted(others_, 1).empty(); }

void Holdings::fill(Block& block) const {
  block.ids = unlisted(pressing_, Block::kMostIds);
  std::ranges::copy(unlisted(others_, Block::kMostIds - block.ids.size()), std::back_inserter(block.ids));
  block.orders = unlisted_orders();
  block.orders.resize(std::min(block.orders.size(), Block::kMostOrders));
}

}  // namespace tidemesh::meeting
