#include "overview/words.h"

#include <fmt/core.h>

namespace tidemesh::overview {

std::string describe_region(const std::string& place, const std::string& member) {
  return !place.empty() ? place : member.empty() ? "Elsewhere" : "Near " + member;
}

std::string count_people(size_t count) {
  return fmt::format("{} {}", count, count == 1 ? "person" : "people");
}

std::string describe_harm(int speech_lost, int video_lost, size_t viewers) {
  if (viewers > 0) return "Breaking up for " + count_people(viewers);
  if (speech_lost > 0 && video_lost > 0)
    return fmt::format("{}% of the sound and {}% of the video lost", speech_lost, video_lost);
  return fmt::format("{}% of the {} lost", speech_lost + video_lost, speech_lost > 0 ? "sound" : "video");
}

}  // namespace tidemesh::overview
