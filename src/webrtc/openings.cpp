#include "webrtc/openings.h"

#include "base/algorithms.h"

namespace tidemesh::webrtc {
namespace {

// Each costs a signature and an exchange of keys.
constexpr size_t kMostInASecond = 256;
// Those beyond are kept for checks that are new here, from networks that have had few. This many still let
// 400 guests of one office in within two seconds.
constexpr size_t kMostForAnybody = 208;
constexpr size_t kFewFromOneNetwork = 4;
// As long as a silent connection lasts.
constexpr Duration kCopiesWait = 5s;
constexpr size_t kNamesKept = 65'536;

}  // namespace

bool Openings::take(Instant now, const Address& from, size_t name, Sender sender) {
  while (!latest_.empty() && now - latest_.back().at >= kCopiesWait) latest_.pop_back();
  size_t in_second = 0, from_network = 0;
  for (const Opening& each : latest_) {
    if (now - each.at >= 1s) break;
    if (each.sender != sender) continue;
    ++in_second;
    from_network += each.from.has_network_of(from);
  }

  // A page draws a new name for each connection.
  const bool copy = used_names_.contains(name);
  if (in_second >= (copy || from_network >= kFewFromOneNetwork ? kMostForAnybody : kMostInASecond))
    return false;
  if (copy && contains(latest_, name, &Opening::name)) return false;

  latest_.push_front({now, from, name, sender});
  if (used_names_.insert(name).second) used_in_order_.push_back(name);
  if (used_in_order_.size() > kNamesKept) {
    used_names_.erase(used_in_order_.front());
    used_in_order_.pop_front();
  }
  return true;
}

}  // namespace tidemesh::webrtc
