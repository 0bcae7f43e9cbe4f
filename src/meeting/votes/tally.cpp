#include "meeting/votes/tally.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

// With the rest of the longest close, a page then fits a letter. It names about 60 batches.
constexpr size_t kPageBytes = 640;

}  // namespace

TallyReader::TallyReader(const BallotBox& box, const Outcome& outcome) {
  // With two pages of one id, an author could make a ring of them.
  for (const TallyPage* page = &outcome.first; page != nullptr && pages_.size() <= box.pages();
       page = box.page(page->next))
    pages_.push_back(page);
  has_all_batches_ = has_all_pages() && std::ranges::all_of(pages_, [&](const TallyPage* page) {
                       return std::ranges::all_of(
                           page->rows, [&](const TallyPage::Row& row) { return box.has_batch(row.batch); });
                     });
}

std::optional<uint64_t> TallyReader::mark_of(const BallotBox::Paper& paper) const {
  for (const TallyPage* page : pages_) {
    if (page->rows.empty() || page->rows.back().batch < paper.batch) continue;
    const TallyPage::Row& row =
        *std::ranges::lower_bound(page->rows, paper.batch, {}, &TallyPage::Row::batch);
    if (row.batch != paper.batch || paper.place >= row.marks.size() ||
        row.marks[paper.place].value == TallyPage::kUnnamed)
      break;
    return row.marks[paper.place].value;
  }
  return has_all_batches_ ? std::optional{TallyPage::kUnnamed} : std::nullopt;
}

std::optional<size_t> TallyReader::ballots_named() const {
  if (!has_all_pages()) return std::nullopt;
  size_t named = 0;
  for (const TallyPage* page : pages_) {
    for (const TallyPage::Row& row : page->rows)
      named += row.marks.size() - static_cast<size_t>(std::ranges::count(row.marks, TallyPage::Mark{}));
  }
  return named;
}

TallyPage make_tally(const std::map<EntryId, std::vector<TallyPage::Mark>>& marks_by_batch,
                     const WritePage& write) {
  TallyPage page;
  size_t bytes = 0;
  for (const auto& [batch, marks] : marks_by_batch | std::views::reverse) {
    const TallyPage::Row row{batch, marks};
    if (bytes + packed(row).size() > kPageBytes) {
      page = {write(page)};
      bytes = 0;
    }
    bytes += packed(row).size();
    page.rows.insert(page.rows.begin(), row);
  }
  return page;
}

}  // namespace tidemesh::meeting
