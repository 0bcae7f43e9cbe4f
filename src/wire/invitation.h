#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/random.h"
#include "base/result.h"
#include "base/time.h"

namespace tidemesh {

// All that a newcomer needs: the meeting's secret and settings, and some members to knock at.
struct Invitation {
  Seed secret{};
  Duration deadline = 150ms;
  std::vector<Address> doors;  // none for the founder

  std::string to_string() const;  // one shell-safe word, with a checksum
  static Result<Invitation> parse(std::string_view text);
};

}  // namespace tidemesh
