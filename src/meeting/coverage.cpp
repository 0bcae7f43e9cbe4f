#include "meeting/coverage.h"

#include <algorithm>

#include "meeting/log.h"

namespace tidemesh::meeting {
namespace {

size_t capacity_of(Section section) { return section == Section::chat ? kChatCapacity : kVisitsCapacity; }

bool is_most(size_t part, size_t whole) { return 4 * part >= 3 * whole; }

}  // namespace

bool is_history(const Entry& entry) { return entry.as<Chat>() || entry.as<Visit>() || entry.as<Departure>(); }

void Coverage::note(const Entry& entry) {
  if (!is_history(entry)) return;
  const Source source{entry.author, entry.body.index()};
  rushed_count_ += rushed_[source].insert(entry.id).second;
  took_too_much_ = took_too_much_ || ++taken_ >= capacity_of(entry.section()) ||
                   ++counts_[source] >= Log::kMostOfOneAuthor;
}

void Coverage::release(const Entry& entry) {
  const auto found = rushed_.find({entry.author, entry.body.index()});
  if (found == rushed_.end()) return;
  rushed_count_ -= found->second.erase(entry.id);
  if (found->second.empty()) rushed_.erase(found);
}

void Coverage::keep_only(const std::function<bool(EntryId)>& is_held) {
  for (auto& [source, ids] : rushed_) rushed_count_ -= std::erase_if(ids, std::not_fn(is_held));
  std::erase_if(rushed_, [](const auto& each) { return each.second.empty(); });
}

void Coverage::note_complete() {
  taken_ = 0;
  counts_.clear();
  took_too_much_ = false;
}

bool Coverage::has_rushed_a_section(Section section) const {
  return is_most(rushed_count_, capacity_of(section));
}

bool Coverage::has_rushed_a_share(const IsAtBound& is_at_bound) const {
  return is_most(rushed_count_, Log::kMostOfOneAuthor) && std::ranges::any_of(rushed_, [&](const auto& each) {
           const auto& [author, topic] = each.first;
           return is_most(each.second.size(), Log::kMostOfOneAuthor) && is_at_bound(author, topic);
         });
}

}  // namespace tidemesh::meeting
