#include "phone/caller_book.h"

#include <algorithm>
#include <cctype>
#include <utility>

namespace tidemesh::phone {
namespace {

// Rows of a mark, an id and a flag follow it, and then a checksum of it all.
constexpr uint8_t kFormat = 1;

Mac checksum_of(ByteView bytes) { return mac_of({}, bytes); }

ByteView bytes_in(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

}  // namespace

std::optional<Mac> CallerBook::line_of(const Seed& meeting_secret, std::string_view number) {
  std::string plain;
  std::ranges::copy_if(number, std::back_inserter(plain),
                       [](unsigned char each) { return std::isalnum(each) != 0; });
  // Some exchanges write a withheld number as zeros, and a plus as 00.
  if (plain.find_first_of("123456789") == std::string::npos) return std::nullopt;
  plain.erase(0, plain.find_first_not_of('0'));
  return mac_of(derive_key(meeting_secret, "tidemesh 1 phone line"), bytes_in(plain));
}

Result<CallerBook> CallerBook::parse(std::string_view saved) {
  const ByteView all = bytes_in(saved);
  const ByteView body = all.first(all.size() - std::min(all.size(), sizeof(Mac)));
  Reader in{body};
  if (in.u8() != kFormat || !std::ranges::equal(checksum_of(body), all.subspan(body.size())))
    return fail("it is damaged");
  CallerBook book;
  while (in.ok() && !in.empty()) {
    Row& row = book.rows_.emplace_back();
    in.fill(row.line);
    in.fill(row.id.key);
    row.was_removed = in.u8() != 0;
  }
  return book;
}

std::optional<std::string> CallerBook::take_unsaved() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  Bytes bytes;
  Writer out{bytes};
  out.u8(kFormat);
  for (const Row& row : rows_) {
    out.bytes(row.line);
    out.bytes(row.id.key);
    out.u8(row.was_removed ? 1 : 0);
  }
  out.bytes(checksum_of(bytes));
  return std::string{bytes.begin(), bytes.end()};
}

void CallerBook::add(const Mac& line, const PeerId& id) {
  if (std::cmp_greater_equal(std::ranges::count(rows_, false, &Row::was_removed), kMostCalls))
    rows_.erase(std::ranges::find(rows_, false, &Row::was_removed));
  rows_.push_back({line, id});
  has_changed_ = true;
}

void CallerBook::keep(const std::set<PeerId>& removed) {
  for (Row& row : rows_) {
    if (row.was_removed || !removed.contains(row.id)) continue;
    row.was_removed = true;
    has_changed_ = true;
  }
}

std::vector<CallerBook::Row> CallerBook::calls_from(const Mac& line) const {
  std::vector<Row> rows;
  std::ranges::copy_if(rows_, std::back_inserter(rows), [&](const Row& row) { return row.line == line; });
  return rows;
}

}  // namespace tidemesh::phone
