#include "base/ids.h"

#include <fmt/format.h>

#include <charconv>

namespace tidemesh {

std::string PeerId::to_string() const { return fmt::format("{:02x}", fmt::join(key, "")); }

std::optional<PeerId> PeerId::parse(std::string_view hex) {
  PeerId id;
  if (hex.size() != 2 * id.key.size()) return std::nullopt;
  for (size_t i = 0; i < id.key.size(); ++i) {
    const char* digits = hex.data() + 2 * i;
    if (std::from_chars(digits, digits + 2, id.key[i], 16).ptr != digits + 2) return std::nullopt;
  }
  return id;
}

}  // namespace tidemesh
