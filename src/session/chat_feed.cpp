#include "session/chat_feed.h"

#include <ranges>

#include "session/meeting_json.h"
#include "session/rooms_json.h"

namespace tidemesh {
namespace {

// A third of a second of a guest's allowance, for which a change of the state has to wait.
constexpr size_t kMostBytesForAGuest = 16 << 10;
constexpr size_t kBytesAroundAText = 250;

size_t text_bytes_of(const meeting::Entry& message) {
  const auto* post = message.as<meeting::Post>();
  const bool is_sealed = post != nullptr && post->enclosed.part;
  return is_sealed ? 2 * meeting::Enclosure::kMostSealedBytes : said_in(message)->text.size();
}

bool is_later_part_by(const meeting::Entry& message, const PeerId& author) {
  const auto* post = message.as<meeting::Post>();
  return post != nullptr && post->enclosed.part && post->enclosed.part->place > 0 && message.author == author;
}

}  // namespace

void ChatFeed::want(size_t messages) {
  if (messages > std::exchange(wanted_, messages)) wants_more_ = more_to_tell_ = true;
}

// A node's own user is shown all that is on its disk.
bool ChatFeed::is_shown(const meeting::Meeting& meeting, const Member* guest, const Place& place) {
  if (!hidden_.empty() && is_hidden(meeting.history().transcript().author_of(place.id))) return false;
  const meeting::Readers& readers = meeting.history().readers();
  if (guest == nullptr || readers.may_read(guest->id, place.id, place.date)) return true;
  if (!withheld_under_) withheld_under_ = readers.scope_of(guest->id);
  return false;
}

std::vector<ChatFeed::Place> ChatFeed::find_latest(const meeting::Meeting& meeting, const Member* guest) {
  std::vector<Place> latest;
  floor_.reset();
  since_floor_ = 0;
  for (const Place& place : meeting.history().transcript().order() | std::views::reverse) {
    if (!is_shown(meeting, guest, place)) continue;
    if (latest.size() == wanted_) floor_ = place;
    if (floor_) break;
    latest.push_back(place);
  }
  return latest;
}

void ChatFeed::follow(const meeting::Meeting& meeting, const Member* guest) {
  const PeerId& viewer = (guest ? *guest : meeting.self()).id;
  const meeting::Transcript& transcript = meeting.history().transcript();
  const std::span<const meeting::EntryId> changes = transcript.changes();
  std::vector<Place> news;
  // Others' messages may be back in sight, or among the latest now.
  if (!changes_ || meeting.hidden_authors() != hidden_ ||
      (withheld_under_ && *withheld_under_ != meeting.history().readers().scope_of(viewer))) {
    withheld_under_.reset();
    untold_.clear();
    is_untold_.clear();
    hidden_ = meeting.hidden_authors();
    changes_ = changes.size();
    news = find_latest(meeting, guest);
  } else if (const std::optional<Place> given_above = floor_; wants_more_ && given_above) {
    news = find_latest(meeting, guest);
    std::erase_if(news, [&](const Place& place) { return place > *given_above; });
  }
  wants_more_ = false;

  // Its own are told wherever they stand, since it waits to hear that they are sent.
  const auto is_too_early = [&](meeting::EntryId id) {
    return transcript.place_of(id) <= floor_ && transcript.author_of(id) != viewer;
  };
  const auto fresh = changes.subspan(std::exchange(*changes_, changes.size()));
  if ((since_floor_ += fresh.size()) > wanted_) {
    find_latest(meeting, guest);
    std::erase_if(untold_, is_too_early);
    std::erase_if(is_untold_, is_too_early);
  }
  for (const meeting::EntryId id : fresh) {
    if (is_shown(meeting, guest, transcript.place_of(id)) && !is_too_early(id))
      news.push_back(transcript.place_of(id));
  }
  std::ranges::sort(news);
  if (is_untold_.empty() && news.size() > kMostMessagesAtOnce) is_untold_.reserve(news.size());
  for (const Place& place : news) {
    if (is_untold_.insert(place.id).second) untold_.push_back(place.id);
  }
}

bool ChatFeed::has_told_all(const meeting::Meeting& meeting) const {
  return changes_ == meeting.history().transcript().changes().size() && hidden_ == meeting.hidden_authors() &&
         untold_.empty() && !more_to_tell_;
}

// One that the disk has lost is told once it has been fetched again. Until then no verdict is whole.
std::optional<api::Chat> ChatFeed::poll(const meeting::Meeting& meeting, const Member* guest) {
  const meeting::Archive& archive = meeting.history().archive();
  std::vector<meeting::Entry> news;
  size_t taken = 0;
  size_t bytes = 0;
  awaits_disk_ = false;
  // It asks the disk for the next notice's too.
  for (const meeting::EntryId id : untold_ | std::views::take(2 * kMostMessagesAtOnce)) {
    archive.prefetch(id);
    if (news.size() == kMostMessagesAtOnce || (guest && bytes >= kMostBytesForAGuest)) continue;
    ++taken;
    std::optional<meeting::Entry> message = archive.find(id);
    awaits_disk_ |= !message && archive.contains(id);
    if (message && !may_be_for(*message, (guest ? *guest : meeting.self()).id)) continue;
    // The first part of the user's own stands for all, and has come only as far as the last.
    if (message && !guest && is_later_part_by(*message, meeting.self().id))
      message = archive.find(message->as<meeting::Post>()->after);
    if (message) news.push_back(*message);
    if (message) bytes += kBytesAroundAText + text_bytes_of(*message);
  }
  if (awaits_disk_) return std::nullopt;
  for (; taken > 0; --taken, untold_.pop_front()) is_untold_.erase(untold_.front());
  const bool awaited = std::exchange(more_to_tell_, !untold_.empty() || news.size() == kMostMessagesAtOnce);
  if (news.empty() && !awaited) return std::nullopt;
  return api::Chat{chat_to_json(meeting, news, guest)};
}

}  // namespace tidemesh
