#include "meeting/room_orders.h"

#include <charconv>

#include "base/text.h"
#include "meeting/naming.h"

namespace tidemesh::meeting {
namespace {

using Division = Action::Division;
using RoomRows = std::vector<Assignments::Row>;

constexpr size_t kMostInterpreters = 16;

bool reads_alike(const std::string& a, const std::string& b) { return likeness(a, b) != Likeness::none; }

auto is_like(const std::string& text) {
  return [&text](const std::string& each) { return reads_alike(each, text); };
}

std::optional<size_t> whole_number_in(const std::string& text) {
  size_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional{number} : std::nullopt;
}

Result<> check_room_names(const std::vector<std::string>& names) {
  if (names.empty() || names.size() > kMostRooms) return fail("there can be 1 to {} rooms", kMostRooms);
  size_t bytes = 0;
  for (const std::string& name : names) {
    bytes += name.size();
    if (!is_room_name(name))
      return fail("a room's name is one line of plain text, of up to {} bytes", kMaxRoomNameBytes);
    if (!name.empty() && std::ranges::count_if(names, is_like(name)) > 1)
      return fail("two rooms are called '{}'", name);
    if (whole_number_in(name) || reads_alike(name, "main") || reads_alike(name, "all"))
      return fail("a room cannot be called 'main', 'all' or a bare number");
  }
  if (bytes > Rooms::kMostNameBytes)
    return fail("the rooms' names may have {} bytes together", Rooms::kMostNameBytes);
  return {};
}

// Chairs and interpreters stay where they are.
Present those_to_assign(const Situation& at) {
  return filtered(at.present, [&](const Member* each) {
    const auto* interpreter = at.log.find<Interpreter>(each->id);
    return !each->relays_only && !at.log.is_chair(each->id) &&
           (interpreter == nullptr || interpreter->language.empty());
  });
}

// A room for each region, in the order of their names.
RoomRows divide_by_region(const Situation& at, std::vector<std::string>& names) {
  std::multimap<std::string, audience::Name> people;
  for (const Member* person : those_to_assign(at)) {
    const auto* region = at.log.find<OwnRegion>(at.node_of(*person), OwnRegion::slot());
    if (region != nullptr && !looks_blank(region->name))
      people.emplace(region->name, audience::name_of(person->id));
  }
  RoomRows rows;
  for (const auto& [region, name] : people) {
    const auto place = std::ranges::find_if(names, is_like(region)) - names.begin();
    if (place == std::ssize(names)) names.push_back(region);
    rows.push_back({name, static_cast<RoomNumber>(place + 1)});
  }
  return rows;
}

// Each opening mixes people afresh.
RoomRows divide_evenly(const Situation& at, size_t rooms) {
  RoomRows rows;
  for (const Member* person : those_to_assign(at)) rows.push_back({audience::name_of(person->id)});
  std::ranges::sort(rows, {}, [&](const Assignments::Row& row) { return scramble(row.name ^ at.today); });
  for (size_t place = 0; place < rows.size(); ++place)
    rows[place].room = static_cast<RoomNumber>(place % rooms + 1);
  return rows;
}

tl::unexpected<Error> no_rooms_are_open() { return fail("no working groups are open"); }

}  // namespace

audience::Plan plan_in(const Log& log) {
  audience::Plan plan;
  for (const Entry& order : log.all<Interpreter>()) {
    const Interpreter& named = *order.as<Interpreter>();
    if (!named.language.empty() && !log.is_removed(named.who))
      plan.interpreters.emplace(named.who, named.language);
  }
  const Entry* opening = log.find({kTopic<Rooms>});
  if (opening == nullptr || opening->as<Rooms>()->names.empty()) return plan;
  plan.id = opening->name();
  plan.rooms = opening->as<Rooms>()->names;
  plan.is_free = opening->as<Rooms>()->is_free;
  std::vector<const Entry*> lists = log.orders().counting({kTopic<Assignments>, {}, plan.id});
  std::ranges::sort(lists, {}, [](const Entry* each) {
    return std::pair{each->as<Assignments>()->number, each->order()};
  });
  for (const Entry* list : lists) {
    for (const auto& [name, room] : list->as<Assignments>()->rows)
      plan.assigned[name] = {list->as<Assignments>()->number, room};
  }
  return plan;
}

audience::Wish wish_of(const Log& log, const PeerId& id) {
  audience::Wish wish{.is_chair = log.is_chair(id)};
  if (const auto* choice = log.find<RoomChoice>(id, RoomChoice::slot()))
    std::tie(wish.plan, wish.after, wish.room) = std::tie(choice->rooms, choice->after, choice->room);
  if (const auto* choice = log.find<LanguageChoice>(id, LanguageChoice::slot()))
    wish.language = choice->language;
  return wish;
}

std::map<PeerId, audience::Wish> wishes_in(const Log& log) {
  std::map<PeerId, audience::Wish> wishes;
  for (const Entry& choice : log.all<RoomChoice>()) wishes[choice.author] = wish_of(log, choice.author);
  for (const Entry& choice : log.all<LanguageChoice>()) wishes[choice.author] = wish_of(log, choice.author);
  return wishes;
}

Result<RoomNumber> find_room(const audience::Plan& plan, const std::string& room) {
  if (plan.rooms.empty()) return no_rooms_are_open();
  if (reads_alike(room, "main")) return kMainRoom;
  if (reads_alike(room, "all")) return kAllRooms;
  const auto named =
      static_cast<size_t>(std::ranges::find_if(plan.rooms, is_like(room)) - plan.rooms.begin());
  const size_t number = whole_number_in(room).value_or(named + 1);
  if (number > plan.rooms.size() || room.empty())
    return fail("there is no room '{:.40}'; give 'main', a room's name, or a number from 1 to {}",
                printable(room), plan.rooms.size());
  return static_cast<RoomNumber>(number);
}

std::optional<std::string> find_language(const audience::Plan& plan, const std::string& language) {
  const auto languages = plan.interpreters | std::views::values;
  const auto found = std::ranges::find_if(languages, is_like(language));
  return found == languages.end() ? std::nullopt : std::optional{*found};
}

Result<std::vector<Draft>> draft_opening(const Situation& at, const Action& action) {
  Rooms rooms{{}, action.choices, action.division == Division::choice};
  const int ways =
      int{action.count != 0} + int{!rooms.names.empty()} + int{action.division == Division::region};
  if (ways != 1) return fail("give either a number of rooms, or their names, or divide by region");
  if (action.count != 0) rooms.names.resize(static_cast<size_t>(std::clamp<int64_t>(action.count, 0, 999)));
  RoomRows rows;
  if (action.division == Division::region) {
    rows = divide_by_region(at, rooms.names);
    if (rows.empty()) return fail("nobody's node has been told its region; start the nodes with --place");
  }
  if (const Result<> fit = check_room_names(rooms.names); !fit) return tl::unexpected{fit.error()};
  if (action.division == Division::evenly) rows = divide_evenly(at, rooms.names.size());

  std::vector orders{draft_of(at.log, std::move(rooms))};
  for (const RoomRows& some : pieces_of(rows, Assignments::kMostRows))
    orders.front().assignments.push_back({{}, 0, 1, some});
  return orders;
}

// One that is given again also settles two that have crossed.
Result<std::vector<Draft>> draft_recall(const Situation& at) {
  if (at.log.find<Rooms>() == nullptr) return no_rooms_are_open();
  return std::vector{draft_of(at.log, Rooms{})};
}

Result<std::vector<Draft>> draft_assignment(const Situation& at, const Named& person, const Action& action) {
  const audience::Plan plan = plan_in(at.log);
  return find_room(plan, action.text).and_then([&](RoomNumber room) -> Result<std::vector<Draft>> {
    if (room == kAllRooms) return fail("only a chair can speak to all rooms, and by their own choice");
    uint64_t number = wish_of(at.log, person.id).plan == plan.id ? wish_of(at.log, person.id).after : 0;
    for (const auto& [name, assignment] : plan.assigned) number = std::max(number, assignment.number);
    number = std::min(number, kLatestStamp - 1) + 1;
    return std::vector{
        Draft{Assignments{{}, plan.id, number, {{audience::name_of(person.id), room}}}, Basis{}}};
  });
}

std::optional<Draft> draft_end_of_visit(const Situation& at, const Named& person) {
  const auto room_as = [&](bool is_chair) {
    audience::Wish wish = wish_of(at.log, person.id);
    wish.is_chair = is_chair;
    audience::Placement placement;
    placement.set_plan({}, plan_in(at.log), {{person.id, wish}});
    return placement.room_of(person.id);
  };
  if (room_as(true) == room_as(false)) return std::nullopt;
  return draft_assignment(at, person, {.verb = Action::Verb::assign, .text = "main"}).value().front();
}

Result<std::vector<Draft>> draft_interpreter(const Situation& at, const Named& person, const Action& action) {
  audience::Plan plan = plan_in(at.log);
  const bool was_one = plan.interpreters.erase(person.id) > 0;
  if (!is_room_name(action.text))
    return fail("a language's name is one line of plain text, of up to {} bytes", kMaxRoomNameBytes);
  if (action.text.empty() && !was_one) return fail("{} is no interpreter; give a language", person.name);
  if (at.log.is_removed(person.id)) return fail("{} has been removed; admit them first", person.name);
  if (!action.text.empty() && plan.interpreters.size() >= kMostInterpreters)
    return fail("there can be {} interpreters", kMostInterpreters);
  const std::string language = find_language(plan, action.text).value_or(action.text);
  return std::vector{draft_of(at.log, Interpreter{{}, person.id, language})};
}

}  // namespace tidemesh::meeting
