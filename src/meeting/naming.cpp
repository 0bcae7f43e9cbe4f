#include "meeting/naming.h"

#include <utf8proc.h>

#include "base/text.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kShortestIdPrefix = 4;

enum class Where : uint8_t { here, outside, relay, away };

struct Candidate : Named {
  Where where = Where::away;
  bool known_to_chairs = false;  // vouched for, or a chair
};

// By key. Each goes by the name that a chair has signed, if there is one, and else by the last that it gave.
std::map<PeerId, Candidate> candidates_in(const Situation& at) {
  std::map<PeerId, Candidate> people;
  const auto add = [&](const PeerId& id, const std::string& name, Where where) {
    people[id] = {{id, name}, where, at.log.is_chair(id)};
  };
  for (const Named& each : at.relays) add(each.id, each.name, Where::relay);
  for (const Named& each : at.visitors) add(each.id, each.name, Where::away);
  for (const Member* member : at.outside) add(member->id, member->name, Where::outside);
  for (const Member* member : at.present) add(member->id, member->name, Where::here);
  for (const Entry& order : at.log.all<Certificate>()) {
    const PeerId id = order.subject().who;
    const Removal* removal = order.as<Removal>();
    const Certificate* certificate = certificate_of(at.log, id, at.today);
    if (!removal && !certificate) continue;
    Candidate& person = people[id];
    person.id = id;
    if (const std::string& name = removal ? removal->name : certificate->name; !name.empty())
      person.name = name;
    person.known_to_chairs |= certificate != nullptr;
  }
  return people;
}

std::string describe(const Candidate& person) {
  constexpr std::array kWhere{"here", "not admitted", "a relay", "away"};
  return fmt::format("{:.8} ({})", person.id.to_string(), kWhere[static_cast<size_t>(person.where)]);
}

// Empty if it is not UTF-8.
std::u32string folded(std::string_view text) {
  constexpr auto kOptions = static_cast<utf8proc_option_t>(UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT |
                                                           UTF8PROC_CASEFOLD | UTF8PROC_IGNORE);
  constexpr size_t kMostLettersOfAByte = 6;  // U+FDFA stands for 18
  std::vector<int32_t> letters(text.size() * kMostLettersOfAByte);
  const auto count = utf8proc_decompose(reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text),
                                        letters.data(), std::ssize(letters), kOptions);
  std::u32string all{letters.begin(), letters.begin() + std::clamp<ptrdiff_t>(count, 0, std::ssize(letters))};
  const auto are_spaces = [](char32_t a, char32_t b) { return a == U' ' && b == U' '; };
  all.erase(std::ranges::unique(all, are_spaces).begin(), all.end());
  all.erase(all.find_last_not_of(U' ') + 1);
  return all.erase(0, all.find_first_not_of(U' '));
}

}  // namespace

std::u32string without_accents(std::u32string letters) {
  std::erase_if(letters, [](char32_t each) {
    return (each >= 0x300 && each <= 0x36f) || (each >= 0x591 && each <= 0x5c7) ||
           (each >= 0x64b && each <= 0x65f);
  });
  return letters;
}

bool looks_blank(std::string_view text) { return folded(text).empty(); }

Likeness likeness(std::string_view a, std::string_view b) {
  if (a == b) return Likeness::same;
  const std::u32string one = folded(a);
  const std::u32string other = folded(b);
  if (one.empty()) return Likeness::none;
  if (one == other) return Likeness::same;
  return without_accents(one) == without_accents(other) ? Likeness::but_for_accents : Likeness::none;
}

Result<Named> find_person(const Situation& at, const std::string& who, bool to_trust) {
  if (who.empty()) return fail("say who is meant, by name or id");
  const std::map<PeerId, Candidate> people = candidates_in(at);
  // Anybody can take another's id for a name.
  if (const std::optional<PeerId> id = PeerId::parse(who); id && *id != kEverybody)
    return people.contains(*id) ? Named{people.at(*id)} : Named{*id, ""};

  const auto has_prefix = [&](const Candidate& each) {
    return who.size() >= kShortestIdPrefix && each.id.to_string().starts_with(who);
  };
  // Somebody could take a name without its accents, to be trusted in another's place.
  const auto has_name = [&](const auto& each) { return likeness(each.second.name, who) == Likeness::same; };
  const Likeness least =
      !to_trust && std::ranges::any_of(people, has_name) ? Likeness::same : Likeness::but_for_accents;
  std::vector<Candidate> fitting;
  for (const auto& [id, each] : people) {
    if (has_prefix(each) || likeness(each.name, who) >= least) fitting.push_back(each);
  }
  // A relay often bears the name of the person who runs it.
  const auto is_relays_name = [&](const Candidate& each) {
    return each.where == Where::relay && !has_prefix(each);
  };
  if (!std::ranges::all_of(fitting, is_relays_name)) std::erase_if(fitting, is_relays_name);
  // People come back with new keys, so one who is in the meeting goes before those who only once had its
  // name.
  const auto is_here = [](const Candidate& each) { return each.where == Where::here; };
  if (!to_trust && std::ranges::any_of(fitting, is_here)) {
    const bool vouched = std::ranges::any_of(
        fitting, [&](const Candidate& each) { return is_here(each) && each.known_to_chairs; });
    std::erase_if(fitting, [&](const Candidate& each) {
      return each.where == Where::away && !has_prefix(each) && (vouched || !each.known_to_chairs);
    });
  }

  if (fitting.empty()) {
    return fail("nobody in this meeting is called '{:.64}'; `tidemesh chair show` lists everybody",
                printable(who));
  }
  if (fitting.size() > 1) {
    std::ranges::stable_sort(fitting, {}, &Candidate::where);
    return fail("{} people fit '{}'; use an id, such as {} or {}", fitting.size(), printable(who),
                describe(fitting.front()), describe(fitting.back()));
  }
  const Candidate& person = fitting.front();
  const bool let_in =
      person.where == Where::here ||
      (person.where == Where::away && (person.known_to_chairs || at.log.has_been_seen(person.id)));
  if (to_trust && !let_in && !has_prefix(person))
    return fail("only {} is called '{}'; admit them first, or use that id", describe(person), printable(who));
  return Named{person};
}

}  // namespace tidemesh::meeting
