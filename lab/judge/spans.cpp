#include "judge/spans.h"

namespace tidemesh::lab {
namespace {

void append_unless_empty(Spans& spans, Span span) {
  if (span.from < span.to) spans.push_back(span);
}

}  // namespace

Spans merged(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::from);
  Spans result;
  for (const Span& span : spans) {
    if (!result.empty() && span.from <= result.back().to) {
      result.back().to = std::max(result.back().to, span.to);
    } else {
      append_unless_empty(result, span);
    }
  }
  return result;
}

Spans intersection(const Spans& a, const Spans& b) {
  Spans result;
  for (auto x = a.begin(), y = b.begin(); x != a.end() && y != b.end();) {
    append_unless_empty(result, {std::max(x->from, y->from), std::min(x->to, y->to)});
    ++(x->to < y->to ? x : y);
  }
  return result;
}

Spans without(const Spans& spans, const Spans& holes) {
  Spans between;
  Duration from = -kOpenEnded;
  for (const Span& hole : holes) {
    append_unless_empty(between, {from, hole.from});
    from = hole.to;
  }
  append_unless_empty(between, {from, kOpenEnded});
  return intersection(spans, between);
}

Spans trimmed(const Spans& spans, Duration lead, Duration tail) {
  Spans result;
  for (const Span& span : spans) append_unless_empty(result, {span.from + lead, span.to - tail});
  return result;
}

const Span* span_at(const Spans& spans, Duration at) {
  const auto found = std::ranges::upper_bound(spans, at, {}, &Span::to);
  return found != spans.end() && found->contains(at) ? &*found : nullptr;
}

}  // namespace tidemesh::lab
