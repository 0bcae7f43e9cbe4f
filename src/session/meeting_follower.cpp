#include "session/meeting_follower.h"

#include "base/algorithms.h"
#include "session/meeting_json.h"
#include "session/rooms_json.h"

namespace tidemesh {
namespace {

constexpr Duration kSpacing = 100ms;
// To list somebody takes about 3 µs, so a client that is told of everybody costs 2% of a core at most.
constexpr Duration kRestPerPerson = 150us;
constexpr Duration kSearchLasts = 2s;
constexpr Duration kSearchSpacing = 200ms;

}  // namespace

void MeetingFollower::browse(Outline& outline, Browsing browsing) {
  outline_ = &outline;
  if (browsing.transcript != browsing_.transcript) captions_.forget_transcript();
  browsing_ = std::move(browsing);
  chat_.want(browsing_.messages);
  sought_.is_stale = true;
  version_.reset();
}

void MeetingFollower::repeat_state() {
  version_.reset();
  told_.reset();
  state_at_ = kLongAgo;
}

Instant MeetingFollower::next_search() const {
  return sought_.at + (sought_.is_stale ? kSearchSpacing : kSearchLasts);
}

void MeetingFollower::search(Instant now, const meeting::Meeting& meeting, bool is_chair) {
  sought_ = {.at = now, .is_stale = false};
  if (browsing_.page && outline_->is_partial()) {
    const PageOfPeople page = find_page(meeting, browsing_);
    sought_.found = page.found;
    for (const Member* each : page.people) sought_.page.push_back(each->id);
  }
  for (const Member* each : is_chair&& is_closed(meeting.log()) ? meeting.present() : meeting::Present{}) {
    if (const auto by = admission_of(meeting.log(), each->id, meeting.certificate_date()).let_in_by)
      sought_.late.emplace_back(each->id, *by);
    if (sought_.late.size() == meeting::kMostListedInFull) break;
  }
}

Outline::Own MeetingFollower::own_part(Instant now, const meeting::Meeting& meeting, const Member* guest) {
  const Member& viewer = guest ? *guest : meeting.self();
  const bool is_chair = meeting.log().is_chair(viewer.id);
  if (!outline_->is_partial() || now >= next_search()) search(now, meeting, is_chair);
  Outline::Own own{.view = meeting.view_without_crowd(now, guest), .found = sought_.found};
  meeting::View& view = own.view;
  const auto add = [&](std::vector<meeting::Person>& people, const PeerId& id) {
    const Member* member = meeting.roster().find_with_relays(id);
    if (member && !contains(people, id, &meeting::Person::id))
      people.push_back(outline_->describe(meeting, *member));
  };
  view.people.push_back(outline_->describe(meeting, viewer));
  for (const PeerId& id : sought_.page) add(own.page, id);
  for (const auto& [id, by] : sought_.late) {
    add(view.people, id);
    if (view.people.back().id == id) view.people.back().let_in_by = by;
  }
  for (const PeerId& id : outline_->is_partial() ? browsing_.also : std::vector<PeerId>{})
    add(view.people, id);
  meeting.narrow_to_room(view, viewer.id);
  view.attendance_complete &= is_chair;
  if (!is_chair) return own;

  meeting.check_attendance(view, true);
  view.waiting = those_who_wait(meeting.log(), meeting.roster().outside(), meeting.certificate_date());
  view.no_room = meeting.guests_without_room();
  own.waiting = view.waiting.size();
  own.no_room = view.no_room.size();
  for (const meeting::Person& each : view.waiting) own.in_doubt += each.doubt != meeting::Doubt::none;
  std::erase_if(view.waiting, [&](const auto& each) {
    return own.waiting > Browsing::kPerPage && !is_found_by(browsing_.search, each.name);
  });
  for (auto* list : {&view.waiting, &view.no_room}) list->resize(std::min(list->size(), Browsing::kPerPage));
  return own;
}

bool MeetingFollower::is_due(Instant now, const meeting::Meeting& meeting) const {
  return version_ != meeting.version() ||
         (outline_ && (edition_ != outline_->state_edition() || now >= next_search()));
}

std::vector<api::Notice> MeetingFollower::poll(Instant now, const meeting::Meeting& meeting,
                                               const Member* guest) {
  if (now < again_at_ && !is_in_backlog_) return {};
  if (outline_) outline_->refresh(now, meeting);
  if (!is_due(now, meeting)) return {};
  again_at_ = now + kSpacing;
  version_ = meeting.version();
  const bool is_inside = meeting.is_inside(now, guest);
  const bool gets_chat = guest ? is_inside : meeting.may(meeting::Deed::watch);
  if (gets_chat) chat_.follow(meeting, guest);

  std::vector<api::Notice> notices;
  if (now < state_at_) version_.reset();
  if (now >= state_at_) {
    const bool is_outlined = outline_ && is_inside;
    Outline::Own own = is_outlined ? own_part(now, meeting, guest) : Outline::Own{meeting.view(now, guest)};
    if (!is_outlined) sought_ = {.at = now, .is_stale = false};
    own.view.chat_complete &= guest ? !chat_.has_more() : gets_chat;
    own.view.chat_of_own_calls |= chat_.withholds();
    own.view.chat_trimmed = chat_.is_trimmed();
    state_at_ = now + std::max(kSpacing, std::ssize(own.view.people) * kRestPerPerson);
    const bool has_new_outline = outline_ && std::exchange(edition_, outline_->state_edition()) != edition_;
    if (own != told_ || (is_outlined && has_new_outline))
      notices.emplace_back(
          api::MeetingState{is_outlined ? outline_->state_json(own) : view_to_json(own.view)});
    told_ = std::move(own);
  }
  // A guest signs its lines under the order that names it, so it must have that as soon as it can type.
  const std::optional<meeting::Captioning> named = guest ? captioning(meeting.log()) : std::nullopt;
  const bool is_captioner = named && named->who == guest->id;
  if (is_inside && (!outline_ || browsing_.captions || browsing_.transcript || is_captioner)) {
    if (std::optional<api::Captions> news = captions_.poll(now, meeting, browsing_.transcript, guest))
      notices.emplace_back(std::move(*news));
    // Nothing else tells that the transcript has become complete.
    if (captions_.has_more() || browsing_.transcript) version_.reset();
  } else {
    captions_ = {};
  }
  if (browsing_.words && (is_inside || !guest) && words_told_ != meeting.words().version()) {
    const std::optional<api::Words> words = words_since(words_told_.value_or(0), meeting, guest);
    if (words || !words_told_) notices.emplace_back(words.value_or(api::Words{"[]"}));
    words_told_ = meeting.words().version();
  }
  if (!gets_chat) return notices;

  const bool had_more = chat_.has_more();
  if (std::optional<api::Chat> chat = chat_.poll(meeting, guest)) notices.emplace_back(std::move(*chat));
  if (chat_.has_more() || chat_.awaits_disk() || (guest && had_more)) version_.reset();
  is_in_backlog_ = !guest && chat_.has_more();
  return notices;
}

}  // namespace tidemesh
