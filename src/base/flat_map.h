#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <memory>

#include "base/prefetch.h"
#include "base/search.h"

namespace tidemesh {

// A small ordered table for hot look-ups: the keys lie side by side, and the values never move.
template <typename Key, typename Value>
class FlatMap {
 public:
  Value* find(Key key) const {
    const size_t at = position(key);
    if (at == keys_.size() || keys_[at] != key) return nullptr;
    prefetch(*values_[at]);
    return values_[at].get();
  }

  // Returns the value at `key`, first making it from `args` if there is none.
  template <typename... Args>
  Value& obtain(Key key, Args&&... args) {
    if (Value* found = find(key)) return *found;
    const size_t at = position(key);
    keys_.insert(keys_.begin() + at, key);
    return **values_.insert(values_.begin() + at, std::make_unique<Value>(std::forward<Args>(args)...));
  }

  template <typename Predicate>
  void erase_if(Predicate unwanted) {
    for (size_t at = keys_.size(); at-- > 0;) {
      if (!unwanted(*values_[at])) continue;
      keys_.erase(keys_.begin() + at);
      values_.erase(values_.begin() + at);
    }
  }

  // Hints, for before many look-ups and before a walk.
  void prefetch_keys() const {
    prefetch(keys_.data(), size() * sizeof keys_[0]);
    prefetch(values_.data(), size() * sizeof values_[0]);
  }
  void prefetch_values() const {
    for (const auto& value : values_) prefetch(*value);
  }

  size_t size() const { return keys_.size(); }
  // The value with the `place`th lowest key: for a walk during which higher keys may be added.
  Value& at(size_t place) const { return *values_[place]; }

  // Iterates over the values, in the order of their keys.
  struct Iterator {
    const std::unique_ptr<Value>* at;
    Value& operator*() const { return **at; }
    void operator++() { ++at; }
    bool operator==(const Iterator&) const = default;
  };
  Iterator begin() const { return {values_.data()}; }
  Iterator end() const { return {values_.data() + values_.size()}; }

 private:
  size_t position(Key key) const { return count_below(keys_, key); }

  // A stream's frames in flight fit in the table itself, which saves two waits for memory.
  static constexpr size_t kInPlace = 8;

  boost::container::small_vector<Key, kInPlace> keys_;
  boost::container::small_vector<std::unique_ptr<Value>, kInPlace> values_;
};

}  // namespace tidemesh
