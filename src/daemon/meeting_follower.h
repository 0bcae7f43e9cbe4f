#pragma once

#include "client/messages.h"
#include "meeting/meeting.h"

namespace tidemesh {

// Remembers what one client has been told of the meeting, and tells it what has changed since.
class MeetingFollower {
 public:
  // A millisecond of the loop's time. A longer history comes in several notices, the oldest first, and the
  // last of them has fewer. A guest's are shorter, so its state says `chat_complete` only after the last.
  static constexpr size_t kMostMessagesAtOnce = 500;

  // The client is this node's user, or else that guest.
  std::vector<api::Notice> poll(Instant now, const meeting::Meeting& meeting, const Member* guest = nullptr);
  // Tells the state again, changed or not.
  void repeat_state() {
    version_.reset();
    view_.reset();
  }

 private:
  std::optional<api::Chat> poll_chat(const meeting::Meeting& meeting, const Member* guest);

  std::optional<uint64_t> version_;
  bool more_to_tell_ = true;
  Instant again_at_ = kLongAgo;
  std::optional<meeting::View> view_;
  std::optional<std::map<meeting::EntryId, meeting::ChatState>> messages_;
};

}  // namespace tidemesh
