#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "client/captions.h"

namespace tidemesh::captions {

// Turns captions into a WebVTT file. Each goes where its words were said, not where it came.
class Subtitles {
 public:
  // Times are from the recording's start, of which that is the date in ms by this machine's clock.
  explicit Subtitles(int64_t start_date) : start_date_(start_date * 1ms) {}

  // The node has sent it between those two times.
  void add(Duration earliest, Duration latest, const api::CaptionNews& news);
  // Whom each order names, and those whose lines a chair has struck.
  void note_captioners(std::map<std::string, std::string> by_order) { captioners_.merge(by_order); }
  void set_hidden(std::set<std::string> ids) { hidden_ = std::move(ids); }
  // The whole file, or nothing. A line that is still being written is only in the last.
  std::string text(bool is_last) const;

 private:
  struct Cue {
    Duration start;
    api::CaptionLine line;
  };

  Duration start_date_;  // by the members' clocks, as far as the notices have shown
  std::string order_;
  std::map<std::string, std::string> captioners_;
  std::set<std::string> hidden_;
  std::map<api::CaptionLine::Id, Cue> cues_;
};

}  // namespace tidemesh::captions
