#pragma once

#include <string>

#include "overview/diagnosis.h"

// The overview in English, for the terminal and the report. The page has words of its own.
namespace tidemesh::overview {

inline constexpr std::array<std::string_view, kTroubles> kTroubleWords{
    "Their download is too slow",    "Their computer cannot keep up",  "They are too far away",
    "No host has room for them",     "The speaker's own line is poor", "The meeting is short of upload",
    "Much is lost on the way there", "Their connection has dropped"};

std::string describe_region(const std::string& place, const std::string& member);
std::string count_people(size_t count);
std::string describe_harm(int speech_lost, int video_lost, size_t viewers);

}  // namespace tidemesh::overview
