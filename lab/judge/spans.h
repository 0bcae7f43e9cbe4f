#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "record/peer_log.h"

namespace tidemesh::lab {

// A set of moments: spans in order, none empty and none overlapping.
using Spans = std::vector<Span>;

// Any spans at all, with those that touch or overlap joined.
Spans merged(std::vector<Span> spans);
Spans intersection(const Spans& a, const Spans& b);
Spans without(const Spans& spans, const Spans& holes);
// Each span begins `lead` later and ends `tail` sooner.
Spans trimmed(const Spans& spans, Duration lead, Duration tail);

// The span that holds a moment, or null.
const Span* span_at(const Spans& spans, Duration at);

// The part of a list in time order whose `at` lies in `span`.
template <typename T>
std::span<const T> during(const std::vector<T>& list, Span span) {
  const auto first = std::ranges::lower_bound(list, span.from, {}, &T::at);
  return {first, std::ranges::lower_bound(first, list.end(), span.to, {}, &T::at)};
}

// The last of a list of changes that was made at or before `at`, or null.
template <typename T>
const T* in_force(const std::vector<T>& changes, Duration at) {
  const auto next = std::ranges::upper_bound(changes, at, {}, &T::at);
  return next == changes.begin() ? nullptr : &*std::prev(next);
}

}  // namespace tidemesh::lab
