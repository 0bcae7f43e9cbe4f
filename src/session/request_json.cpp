#include "session/request_json.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;

constexpr int kDeepest = 8;

// It keeps nothing: with a callback, the parser walks a kept list again for each object in it.
int depth_of(std::string_view text) {
  int deepest = 0;
  const auto measure = [&](int depth, Json::parse_event_t, Json&) {
    deepest = std::max(deepest, depth);
    return false;
  };
  std::ignore = Json::parse(text, measure, /*allow_exceptions=*/false);
  return deepest;
}

}  // namespace

Result<Json> parse_request(std::string_view text, size_t most_bytes, std::string_view what) {
  if (text.size() <= most_bytes && depth_of(text) <= kDeepest) {
    if (Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false); json.is_object()) return json;
  }
  return fail("{} must be a JSON object of at most {} bytes and {} levels; see docs/api.md", what, most_bytes,
              kDeepest);
}

}  // namespace tidemesh
