#include "meeting/keeping/holdings.h"

#include <bit>
#include <utility>

#include "base/algorithms.h"
#include "meeting/votes/polls.h"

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

// A close has no stop if it was given without the keepers, or the organiser has carried on from before it.
bool Holdings::is_too_late(EntryId id) const {
  const std::optional<Stub> stub = archive_.contains(id) ? archive_.stub_for(id) : std::nullopt;
  if (!stub || stub->section != Section::visits) return false;
  if (chain_.stopped_in(stub->thread)) return !is_saved_in_time(id, stub->thread);
  const std::optional<Poll> poll = poll_on(log_, stub->thread);
  return poll && poll->closed;
}

void Holdings::rewind_if_due() const {
  const uint64_t setbacks = chain_.forks() + chain_.era() + archive_.losses();
  if (std::exchange(setbacks_, setbacks) == setbacks) return;
  held_through_ = on_disk_through_ = pressing_.next = others_.next = 0;
  set_aside_.clear();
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

std::optional<size_t> Holdings::copies(EntryId id, const PeerId& but) const {
  const keepers::Chain::Link* link = chain_.best_held_in(id);
  if (link == nullptr || is_too_late(id)) return std::nullopt;
  const keepers::Keepers holders = select(*link->parent->keepers, link->block.holders);
  return holders.size() - (contains(holders, but, &keepers::Keeper::id) ? 1 : 0);
}

bool Holdings::withholds(Section section) const {
  return std::ranges::any_of(archive_.stubs().in(section),
                             [&](const auto& each) { return is_saved(each.first.second); });
}

std::optional<uint64_t> Holdings::first_withheld(uint64_t from) const {
  if (archive_.stubs().size() == 0) return std::nullopt;
  for (const keepers::Chain::Link* link : chain_.line() | std::views::drop(from - 1)) {
    if (std::ranges::any_of(link->block.ids, std::bind_front(&Archive::is_withheld, &archive_)))
      return link->block.number;
  }
  return std::nullopt;
}

// A stub may lie about what it stands for, so any counts that was saved while the vote was open.
bool Holdings::withholds_ballots_on(EntryId question) const {
  const std::optional<uint64_t> first =
      first_withheld(chain_.saved_in(question).value_or(chain_.length() + 1));
  const auto is_ballot = [&](const Stub& stub) { return stub.thread == question && is_saved(stub.id); };
  return (first && *first <= chain_.stopped_in(question).value_or(*first)) ||
         (archive_.stubs().count_in_thread(question) > 0 &&
          std::ranges::any_of(archive_.stubs().in(Section::visits) | std::views::values, is_ballot));
}

bool Holdings::has_grounds(const Block& block) const {
  rewind_if_due();
  while (on_disk_through_ < chain_.length() && archive_.is_saved(chain_.line()[on_disk_through_]->source))
    ++on_disk_through_;
  const auto has_order = [&](EntryId id) {
    return log_.orders().find(id) ? log_.is_saved(Section::orders, id) : holds_order(id);
  };
  return on_disk_through_ == chain_.length() && std::ranges::all_of(block.orders, has_order);
}

std::vector<EntryId> Holdings::unlisted(const Queue& queue, size_t most) const {
  rewind_if_due();
  const auto is_done = [&](EntryId id) { return is_saved(id) || set_aside_.contains(id); };
  while (queue.next < queue.ids.size() && is_done(queue.ids[queue.next])) ++queue.next;
  std::vector<EntryId> ids;
  for (const EntryId id : std::span{queue.ids}.subspan(queue.next)) {
    if (ids.size() == most) break;
    if (!is_done(id) && archive_.has_body(id) && !contains(ids, id)) ids.push_back(id);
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

std::vector<EntryId> Holdings::take_unlisted(const CanSave& can_save) {
  std::vector<EntryId> ids = unlisted(pressing_, Block::kMostIds);
  for (const EntryId id : unlisted(others_, Block::kMostIds - ids.size())) {
    if (!contains(ids, id)) ids.push_back(id);
  }
  std::erase_if(ids, [&](EntryId id) { return !can_save(id) && set_aside_.insert(id).second; });
  return ids;
}

std::vector<EntryId> Holdings::held_by_fewer(int holders) const {
  constexpr size_t kLatestBlocks = 64;
  const auto is_short = [&](const keepers::Chain::Link* link) {
    return std::popcount(link->block.holders) < holders;
  };
  std::vector<EntryId> ids;
  for (const keepers::Chain::Link* link :
       chain_.line() | std::views::reverse | std::views::take(kLatestBlocks)) {
    for (const EntryId id : is_short(link) ? link->block.ids : std::span<const EntryId>{}) {
      if (ids.size() < Block::kMostIds && chain_.best_held_in(id) == link && archive_.has_body(id) &&
          archive_.stub_for(id))
        ids.push_back(id);
    }
  }
  return ids;
}

// A block's worth at a time, since there may be years of them.
void Holdings::review_set_aside(const CanSave& can_save) {
  auto next = set_aside_.upper_bound(std::exchange(reviewed_, 0));
  for (size_t seen = 0; seen < Block::kMostIds && next != set_aside_.end(); ++seen) {
    const EntryId id = reviewed_ = *next++;
    if (!is_saved(id) && !can_save(id)) continue;
    set_aside_.erase(id);
    pressing_.ids.push_back(id);
  }
}

}  // namespace tidemesh::meeting
