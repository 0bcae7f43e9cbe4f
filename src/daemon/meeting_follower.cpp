#include "daemon/meeting_follower.h"

#include "daemon/meeting_json.h"

namespace tidemesh {
namespace {

constexpr Duration kSpacing = 100ms;
// A third of a second of a guest's allowance, for which a change of the state has to wait.
constexpr size_t kMostBytesForAGuest = 16 << 10;
constexpr size_t kBytesAroundAText = 250;

// How many of them, from the first, go in one notice.
size_t count_that_fit(const std::vector<const meeting::Entry*>& news, size_t room) {
  size_t count = 0;
  for (size_t bytes = 0; count < news.size() && bytes < room; ++count)
    bytes += kBytesAroundAText + news[count]->as<meeting::Chat>()->text.size();
  return count;
}

}  // namespace

std::vector<api::Notice> MeetingFollower::poll(Instant now, const meeting::Meeting& meeting,
                                               const Member* guest) {
  if (now < again_at_ || version_ == meeting.version()) return {};
  again_at_ = now + kSpacing;
  version_ = meeting.version();
  std::vector<api::Notice> notices;
  meeting::View view = meeting.view(now, guest);
  if (guest && more_to_tell_) view.chat_complete = false;
  if (view != view_) {
    notices.push_back(api::MeetingState{view_to_json(view)});
    view_ = std::move(view);
  }
  if (guest && view_->standing != meeting::Standing::admitted) return notices;
  if (std::optional<api::Chat> chat = poll_chat(meeting, guest)) notices.push_back(std::move(*chat));
  return notices;
}

std::optional<api::Chat> MeetingFollower::poll_chat(const meeting::Meeting& meeting, const Member* guest) {
  auto& told = messages_ ? *messages_ : messages_.emplace();
  const meeting::Log::ById& held = meeting.log().by_id(meeting::Section::chat);
  std::vector<const meeting::Entry*> news;
  auto known = told.begin();
  for (const auto& [id, message] : held) {
    while (known != told.end() && known->first < id) known = told.erase(known);
    const bool was_told = known != told.end() && known->first == id;
    if (!was_told || known->second != meeting.state_of(*message, guest)) news.push_back(message);
    if (was_told) ++known;
  }
  const size_t all = news.size();
  const auto end = news.begin() + static_cast<ptrdiff_t>(std::min(all, kMostMessagesAtOnce));
  std::ranges::partial_sort(news, end, {}, &meeting::Entry::order);
  news.erase(end, news.end());
  if (guest) news.resize(count_that_fit(news, kMostBytesForAGuest));
  const bool awaited = std::exchange(more_to_tell_, news.size() < all || all == kMostMessagesAtOnce);
  if (more_to_tell_ || (guest && awaited)) version_.reset();
  for (const meeting::Entry* message : news) told[message->id] = meeting.state_of(*message, guest);
  if (news.empty() && !awaited) return std::nullopt;
  return api::Chat{chat_to_json(meeting, news, guest)};
}

}  // namespace tidemesh
