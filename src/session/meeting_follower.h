#pragma once

#include "session/browsing.h"
#include "session/caption_feed.h"
#include "session/chat_feed.h"
#include "session/outline.h"

namespace tidemesh {

// Remembers what one client has been told of the meeting, and tells it what has changed since.
class MeetingFollower {
 public:
  // From now on it is told the outline and what it has in sight, instead of everything.
  void browse(Outline& outline, Browsing browsing);
  // The client is this node's user, or else that guest.
  std::vector<api::Notice> poll(Instant now, const meeting::Meeting& meeting, const Member* guest = nullptr);
  // The next poll would give more of the chat, however soon it came.
  bool has_more() const { return is_in_backlog_ && !chat_.awaits_disk(); }
  bool has_told_chat(const meeting::Meeting& meeting) const { return chat_.has_told_all(meeting); }
  // Tells the state again, changed or not.
  void repeat_state();

 private:
  // Those whom it takes a look at everybody to find.
  struct Sought {
    Instant at = kLongAgo;
    bool is_stale = true;
    std::optional<size_t> found;
    std::vector<PeerId> page;
    std::vector<std::pair<PeerId, PeerId>> late;  // and who let each in
  };

  bool is_due(Instant now, const meeting::Meeting& meeting) const;
  Instant next_search() const;
  void search(Instant now, const meeting::Meeting& meeting, bool is_chair);
  Outline::Own own_part(Instant now, const meeting::Meeting& meeting, const Member* guest);

  Outline* outline_ = nullptr;
  Browsing browsing_;
  Sought sought_;
  ChatFeed chat_;
  CaptionFeed captions_;
  bool is_in_backlog_ = false;
  std::optional<uint64_t> version_;
  std::optional<uint64_t> words_told_;
  uint64_t edition_ = 0;  // of the outline
  Instant again_at_ = kLongAgo;
  Instant state_at_ = kLongAgo;
  std::optional<Outline::Own> told_;
};

}  // namespace tidemesh
