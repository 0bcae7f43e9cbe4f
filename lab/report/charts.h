#pragma once

#include <string>
#include <vector>

#include "judge/judge.h"

namespace tidemesh::lab {

struct Chart {
  struct Key {
    std::string style;
    std::string meaning;
  };

  std::string title;
  std::string note;  // how to read it
  std::string markup;
  std::vector<Key> legend;
};

std::vector<Chart> make_charts(const Record& record, const Detail& detail);

}  // namespace tidemesh::lab
