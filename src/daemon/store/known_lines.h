#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/rate.h"

namespace tidemesh {

// One word that tells the network which this machine is on from others: its router's hardware address, or
// failing that the first of its `own` addresses.
std::string name_network(const std::vector<Address>& own);

// What the uplink carried on each of the last few networks, so that a call need not start from a guess.
class KnownLines {
 public:
  // Rows that make no sense are left out.
  explicit KnownLines(const std::string& text);

  std::optional<Rate> uplink(const std::string& network) const;
  // Whether that is news enough to store. With no figure, the network is forgotten.
  bool note(const std::string& network, std::optional<Rate> uplink);
  std::string to_text() const;

 private:
  std::vector<std::pair<std::string, Rate>> lines_;  // the latest first
};

}  // namespace tidemesh
