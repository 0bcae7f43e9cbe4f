#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace tidemesh {

// A queue in one piece of memory. A std::deque takes and frees a block every few elements, and each new block
// is a wait for memory: see journal/host-cost.md. Adding or removing an element may move all the others.
template <typename T>
class Ring {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  T& operator[](size_t place) { return slots_[(head_ + place) & mask_]; }
  const T& operator[](size_t place) const { return slots_[(head_ + place) & mask_]; }
  T& front() { return slots_[head_]; }
  const T& front() const { return slots_[head_]; }

  void push_back(T value) {
    make_room();
    (*this)[size_++] = std::move(value);
  }
  // It takes time in proportion to `place`.
  void insert(size_t place, T value) {
    make_room();
    head_ = (head_ - 1) & mask_;
    ++size_;
    for (size_t at = 0; at < place; ++at) (*this)[at] = std::move((*this)[at + 1]);
    (*this)[place] = std::move(value);
  }
  T pop_front() {
    T value = std::move(front());
    head_ = --size_ == 0 ? 0 : (head_ + 1) & mask_;
    if (mask_ >= kKeptSlots && size_ < mask_ / 8) resize(slots_.size() / 2);
    return value;
  }

  // A hint, for so many elements from `place` on.
  void prefetch_from(size_t place, size_t count) const {
    for (size_t at = place; at < place + count && !slots_.empty(); ++at) prefetch((*this)[at]);
  }

 private:
  static constexpr size_t kFewestSlots = 4;
  static constexpr size_t kKeptSlots = 64;

  void make_room() {
    if (size_ == slots_.size()) resize(slots_.empty() ? kFewestSlots : 2 * size_);
  }
  void resize(size_t count) {
    std::vector<T> slots(count);
    for (size_t at = 0; at < size_; ++at) slots[at] = std::move((*this)[at]);
    slots_ = std::move(slots);
    head_ = 0;
    mask_ = count - 1;
  }

  std::vector<T> slots_;  // a power of two
  size_t mask_ = 0;
  size_t head_ = 0;
  size_t size_ = 0;
};

}  // namespace tidemesh
