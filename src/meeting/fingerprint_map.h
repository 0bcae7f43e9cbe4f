#pragma once

#include <bit>
#include <cstring>
#include <random>
#include <vector>

#include "meeting/roll.h"

namespace tidemesh::meeting {

// A member can name tens of thousands of keys, and no frame moves while they are looked up. A tree takes ten
// times as long as this table. Items stay in the order in which they came, whatever the hash.
template <typename Value>
class FingerprintMap {
 public:
  using key_type = Fingerprint;
  using mapped_type = Value;
  using Item = std::pair<Fingerprint, Value>;

  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }
  size_t size() const { return items_.size(); }
  auto find(const Fingerprint& key) const {
    const uint32_t taken = slots_.empty() ? 0 : slots_[slot_of(key)];
    return taken == 0 ? end() : begin() + (taken - 1);
  }
  bool contains(const Fingerprint& key) const { return find(key) != end(); }
  const Value& at(const Fingerprint& key) const {
    return items_.at(static_cast<size_t>(find(key) - begin())).second;
  }
  Value& operator[](const Fingerprint& key) { return item(place_of(key)).second; }

  // It is added if it is new. A place never changes.
  size_t place_of(const Fingerprint& key) {
    if (2 * items_.size() >= slots_.size()) reserve(2 * items_.size() + 8);
    uint32_t& taken = slots_[slot_of(key)];
    if (taken == 0) {
      items_.emplace_back(key, Value{});
      taken = static_cast<uint32_t>(items_.size());
    }
    return taken - 1;
  }
  Item& item(size_t place) { return items_[place]; }

  void reserve(size_t count) {
    if (2 * count <= slots_.size()) return;
    items_.reserve(count);
    slots_.assign(std::bit_ceil(2 * count), 0);
    for (uint32_t place = 0; place < items_.size(); ++place) slots_[slot_of(items_[place].first)] = place + 1;
  }

 private:
  // The hash is secret, or the member would choose keys that collide.
  static uint64_t hash_of(const Fingerprint& key) {
    static const uint64_t secret = uint64_t{std::random_device{}()} << 32 | std::random_device{}() | 1;
    std::array<uint64_t, 2> words;
    std::memcpy(words.data(), key.data(), sizeof words);
    uint64_t hash = secret;
    for (const uint64_t word : {words[0], words[1], secret}) hash = (hash ^ hash >> 32 ^ word) * secret;
    return hash;
  }
  size_t slot_of(const Fingerprint& key) const {
    auto slot = static_cast<size_t>(hash_of(key) >> (64 - std::countr_zero(slots_.size())));
    while (slots_[slot] != 0 && std::memcmp(&items_[slots_[slot] - 1].first, &key, sizeof key) != 0)
      slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  std::vector<Item> items_;
  std::vector<uint32_t> slots_;  // a place and one, or zero; at most half are taken
};

}  // namespace tidemesh::meeting
