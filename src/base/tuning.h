#pragma once

#include <map>
#include <string>
#include <string_view>

namespace tidemesh {

// Named switches by which the lab turns one idea off, or moves one constant, to measure what it is worth
// (`tidemesh-lab sim --tune NAME=VALUE`). The daemon sets none. Read them once, in a constructor.
class Tuning {
 public:
  void set(std::string name, double value) { values_[std::move(name)] = value; }

  double get(std::string_view name, double usual) const {
    const auto found = values_.find(name);
    return found == values_.end() ? usual : found->second;
  }

 private:
  std::map<std::string, double, std::less<>> values_;
};

}  // namespace tidemesh
