#pragma once

#include <set>

#include "base/time.h"
#include "client/captions.h"

namespace tidemesh::captions {

// Turns captions into the cues of a WebVTT file. Each goes where its words were said, not where it came.
class Subtitles {
 public:
  static constexpr std::string_view kHeading = "WEBVTT\n";

  // Times are from the recording's start.
  void add(Duration now, const api::CaptionNews& news);
  // The cues before which no more are to be expected; or with `all`, the rest.
  std::string take(Duration now, bool all = false);

 private:
  struct Cue {
    Duration start;
    Duration changed_at;
    api::CaptionLine line;
  };

  std::vector<Cue> waiting_;  // in order
  std::set<api::CaptionLine::Id> written_;
  Duration last_start_{};
};

}  // namespace tidemesh::captions
