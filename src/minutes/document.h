#pragma once

#include "minutes/sitting.h"

namespace tidemesh::minutes {

enum class Language : uint8_t { en, es };

// One HTML file that needs no other, and runs nothing. Only its table has cells, and none of those, nor any
// line, begins with a user's text that a spreadsheet would run.
std::string render(const Sitting& sitting, Language language);

}  // namespace tidemesh::minutes
