#pragma once

#include <optional>
#include <string_view>

namespace tidemesh {

// A file of the page, such as "index.html". The build makes the definition from web/.
std::optional<std::string_view> page_file(std::string_view name);
// A compressed file of noise suppression or of background blur, by its id: see web/effects/pack.js.
std::optional<std::string_view> effect_file(std::string_view name);

}  // namespace tidemesh
