#include "daemon/store/known_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/text.h"
#include "estimate/prober.h"
#include "platform/network.h"

namespace tidemesh {
namespace {

constexpr size_t kMostNetworks = 16;
constexpr double kWorthStoring = 0.1;  // a change by this share

}  // namespace

std::string name_network(const std::vector<Address>& own) {
  return router_hardware_address().value_or(
      Address{own.empty() ? Address{}.ip : own.front().ip, 0}.to_string());
}

KnownLines::KnownLines(const std::string& text) {
  for (const auto& row : read_table(std::istringstream{text})) {
    const Rate rate = Rate::from_kbps(row.size() == 2 ? std::strtod(row[1].c_str(), nullptr) : 0);
    if (rate >= LineEstimator::kSlowest && rate <= Prober::kFastest) lines_.emplace_back(row[0], rate);
  }
}

std::optional<Rate> KnownLines::uplink(const std::string& network) const {
  const auto found = std::ranges::find(lines_, network, &std::pair<std::string, Rate>::first);
  return found == lines_.end() ? std::nullopt : std::optional{found->second};
}

bool KnownLines::note(const std::string& network, std::optional<Rate> uplink) {
  const std::optional<Rate> known = this->uplink(network);
  if (known && uplink ? std::abs(*uplink / *known - 1) < kWorthStoring : known == uplink) return false;
  std::erase_if(lines_, [&](const auto& line) { return line.first == network; });
  if (uplink) lines_.emplace(lines_.begin(), network, std::min(*uplink, Prober::kFastest));
  lines_.resize(std::min(lines_.size(), kMostNetworks));
  return true;
}

std::string KnownLines::to_text() const {
  std::string text;
  for (const auto& [network, uplink] : lines_) text += fmt::format("{} {:.0f}\n", network, uplink.kbps());
  return text;
}

}  // namespace tidemesh
