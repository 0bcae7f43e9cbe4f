#include "session/outline.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/algorithms.h"
#include "client/json.h"
#include "session/browsing.h"
#include "session/meeting_json.h"

namespace tidemesh {
namespace {

using meeting::Person;
using meeting::Present;
using SignalKind = meeting::Signal::Kind;

// In a large meeting something changes all the time. An order is told at once all the same.
constexpr Duration kOutlineLasts = 500ms;
// By these a page tells whether it has been on the smaller side of a cut.
constexpr size_t kSampled = 32;
// `members` has them all.
constexpr size_t kMostVoicesDescribed = 32;

// Only chairs and those with an order of their own can differ from the rest.
size_t count_muted(const meeting::Meeting& meeting) {
  const meeting::Log& log = meeting.log();
  std::vector<PeerId> special = log.orders().chairs().all();
  for (const meeting::Entry& order : log.all<meeting::Mute>()) special.push_back(order.subject().who);
  sort_unique(special);
  const bool are_all_muted = all_muted(log);
  const auto differing = static_cast<size_t>(std::ranges::count_if(special, [&](const PeerId& id) {
    return meeting.roster().find(id) && is_muted(log, id) != are_all_muted;
  }));
  return are_all_muted ? std::max(meeting.head_count(), differing) - differing : differing;
}

// In a large meeting all who have joined are counted, with or without a page.
void count_as_present(Person& person) { person.signals.set(static_cast<size_t>(SignalKind::present)); }

std::string without_brackets(const std::string& json) { return json.substr(1, json.size() - 2); }

}  // namespace

void Outline::refresh(Instant now, const meeting::Meeting& meeting) {
  const uint64_t orders = meeting.log().hash(meeting::Section::orders);
  const bool is_urgent = is_partial() ? orders != orders_ : meeting.version() != version_;
  if (!is_urgent && now < refreshed_at_ + kOutlineLasts) return;
  refreshed_at_ = now;
  version_ = meeting.version();
  orders_ = orders;
  refresh_state(meeting);
  refresh_members(meeting);
}

Present Outline::pick_people(const meeting::Meeting& meeting, Counts& counts) const {
  const meeting::Log& log = meeting.log();
  const meeting::Roster& roster = meeting.roster();
  Present people = roster.sample(kSampled);
  const std::vector<PeerId> hands = signalling(log, roster.signallers(SignalKind::hand), SignalKind::hand);
  counts = {roster.relay_count(), hands.size(), count_muted(meeting)};
  counts.listed_up_to.key.fill(UINT8_MAX);
  if (people.size() == kSampled) counts.listed_up_to = people.back()->id;

  const auto add = [&](auto&& ids) {
    for (const PeerId& id : ids) people.push_back(roster.find(id));
  };
  add(cameras_.placed);
  add(cameras_.line | std::views::take(Browsing::kPerPage));
  add(hands | std::views::take(Browsing::kPerPage));
  add(log.orders().chairs().all());
  add(meeting.placement().plan().interpreters | std::views::keys);
  if (const auto named = captioning(log)) add(std::array{named->who});
  add(std::array{meeting.self().id, spotlight(log).value_or(meeting.self().id)});
  std::ranges::copy(roster.signallers(SignalKind::recording), std::back_inserter(people));
  size_t voices = 0;
  std::ranges::copy_if(roster.senders(), std::back_inserter(people), [&](const Member* each) {
    return each->microphone && ++voices <= kMostVoicesDescribed;
  });
  std::erase(people, nullptr);
  meeting::remove_repeats(people);
  return people;
}

void Outline::refresh_state(const meeting::Meeting& meeting) {
  const meeting::Log& log = meeting.log();
  const meeting::Roster& roster = meeting.roster();
  const std::vector<PeerId> line_before = std::move(cameras_.line);
  cameras_ = place_cameras(log, roster.camera_claimants(), places(log).value_or(SIZE_MAX),
                           roster.missed_claimants());
  std::optional<Counts> counts;
  const Present people =
      roster.is_large() ? pick_people(meeting, counts.emplace(Counts{})) : roster.everybody();
  meeting::Crowd crowd = crowd_of(log, roster, people, meeting.certificate_date());
  crowd.head_count = meeting.head_count();
  for (Person& person : crowd.people) person.room = meeting.placement().room_of(person.id);
  if (counts) counts->is_rough = crowd.head_count > meeting.present().size();
  if (counts) std::ranges::for_each(crowd.people, count_as_present);
  for (const Member* node : counts ? Present{} : roster.relays())
    crowd.relays.push_back({.id = node->id, .name = node->name, .chair = meeting.log().is_chair(node->id)});
  if (state_edition_ > 0 && crowd == crowd_ && counts == counts_ && cameras_.line == line_before) return;

  ++state_edition_;
  if (crowd.people != crowd_.people) {
    people_.clear();
    for (const Person& person : crowd.people)
      people_.emplace_back(person.id, without_brackets(people_to_json({&person, 1})));
  }
  crowd_ = std::move(crowd);
  counts_ = counts;
  lists_ = R"("removed":)" + people_to_json(crowd_.removed);
  if (!crowd_.relays.empty()) lists_ += R"(,"relays":)" + people_to_json(crowd_.relays);
}

void Outline::refresh_members(const meeting::Meeting& meeting) {
  std::vector<MemberStatus> members;
  for (const Member* each : is_partial() ? meeting.roster().senders() : meeting.present()) {
    MemberStatus status = meeting.status_of(*each);
    if (!is_partial() || status.camera || status.microphone) members.push_back(std::move(status));
  }
  std::vector<AudienceId> audiences;
  for (const MemberStatus& each : members) {
    if (each.camera || each.microphone) audiences.push_back(meeting.placement().audience_of(each.id));
  }
  if (std::exchange(audiences_, audiences) == audiences && members == members_) return;
  ++members_edition_;
  members_ = std::move(members);
  members_written_.clear();
  for (const MemberStatus& each : members_)
    members_written_.emplace_back(each.id, without_brackets(api::members_to_json({each})));
}

Person Outline::describe(const meeting::Meeting& meeting, const Member& member) const {
  const meeting::Roster& roster = meeting.roster();
  Person person = person_of(meeting.log(), member, roster.is_guest(member.id), cameras_.placed,
                            meeting.certificate_date());
  person.room = meeting.placement().room_of(member.id);
  if (is_partial() && roster.find(member.id)) count_as_present(person);
  return person;
}

std::string Outline::counts_json(const Own& own) const {
  nlohmann::ordered_json json{{"waiting", own.waiting}, {"in_doubt", own.in_doubt}, {"no_room", own.no_room}};
  if (!counts_) return json.dump();
  const auto place = std::ranges::find(cameras_.line, own.view.people.front().id);
  if (place != cameras_.line.end()) json["ahead_in_line"] = place - cameras_.line.begin();
  json.update({{"line", cameras_.line.size()},
               {"hands", counts_->hands},
               {"muted", counts_->muted},
               {"relays", counts_->relays}});
  return json.dump();
}

// What changes most often comes last, since a guest is sent all that lies between two changes.
std::string Outline::state_json(const Own& own) const {
  meeting::View view = own.view;
  std::string json =
      fmt::format(R"({{{},"people":[{})", lists_, without_brackets(people_to_json(view.people)));
  for (const auto& [id, written] : people_) {
    if (!contains(view.people, id, &Person::id)) json.append(",").append(written);
  }
  json += "],";
  if (counts_) json += fmt::format(R"("listed_up_to":"{}",)", counts_->listed_up_to.to_string());
  if (counts_ && counts_->is_rough) json += R"("head_count_rough":true,)";
  if (own.found) json += fmt::format(R"("page":{},"found":{},)", people_to_json(own.page), *own.found);

  std::tie(view.hands, view.line, view.head_count) = std::tie(crowd_.hands, crowd_.line, crowd_.head_count);
  if (!view.rooms) std::tie(view.recording, view.spotlight) = std::tie(crowd_.recording, crowd_.spotlight);
  for (const Person& each : std::array{std::span{own.view.people}, std::span{own.page}} | std::views::join) {
    if (each.has(SignalKind::hand) && !contains(view.hands, each.id)) view.hands.push_back(each.id);
    if (contains(cameras_.line, each.id) && !contains(view.line, each.id)) view.line.push_back(each.id);
  }
  return json +
         fmt::format(R"({},"counts":{}}})", without_brackets(rest_of_view_to_json(view)), counts_json(own));
}

std::string Outline::members_json(const MemberStatus& viewer, const audience::Placement& placement) const {
  std::string json = "[" + without_brackets(api::members_to_json({viewer}));
  for (size_t place = 0; place < members_.size(); ++place) {
    const MemberStatus& each = members_[place];
    if (each.id == viewer.id) continue;
    const bool is_shown = (!each.camera && !each.microphone) || placement.hears(viewer.id, each.id);
    json.append(",").append(is_shown ? members_written_[place].second
                                     : without_brackets(api::members_to_json({{each.id, each.name}})));
  }
  return json + "]";
}

}  // namespace tidemesh
