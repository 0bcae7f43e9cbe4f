#pragma once

#include "client/messages.h"
#include "meeting/meeting.h"

namespace tidemesh {

// Tells one reader of each line of the captions as it changes. It begins with those that the log still has.
class CaptionFeed {
 public:
  // Nothing if no line has changed, and nor has the captioner.
  std::optional<api::Captions> poll(const meeting::Meeting& meeting);

 private:
  std::optional<meeting::Captioning> named_;
  std::vector<meeting::EntryId> told_;  // by slot
};

}  // namespace tidemesh
