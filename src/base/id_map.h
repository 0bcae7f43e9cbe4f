#pragma once

#include <boost/iterator/indirect_iterator.hpp>
#include <memory>
#include <tuple>
#include <vector>

#include "base/check.h"
#include "base/search.h"

namespace tidemesh {

// Stands in for a std::map whose values are large. The ids lie side by side, so a look-up touches no other
// value, and a walk waits for several at once. Values never move, but any change ends every iterator.
template <typename Id, typename Value>
class IdMap {
 public:
  using value_type = std::pair<const Id, Value>;
  using Entries = std::vector<std::unique_ptr<value_type>>;
  using iterator = boost::indirect_iterator<typename Entries::const_iterator, value_type>;
  using const_iterator = boost::indirect_iterator<typename Entries::const_iterator, const value_type>;

  iterator begin() { return entries_.cbegin(); }
  iterator end() { return entries_.cend(); }
  const_iterator begin() const { return entries_.cbegin(); }
  const_iterator end() const { return entries_.cend(); }
  size_t size() const { return ids_.size(); }
  bool empty() const { return ids_.empty(); }

  bool contains(Id id) const { return place_of(id) < size(); }
  iterator find(Id id) { return entries_.cbegin() + place_of(id); }
  const_iterator find(Id id) const { return entries_.cbegin() + place_of(id); }
  Value& at(Id id) { return existing(id); }
  const Value& at(Id id) const { return existing(id); }

  template <typename... Args>
  std::pair<iterator, bool> try_emplace(Id id, Args&&... args) {
    if (contains(id)) return {find(id), false};
    const size_t place = count_below(ids_, id);
    entries_.insert(entries_.begin() + place,
                    std::make_unique<value_type>(std::piecewise_construct, std::forward_as_tuple(id),
                                                 std::forward_as_tuple(std::forward<Args>(args)...)));
    ids_.insert(ids_.begin() + place, id);
    return {find(id), true};
  }

  // Null if there was none.
  std::unique_ptr<value_type> extract(Id id) {
    const size_t place = place_of(id);
    if (place == size()) return nullptr;
    std::unique_ptr<value_type> entry = std::move(entries_[place]);
    entries_.erase(entries_.begin() + place);
    ids_.erase(ids_.begin() + place);
    return entry;
  }
  void erase(Id id) { extract(id); }

 private:
  // The size, if there is none.
  size_t place_of(Id id) const {
    const size_t place = count_below(ids_, id);
    return place < size() && ids_[place] == id ? place : size();
  }
  Value& existing(Id id) const {
    const size_t place = place_of(id);
    TM_CHECK(place < size());
    return entries_[place]->second;
  }

  std::vector<Id> ids_;  // in order
  Entries entries_;
};

}  // namespace tidemesh
