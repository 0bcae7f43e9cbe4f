#include "daemon/meeting_follower.h"

#include "daemon/meeting_json.h"

namespace tidemesh {
namespace {

constexpr Duration kSpacing = 100ms;

}  // namespace

std::vector<api::Notice> MeetingFollower::poll(Instant now, const meeting::Meeting& meeting,
                                               const Member* guest) {
  if (now < again_at_ || version_ == meeting.version()) return {};
  again_at_ = now + kSpacing;
  version_ = meeting.version();
  std::vector<api::Notice> notices;
  if (meeting::View view = meeting.view(now, guest); view != view_) {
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
  std::ranges::sort(news, {}, &meeting::Entry::order);
  const bool awaited = std::exchange(more_to_tell_, news.size() >= kMostMessagesAtOnce);
  if (more_to_tell_) {
    news.resize(kMostMessagesAtOnce);
    version_.reset();
  }
  for (const meeting::Entry* message : news) told[message->id] = meeting.state_of(*message, guest);
  if (news.empty() && !awaited) return std::nullopt;
  return api::Chat{chat_to_json(meeting, news, guest)};
}

}  // namespace tidemesh
