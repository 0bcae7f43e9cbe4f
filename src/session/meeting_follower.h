#pragma once

#include <deque>
#include <unordered_set>

#include "client/messages.h"
#include "meeting/meeting.h"

namespace tidemesh {

// Remembers what one client has been told of the meeting, and tells it what has changed since.
class MeetingFollower {
 public:
  // A millisecond of the loop's time. A longer history comes in several notices, the oldest first, and the
  // last of them has fewer. A guest's are shorter, so its state says `chat_complete` only after the last.
  static constexpr size_t kMostMessagesAtOnce = 500;
  // Of those from before it came: a minute of its allowance.
  static constexpr size_t kMostMessagesForAGuest = 8192;

  // The client is this node's user, or else that guest.
  std::vector<api::Notice> poll(Instant now, const meeting::Meeting& meeting, const Member* guest = nullptr);
  // Tells the state again, changed or not.
  void repeat_state() {
    version_.reset();
    view_.reset();
  }

 private:
  void list_untold(const meeting::Meeting& meeting, const Member* guest);
  std::optional<api::Chat> poll_chat(const meeting::Meeting& meeting, const Member* guest);

  std::optional<uint64_t> version_;
  bool more_to_tell_ = true;
  Instant again_at_ = kLongAgo;
  std::optional<meeting::View> view_;
  std::optional<size_t> changes_;  // of the transcript's, so many are listed or told
  std::vector<PeerId> hidden_;     // as it was then
  std::deque<meeting::EntryId> untold_;
  std::unordered_set<meeting::EntryId> is_untold_;
  bool is_trimmed_ = false;
};

}  // namespace tidemesh
