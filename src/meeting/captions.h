#pragma once

#include "base/result.h"
#include "meeting/log.h"

namespace tidemesh::meeting {

// A line as a client hands it in. docs/captions.md says what the fields mean.
struct CaptionRequest {
  std::string text;
  std::string speaker{};
  int64_t line = 0;  // zero for the next
  int64_t ago_ms = 0;
  bool done = true;
  std::optional<Instant> since{};  // it may have been written at any time from then on
};

// Who writes the captions, and by which order.
struct Captioning {
  PeerId who;
  EntryId order = 0;

  bool operator==(const Captioning&) const = default;
};
std::optional<Captioning> captioning(const Log& log);
Result<Captioning> check_captioner(const Log& log, const PeerId& author);

// The last line that was written unfinished under that order, or null. Anybody can sign others.
const Entry* line_in_progress(const Log& log, const Captioning& named);

}  // namespace tidemesh::meeting
