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
  Rush& rush = rushed_[source];
  const size_t before = rush.ids.size();
  if (const auto ended = ended_.find(source); ended != ended_.end() && entry.stamp < ended->second.newest) {
    rush.ids.merge(ended->second.ids);
    rush.newest = std::max(rush.newest, ended->second.newest);
    ended_.erase(ended);
  }
  rush.ids.insert(entry.id);
  rush.newest = std::max(rush.newest, entry.stamp);
  rushed_count_ += rush.ids.size() - before;
  took_too_much_ = took_too_much_ || ++taken_ >= capacity_of(entry.section()) ||
                   ++counts_[source] >= Log::kMostOfOneAuthor;
}

void Coverage::release(const Entry& entry) {
  const auto take_from = [&](std::map<Source, Rush>& rushes) -> size_t {
    const auto found = rushes.find({entry.author, entry.body.index()});
    if (found == rushes.end()) return 0;
    const size_t taken = found->second.ids.erase(entry.id);
    if (found->second.ids.empty()) rushes.erase(found);
    return taken;
  };
  rushed_count_ -= take_from(rushed_);
  take_from(ended_);
}

void Coverage::keep_only(const std::function<bool(EntryId)>& is_held) {
  for (auto& [source, rush] : rushed_) rushed_count_ -= std::erase_if(rush.ids, std::not_fn(is_held));
  for (auto& [source, rush] : ended_) std::erase_if(rush.ids, std::not_fn(is_held));
  for (auto* rushes : {&rushed_, &ended_})
    std::erase_if(*rushes, [](const auto& each) { return each.second.ids.empty(); });
}

void Coverage::note_calm() {
  note_complete();
  rushed_.clear();
  rushed_count_ = 0;
}

void Coverage::note_lull() {
  for (auto& [source, rush] : rushed_) ended_[source] = std::move(rush);
  note_calm();
}

bool Coverage::is_of_ended_rush(const Entry& entry) const {
  const auto found = ended_.find({entry.author, entry.body.index()});
  return found != ended_.end() && found->second.ids.contains(entry.id);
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
           return is_most(each.second.ids.size(), Log::kMostOfOneAuthor) && is_at_bound(author, topic);
         });
}

}  // namespace tidemesh::meeting
