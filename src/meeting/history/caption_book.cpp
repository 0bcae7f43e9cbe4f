#include "meeting/history/caption_book.h"

#include "meeting/history/attendance.h"

namespace tidemesh::meeting {

CaptionTerms caption_terms(const Log& log) {
  const Ledger& ledger = log.orders();
  const Subject subject{kTopic<Captioner>};
  const std::vector<const Entry*> orders = ledger.counting(subject);
  CaptionTerms terms;
  const auto end = [&](CaptionTerm& term, const Entry* by) {
    if (by != nullptr) term.until = std::min(term.until, ledger.date_of(*by) + kDatesDifferBy);
  };
  for (const Entry* order : orders) {
    const PeerId& who = order->as<Captioner>()->who;
    if (who == kEverybody || log.is_hidden(who)) continue;
    CaptionTerm& term = terms[order->name()] = {who};
    if (log.is_removed(who)) end(term, log.find({kTopic<Certificate>, who}));
    if (ledger.is_replaced(subject, *order)) end(term, log.find(subject));
  }
  for (const Entry* order : orders) {
    for (const EntryId earlier : order->basis.value_or(Basis{}).replaces) {
      if (const auto term = terms.find(earlier); term != terms.end()) end(term->second, order);
    }
  }
  return terms;
}

void CaptionBook::add(const Entry& entry) {
  const auto* caption = entry.as<Caption>();
  if (caption == nullptr) return;
  const auto [row, is_new] = rows_.insert(
      {caption->order, entry.author, caption->line, entry.stamp, entry.id, caption->time, caption->after});
  if (!is_new) return;
  by_time_.insert(&*row);
  arrivals_.push_back(&*row);
}

const CaptionBook::Row* CaptionBook::find(const CaptionTerms& terms, EntryId order, uint64_t line) const {
  const auto term = terms.find(order);
  if (term == terms.end()) return nullptr;
  const auto& [who, until] = term->second;
  const auto next = rows_.lower_bound({order, who, line, until + 1});
  if (next == rows_.begin()) return nullptr;
  const Row& row = *std::prev(next);
  return row.order == order && row.author == who && row.line == line && row.time <= until ? &row : nullptr;
}

const CaptionBook::Row* CaptionBook::last_before(EntryId order, const PeerId& author, uint64_t line) const {
  const auto next = rows_.lower_bound({order, author, line});
  if (next == rows_.begin()) return nullptr;
  const Row& row = *std::prev(next);
  return row.order == order && row.author == author ? &row : nullptr;
}

CaptionBook::Rows CaptionBook::latest(const CaptionTerms& terms, Part part, size_t most) const {
  Rows rows;
  for (const Row* row : by_time_ | std::views::reverse) {
    const bool is_of_earlier_call = !rows.empty() && row->time + kBetweenCalls < rows.back()->time;
    if (rows.size() == most || (part == Part::latest_call && is_of_earlier_call)) break;
    if (counts(terms, *row)) rows.push_back(row);
  }
  std::ranges::reverse(rows);
  return rows;
}

}  // namespace tidemesh::meeting
