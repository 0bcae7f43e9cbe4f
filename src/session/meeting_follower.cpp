#include "session/meeting_follower.h"

#include <ranges>

#include "session/meeting_json.h"

namespace tidemesh {
namespace {

constexpr Duration kSpacing = 100ms;
// A third of a second of a guest's allowance, for which a change of the state has to wait.
constexpr size_t kMostBytesForAGuest = 16 << 10;
constexpr size_t kBytesAroundAText = 250;

}  // namespace

std::vector<api::Notice> MeetingFollower::poll(Instant now, const meeting::Meeting& meeting,
                                               const Member* guest) {
  if (now < again_at_ || version_ == meeting.version()) return {};
  again_at_ = now + kSpacing;
  version_ = meeting.version();
  std::vector<api::Notice> notices;
  meeting::View view = meeting.view(now, guest);
  if (guest && more_to_tell_) view.chat_complete = false;
  view.chat_trimmed = is_trimmed_;
  if (view != view_) {
    notices.push_back(api::MeetingState{view_to_json(view)});
    view_ = std::move(view);
  }
  if (guest && view_->standing != meeting::Standing::admitted) return notices;
  list_untold(meeting, guest);
  if (std::optional<api::Chat> chat = poll_chat(meeting, guest)) notices.push_back(std::move(*chat));
  return notices;
}

void MeetingFollower::list_untold(const meeting::Meeting& meeting, const Member* guest) {
  const meeting::Transcript& transcript = meeting.history().transcript();
  const std::vector<PeerId>& hidden = meeting.hidden_authors();
  std::vector<meeting::Transcript::Place> news;
  const auto add = [&](meeting::EntryId id) {
    if (!std::ranges::binary_search(hidden, transcript.author_of(id)))
      news.push_back(transcript.place_of(id));
  };
  // Others' messages may be back in sight, or among the latest now.
  const bool begins = !changes_ || hidden != hidden_;
  if (begins) {
    untold_.clear();
    is_untold_.clear();
    is_trimmed_ = false;
    hidden_ = hidden;
    for (const meeting::Transcript::Place& place : transcript.order() | std::views::reverse) {
      if ((is_trimmed_ = guest && news.size() == kMostMessagesForAGuest)) break;
      add(place.id);
    }
  } else {
    std::ranges::for_each(transcript.changes() | std::views::drop(*changes_), add);
  }
  changes_ = transcript.changes().size();
  std::ranges::sort(news);
  for (const meeting::Transcript::Place& place : news) {
    if (is_untold_.insert(place.id).second) untold_.push_back(place.id);
  }
  for (; guest && untold_.size() > kMostMessagesForAGuest; untold_.pop_front()) {
    is_untold_.erase(untold_.front());
    is_trimmed_ = true;
  }
}

std::optional<api::Chat> MeetingFollower::poll_chat(const meeting::Meeting& meeting, const Member* guest) {
  const meeting::Archive& archive = meeting.history().archive();
  std::vector<meeting::Entry> news;
  size_t taken = 0;
  size_t bytes = 0;
  bool awaits_disk = false;
  // It asks the disk for the next notice's too.
  for (const meeting::EntryId id : untold_ | std::views::take(2 * kMostMessagesAtOnce)) {
    archive.prefetch(id);
    if (news.size() == kMostMessagesAtOnce || (guest && bytes >= kMostBytesForAGuest)) continue;
    ++taken;
    const std::optional<meeting::Entry> message = archive.find(id);
    awaits_disk |= !message && archive.contains(id);
    if (message) news.push_back(*message);
    if (message) bytes += kBytesAroundAText + said_in(*message)->text.size();
  }
  if (awaits_disk) {
    version_.reset();
    return std::nullopt;
  }
  for (; taken > 0; --taken, untold_.pop_front()) is_untold_.erase(untold_.front());
  const bool awaited = std::exchange(more_to_tell_, !untold_.empty() || news.size() == kMostMessagesAtOnce);
  if (more_to_tell_ || (guest && awaited)) version_.reset();
  if (news.empty() && !awaited) return std::nullopt;
  return api::Chat{chat_to_json(meeting, news, guest)};
}

}  // namespace tidemesh
