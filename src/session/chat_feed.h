#pragma once

#include <deque>
#include <unordered_set>

#include "client/messages.h"
#include "meeting/meeting.h"

namespace tidemesh {

// Gives one client the chat, or its latest part, and then each message that is new or has changed.
class ChatFeed {
 public:
  // A millisecond of the loop's time. A longer history comes in several notices, the oldest first, and the
  // last of them has fewer. A guest's are shorter, so its state says `chat_complete` only after the last.
  static constexpr size_t kMostMessagesAtOnce = 500;

  // It is given at least so many of the latest. To ask for more is always answered.
  void want(size_t messages);
  // Call before each poll().
  void follow(const meeting::Meeting& meeting, const Member* guest);
  std::optional<api::Chat> poll(const meeting::Meeting& meeting, const Member* guest);

  bool has_more() const { return more_to_tell_; }
  bool has_told_all(const meeting::Meeting& meeting) const;
  bool awaits_disk() const { return awaits_disk_; }
  // There are earlier messages.
  bool is_trimmed() const { return floor_.has_value(); }
  // There are messages that this guest may not read.
  bool withholds() const { return withheld_under_.has_value(); }

 private:
  using Place = meeting::Transcript::Place;

  // Moves the floor, and returns all above it.
  std::vector<Place> find_latest(const meeting::Meeting& meeting, const Member* guest);
  bool is_shown(const meeting::Meeting& meeting, const Member* guest, const Place& place);
  bool is_hidden(const PeerId& author) const { return std::ranges::binary_search(hidden_, author); }

  size_t wanted_ = SIZE_MAX;
  bool wants_more_ = false;
  std::optional<Place> floor_;     // the latest that it is not given
  size_t since_floor_ = 0;         // changes since that was looked for
  std::optional<size_t> changes_;  // of the transcript's, so many are listed or told
  std::vector<PeerId> hidden_;     // as it was then
  std::optional<meeting::Readers::Scope> withheld_under_;
  std::deque<meeting::EntryId> untold_;
  std::unordered_set<meeting::EntryId> is_untold_;
  bool more_to_tell_ = true;
  bool awaits_disk_ = false;
};

}  // namespace tidemesh
