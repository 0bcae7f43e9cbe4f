#include "session/browsing.h"

#include <boost/locale/encoding_utf.hpp>
#include <nlohmann/json.hpp>

#include "meeting/naming.h"
#include "session/request_json.h"

namespace tidemesh {
namespace {

constexpr size_t kMostBrowsingBytes = 32 << 10;

std::u32string letters_of(const std::string& text) {
  return meeting::without_accents(boost::locale::conv::utf_to_utf<char32_t>(text));
}

struct ListedName {
  enum class Rank : uint8_t { chair, heard, person, relay };
  Rank rank;
  std::string lowered;
  const Member* member;

  auto order() const { return std::tie(rank, lowered, member->id); }
};

Browsing read_browsing(const nlohmann::json& json) {
  Browsing browsing{.messages = json.value("messages", Browsing::kUsualMessages),
                    .captions = json.value("captions", false),
                    .words = json.value("words", false)};
  using enum meeting::CaptionBook::Part;
  if (json.contains("transcript")) browsing.transcript = json["transcript"] == "all" ? all : latest_call;
  if (json.contains("page")) browsing.page = json["page"].get<size_t>();
  for (const std::string& any : json.value("search", std::vector<std::string>{})) {
    if (std::u32string letters = letters_of(any); !letters.empty())
      browsing.search.push_back(std::move(letters));
  }
  for (const std::string& id : json.value("also", std::vector<std::string>{}))
    browsing.also.push_back(PeerId::parse(id).value_or(PeerId{}));
  return browsing;
}

bool is_browsing_field(const std::string& key, const nlohmann::json& value) {
  const auto is_texts = [&] {
    return value.is_array() && value.size() <= Browsing::kMostNamed &&
           std::ranges::all_of(value, &nlohmann::json::is_string);
  };
  const auto is_id = [](const nlohmann::json& id) {
    return PeerId::parse(id.get<std::string>()).has_value();
  };
  if (key == "captions" || key == "words") return value.is_boolean();
  if (key == "transcript") return value == "call" || value == "all";
  if (key == "page") return value.is_number_unsigned();
  if (key == "messages") return value.is_number_unsigned() && value <= Browsing::kMostMessages;
  return is_texts() && (key == "search" || (key == "also" && std::ranges::all_of(value, is_id)));
}

}  // namespace

bool is_found_by(const std::vector<std::u32string>& search, const std::string& name) {
  if (search.empty()) return true;
  const std::u32string letters = letters_of(name);
  const auto passes = [](char32_t letter, const std::u32string& any) { return any.find(letter) != any.npos; };
  return !std::ranges::search(letters, search, passes).empty();
}

Result<Browsing> parse_browsing(std::string_view json) {
  const Result<nlohmann::json> fields = parse_request(json, kMostBrowsingBytes, "browse");
  if (!fields) return tl::unexpected{fields.error()};
  for (const auto& [key, value] : fields->items()) {
    if (is_browsing_field(key, value)) continue;
    return fail(
        "browse takes only 'page', 'captions', 'transcript', 'words', up to {} 'messages', and up to {} "
        "letters to "
        "'search' for or ids to list 'also'; see docs/api.md",
        Browsing::kMostMessages, Browsing::kMostNamed);
  }
  return read_browsing(*fields);
}

PageOfPeople find_page(const meeting::Meeting& meeting, const Browsing& browsing) {
  using Rank = ListedName::Rank;
  std::vector<ListedName> found;
  const auto consider = [&](const Member& member, bool is_relay) {
    const std::string* vouched = meeting.vouched_name(member.id);
    std::string name = vouched ? *vouched : member.name;
    if (!is_found_by(browsing.search, name)) return;
    for (char& each : name) each = each >= 'A' && each <= 'Z' ? static_cast<char>(each - 'A' + 'a') : each;
    Rank rank = is_relay ? Rank::relay : Rank::person;
    if (member.microphone && meeting.may_send(member, Track::speech)) rank = Rank::heard;
    if (meeting.log().is_chair(member.id)) rank = Rank::chair;
    found.push_back({rank, std::move(name), &member});
  };
  for (const Member* person : meeting.present()) consider(*person, false);
  for (const Member* node : meeting.roster().relays()) consider(*node, true);
  if (found.empty()) return {};

  const size_t first =
      std::min(browsing.page.value_or(0), (found.size() - 1) / Browsing::kPerPage) * Browsing::kPerPage;
  const auto begin = found.begin() + static_cast<ptrdiff_t>(first);
  const auto end = begin + static_cast<ptrdiff_t>(std::min(Browsing::kPerPage, found.size() - first));
  std::ranges::nth_element(found, begin, {}, &ListedName::order);
  std::ranges::partial_sort(begin, end, found.end(), {}, &ListedName::order);
  PageOfPeople page{found.size()};
  for (const ListedName& each : std::ranges::subrange{begin, end}) page.people.push_back(each.member);
  return page;
}

}  // namespace tidemesh
