#pragma once

#include <array>
#include <map>

#include "base/address.h"

namespace tidemesh {

// Counts addresses by the networks that they lie in. One stranger can have a whole block of them: an ordinary
// home is given 256 networks of IPv6, and a tunnel 65,536.
class Crowding {
 public:
  // The widest network first, so that the greater lies in the more crowded part of the most crowded block.
  using Counts = std::array<int, 4>;

  void add(const Address& address);
  void remove(const Address& address);
  Counts around(const Address& address) const;

 private:
  std::array<std::map<Address, int>, std::tuple_size_v<Counts>> networks_;
};

}  // namespace tidemesh
