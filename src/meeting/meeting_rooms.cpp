// The part of Meeting that knows who is in which room, and takes its user's choices and sealed messages.

#include "base/algorithms.h"
#include "base/text.h"
#include "meeting/meeting.h"
#include "meeting/room_orders.h"

namespace tidemesh::meeting {
namespace {

// Longer than any call, and over before the next day's.
constexpr auto kRoomsLinger = 12h;

}  // namespace

void Meeting::review_placement(Instant now, bool has_new_orders, const std::set<PeerId>& choosers) {
  if (!placement_.plan().rooms.empty()) rooms_open_at_ = now;
  if (is_closed(placement_.company_of(mesh_.self().id))) in_a_room_at_ = now;
  first_placed_at_ = std::min(first_placed_at_, now);
  bool has_changed = false;
  if (has_new_orders) has_changed = placement_.set_plan(now, plan_in(log_), wishes_in(log_));
  for (const PeerId& id : choosers) has_changed |= placement_.set_wish(now, id, wish_of(log_, id));
  floor_changed_ |= has_changed;
  changes_ += has_changed;
}

Result<> Meeting::choose(Instant now, const Action& action) {
  const PeerId& self = mesh_.self().id;
  const audience::Plan& plan = placement_.plan();
  if (action.verb == Action::Verb::listen) {
    const std::optional<std::string> language = find_language(plan, action.text);
    if (!language && !action.text.empty())
      return fail("nobody interprets into '{:.40}'; `tidemesh rooms` lists the languages",
                  printable(action.text));
    return author_.choose(moment(now), LanguageChoice{{}, language.value_or("")});
  }
  return find_room(plan, action.text).and_then([&](RoomNumber room) -> Result<> {
    if (!placement_.may_enter(self, room, log_.is_chair(self))) {
      return room == kAllRooms ? fail("only a chair can speak to all rooms")
                               : fail("that is not your room; ask a chair to assign you to it");
    }
    return author_.choose(moment(now), RoomChoice{{}, plan.id, placement_.assignment_of(self).number, room});
  });
}

PeerId Meeting::node_of(const Member& person) const {
  const Member* node =
      roster_.is_guest(person.id) ? mesh_.participant(static_cast<const GuestMember&>(person).host) : &person;
  return node != nullptr ? node->id : PeerId{};
}

std::vector<PeerId> Meeting::own_people() const {
  std::vector<PeerId> people;
  if (is_joined_) people.push_back(mesh_.self().id);
  for (const Hosting* guest : visits_.guests().here()) people.push_back(guest->pass.who);
  return people;
}

bool Meeting::serves(const PeerId& node, const PeerId& person) const {
  const Member* present = roster_.find(person);
  return present != nullptr && node_of(*present) == node && standing(node) == Standing::admitted &&
         standing(person) == Standing::admitted;
}

// All of a host's guests ask in turn.
const Meeting::PeopleByRoom& Meeting::people_by_room() const {
  if (std::exchange(by_room_version_, version()) == version()) return by_room_;
  by_room_.assign(placement_.plan().rooms.size() + 1, {});
  for (const Member* person : present()) {
    const std::string* vouched = vouched_name(person->id);
    by_room_.at(room_in(placement_.company_of(person->id)))
        .push_back({person->id, vouched != nullptr ? *vouched : person->name});
  }
  for (auto& people : by_room_) std::ranges::sort(people, {}, &RoomsView::Companion::id);
  return by_room_;
}

RoomsView Meeting::rooms_for(const PeerId& viewer) const {
  const audience::Plan& plan = placement_.plan();
  RoomsView view{.audience = placement_.audience_of(viewer),
                 .interpreters = plan.interpreters,
                 .language = placement_.language_of(viewer)};
  if (plan.rooms.empty()) return view;
  const PeopleByRoom& people = people_by_room();
  for (size_t room = 0; room < people.size(); ++room)
    view.rooms.push_back({room == kMainRoom ? "" : plan.rooms[room - 1], people[room].size()});
  view.id = plan.id;
  view.is_free = plan.is_free;
  view.own = placement_.room_of(viewer);
  view.assigned = placement_.assignment_of(viewer).room;
  view.assignment = placement_.assignment_of(viewer).number;
  if (is_working_group(view.own)) view.people = people[view.own];
  return view;
}

std::vector<PeerId> Meeting::recorders_of(const PeerId& person) const {
  return filtered(roster_.recorders(), [&](const PeerId& each) {
    return placement_.company_of(each) == placement_.company_of(person) || placement_.hears(each, person);
  });
}

// The spotlight is theirs only if they can see it.
void Meeting::narrow_to_room(View& view, const PeerId& viewer) const {
  if (placement_.is_plain()) return;
  view.recording = recorders_of(viewer);
  view.spotlight = spotlight(log_);
  if (view.spotlight && (roster_.find(*view.spotlight) == nullptr ||
                         (view.spotlight != viewer && !placement_.hears(viewer, *view.spotlight))))
    view.spotlight.reset();
}

// Captions are everybody's.
Result<> Meeting::check_may_caption(const PeerId& author) const {
  if (is_closed(placement_.company_of(author)))
    return fail("captions go to the whole meeting, so none can be written from a working group");
  return {};
}

// A node that slept through a recall has seen it late, and one that was started since has only its date.
bool Meeting::may_be_thought_in_a_room(Instant now) {
  const Entry* order = log_.find({kTopic<Rooms>});
  if (order == nullptr) return false;
  if (!order->as<Rooms>()->names.empty()) return true;
  return order->name() != recall_known_ &&
         (now < rooms_open_at_ + kRoomsLinger || moment(now).today < order->stamp + kRoomsLinger / 1ms);
}

// A node does not know where its user was before it started.
bool Meeting::may_have_been_in_a_room(Instant now, Instant since) {
  return since <= in_a_room_at_ || (since < first_placed_at_ && may_be_thought_in_a_room(now));
}

// Words go only to the audience that their writer names. None need be named where there can be no doubt.
Result<EntryId> Meeting::say(Instant now, const Action& action) {
  const PeerId& self = mesh_.self().id;
  const AudienceId company = placement_.company_of(self);
  if (!action.audience && may_be_thought_in_a_room(now))
    return fail(
        "this call has had working groups, so say whom that is for: --room main for everybody, or --room "
        "NUMBER (in the API, 'audience'). It was not sent");
  if (action.audience.value_or(company) != company)
    return fail(
        "you are in another room now, so that was not sent; send it again if it is meant for this one");
  if (const Entry* order = log_.find({kTopic<Rooms>})) recall_known_ = order->name();
  if (!is_closed(company)) return history_.say(history_moment(now), action.text, action.file);
  if (action.file) return fail("files go to the whole meeting, so they can be sent only from the main room");
  if (action.text.size() > Enclosure::kMostTextBytes)
    return fail("a message in a working group may have {} bytes, not {}", Enclosure::kMostTextBytes,
                action.text.size());

  std::vector readers{self};
  for (const RoomsView::Companion& each : people_by_room().at(room_in(company))) {
    if (each.id != self) readers.push_back(each.id);
  }
  const Bytes text{action.text.begin(), action.text.end()};
  const std::vector<audience::Sealed> parts =
      split(audience::seal(mesh_.draw_secret(), self, readers, text), Enclosure::kMostSealedBytes);
  if (parts.size() > Enclosure::kMostParts)
    return fail("this room has too many people for so long a message; send it in pieces");
  std::vector<Enclosure> enclosures;
  for (const audience::Sealed& part : parts) {
    enclosures.push_back(
        {Enclosure::Part{static_cast<uint64_t>(company), static_cast<uint8_t>(enclosures.size()),
                         static_cast<uint8_t>(parts.size()), part}});
  }
  return history_.say(history_moment(now), action.text, std::nullopt, std::move(enclosures));
}

// Its parts were written one after the other.
ChatState Meeting::state_of_parts(EntryId first, size_t count) const {
  const std::span<const EntryId> own = history_.transcript().messages_by(mesh_.self().id);
  ChatState state = ChatState::sent;
  for (const EntryId part :
       std::ranges::subrange{std::ranges::find(own, first), own.end()} | std::views::take(count))
    state = std::min(state, state_of(part));
  return state;
}

}  // namespace tidemesh::meeting
