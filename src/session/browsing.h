#pragma once

#include "base/result.h"
#include "meeting/meeting.h"

namespace tidemesh {

// What a client has in sight of a meeting that may be too large to list. docs/api.md gives the keys.
struct Browsing {
  static constexpr size_t kPerPage = 50;
  static constexpr size_t kUsualMessages = 200;
  static constexpr size_t kMostMessages = 20'000;
  static constexpr size_t kMostNamed = 64;

  std::optional<size_t> page;  // of people
  // For each letter, all that pass for it. The client knows its user's language, and has the tables.
  std::vector<std::u32string> search;
  std::vector<PeerId> also;  // to be listed, if they are there
  size_t messages = kUsualMessages;
  bool captions = false;
  bool words = false;
  std::optional<meeting::CaptionBook::Part> transcript;

  bool operator==(const Browsing&) const = default;
};
Result<Browsing> parse_browsing(std::string_view json);
bool is_found_by(const std::vector<std::u32string>& search, const std::string& name);

struct PageOfPeople {
  size_t found = 0;  // on all pages
  meeting::Present people;
};
// Chairs, those who can be heard, other people and relays, each by name. It looks at everybody.
PageOfPeople find_page(const meeting::Meeting& meeting, const Browsing& browsing);

}  // namespace tidemesh
