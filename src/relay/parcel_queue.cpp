#include "relay/parcel_queue.h"

#include <algorithm>
#include <span>
#include <utility>

namespace tidemesh {
namespace {

// A healthy queue is shorter than this.
constexpr size_t kMostSearched = 64;

constexpr auto leaves_later = [](const Parcel& a, const Parcel& b) { return a.leave_by > b.leave_by; };

// Spares, and requests or repairs that are sent twice, are there to be lost apart from what they stand in
// for.
bool may_share(const Parcel& a, const Parcel& b) {
  using enum Parcel::Purpose;
  return a.to == b.to && a.purpose != parity && b.purpose != parity &&
         (a.purpose == needed || b.purpose == needed);
}

}  // namespace

void ParcelQueue::push(Parcel parcel) {
  bytes_ += parcel.record->size();
  heap_.push_back(std::move(parcel));
  std::ranges::push_heap(heap_, leaves_later);
}

void ParcelQueue::take_company(Instant now, const Parcel& first, size_t room, std::vector<Parcel>& company) {
  company.clear();
  const auto fits = [&](const Parcel& other) {
    return may_share(first, other) && other.expires >= now && other.record->size() <= room &&
           std::ranges::all_of(company, [&](const Parcel& taken) { return may_share(taken, other); });
  };
  for (;;) {
    const std::span searched{heap_.data(), std::min(heap_.size(), kMostSearched)};
    const auto found = std::ranges::find_if(searched, fits);
    if (found == searched.end()) return;
    room -= company.emplace_back(take(static_cast<size_t>(found - searched.begin()))).record->size();
  }
}

// It is first raised to the top of the heap.
Parcel ParcelQueue::take(size_t place) {
  const Instant leave_by = std::exchange(heap_[place].leave_by, Instant::min());
  std::push_heap(heap_.begin(), heap_.begin() + static_cast<ptrdiff_t>(place) + 1, leaves_later);
  std::ranges::pop_heap(heap_, leaves_later);
  Parcel parcel = std::move(heap_.back());
  heap_.pop_back();
  parcel.leave_by = leave_by;
  bytes_ -= parcel.record->size();
  return parcel;
}

}  // namespace tidemesh
