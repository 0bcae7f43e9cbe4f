#include "phone/key_presses.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <ranges>
#include <string>

namespace tidemesh::phone {
namespace {

constexpr std::string_view kKeys = "0123456789*#ABCD";
// An INFO is sent when the key comes up, and takes another path than the sound.
constexpr Duration kReportsWithin = 1s;
// On a line that is known to report twice, there is time for an INFO to be lost three times.
constexpr Duration kLateReportsWithin = 4s;
// An exchange that cuts a tone out of the sound may leave both of its ends in.
constexpr Duration kToneLeftFor = 60ms;
constexpr size_t kMostRecent = 32;

}  // namespace

bool KeyPresses::is_new(Instant now, Way way, char key) {
  const Duration within = doubled_ > 1 ? kLateReportsWithin : kReportsWithin;
  // Each way reports in order, so two like digits stay two.
  const auto same = std::ranges::find_if(recent_, [&](const Press& press) {
    return press.number > latest(way) && press.key == key && now <= press.down_at + within;
  });
  if (same != recent_.end()) {
    latest(way) = same->number;
    ++doubled_;
    return false;
  }
  if (way == Way::tone && presses_ > 0 && latest(Way::event) == presses_ && recent_.back().key == key &&
      now <= recent_.back().down_at + kToneLeftFor)
    return false;
  if (recent_.size() == kMostRecent) recent_.pop_front();
  recent_.push_back({latest(way) = ++presses_, key, now});
  return true;
}

void KeyPresses::hold(Instant now, Way way) {
  const auto press = std::ranges::find(recent_, latest(way), &Press::number);
  if (press != recent_.end()) press->down_at = now;
}

std::optional<char> key_of_event(unsigned code) {
  return code < kKeys.size() ? std::optional{kKeys[code]} : std::nullopt;
}

std::optional<char> key_in_info(std::string_view body) {
  constexpr std::string_view kName = "SIGNAL=";
  for (const auto line : std::views::split(body, '\n')) {
    std::string value;
    for (const char letter : line) {
      const auto byte = static_cast<unsigned char>(letter);
      if (std::isgraph(byte) != 0) value += static_cast<char>(std::toupper(byte));
    }
    if (value.starts_with(kName)) value.erase(0, kName.size());
    if (value.size() == 1 && kKeys.find(value[0]) != std::string_view::npos) return value[0];
    // Some write a star as 10, and a hash as 11.
    unsigned code = 0;
    const char* end = value.data() + value.size();
    if (std::from_chars(value.data(), end, code) == std::from_chars_result{end, {}})
      return key_of_event(code);
  }
  return std::nullopt;
}

}  // namespace tidemesh::phone
