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
};

// Who writes the captions, and by which order.
struct Captioning {
  PeerId who;
  EntryId order = 0;

  bool operator==(const Captioning&) const = default;
};
std::optional<Captioning> captioning(const Log& log);
Result<Captioning> check_captioner(const Log& log, const PeerId& author);

// The lines that count under that order. Anybody can sign others, and nothing reads those.
inline auto captions_of(const Log& log, const Captioning& named) {
  return log.between({kTopic<Caption>, named.who}, {kTopic<Caption>, named.who, UINT64_MAX}) |
         std::views::filter(
             [order = named.order](const Entry& each) { return each.as<Caption>()->order == order; });
}

}  // namespace tidemesh::meeting
