#include "meeting/mention.h"

#include <ranges>

#include "base/algorithms.h"

namespace tidemesh::meeting {

const Roll* Mentions::page_of(const Entry& closing) {
  const Entry* page = orders_.page_for(closing, name_);
  if (page == nullptr) return nullptr;
  if (!contains(grounds_, page)) grounds_.push_back(page);
  return page->as<Roll>();
}

Mention Mentions::read(const Roll& page) const {
  Mention mention{Mention::Page::held};
  const auto row = std::ranges::find(page.rows, name_, &RollRow::name);
  if (row == page.rows.end()) return mention;
  mention.row = *row;
  if (!page.footnotes) return mention;
  for (const Roll::Footnote& footnote : *page.footnotes) {
    if (footnote.row == row - page.rows.begin()) mention.provisos.push_back(footnote.proviso);
  }
  return mention;
}

Mention Mentions::at(const Chain& chain) {
  const Entry& closing = *chain.back();
  if (const Roll* page = page_of(closing)) return read(*page);
  if (!orders_.keeps_annex(closing)) return after(chain);
  return {Mention::Page::missing, {name_, stay_before(closing)}};
}

Stay Mentions::stay_before(const Entry& closing) {
  Stay stay = 0;
  Chain lacking{&closing};
  for (size_t next = 0; next < lacking.size(); ++next) {
    for (const Entry* earlier : orders_.continued_by(*lacking[next])) {
      if (const Roll* page = page_of(*earlier)) {
        if (const Mention mention = read(*page); mention.is_in()) stay = std::max(stay, mention.row.in);
      } else if (orders_.keeps_annex(*earlier) && !contains(lacking, earlier)) {
        lacking.push_back(earlier);
      }
    }
  }
  return stay;
}

// A chair who had not heard of the key, or lacked a page itself, has no word on it.
Mention Mentions::by(std::span<const Entry* const> closings) {
  constexpr uint8_t kHeardOut = RollRow::kHeard | RollRow::kHeardEarlier;
  Mention word;
  for (const Entry* later : closings | std::views::reverse) {
    const Roll* page = page_of(*later);
    if (page == nullptr) continue;
    Mention own = read(*page);
    if (std::exchange(word.page, Mention::Page::let_go) == Mention::Page::missing)
      word.row = {name_, 0, own.row.over, static_cast<uint8_t>(own.row.flags & kHeardOut)};
    const bool is_in = own.is_in() && !own.has(RollRow::kUnjudged);
    if (!is_in && !own.has(RollRow::kShutOut) && page->footnotes) continue;
    word.row.in = is_in ? own.row.in : 0;
    word.row.over = is_in ? 0 : std::max(word.row.over, own.row.over);
    word.row.flags = (word.row.flags & kHeardOut) | (own.row.flags & (RollRow::kFree | RollRow::kShutOut));
    word.provisos = std::move(own.provisos);
  }
  return word;
}

}  // namespace tidemesh::meeting
