#include "meeting/clashes.h"

#include <fmt/format.h>

#include <bit>

#include "base/algorithms.h"
#include "base/overloaded.h"
#include "meeting/stamps.h"

namespace tidemesh::meeting {
namespace {

bool has_pages(const Entry& order) { return order.as<Door>() || order.as<NewLink>(); }

bool is_restraint(const Entry& order) {
  return std::visit(
      Overloaded{[](const Removal&) { return true; }, [](const Door& m) { return m.mode != DoorMode::open; },
                 [](const Mute& m) { return m.on; },
                 [](const CameraOrder& m) { return m.place == Place::barred; },
                 [](const auto&) { return false; }},
      order.body);
}

const Entry* in_force(const Log& log, EntryId id) {
  const auto found = log.by_id(Section::orders).find(id);
  if (found == log.by_id(Section::orders).end()) return nullptr;
  const Entry* order = found->second;
  const auto is_later = [&](const Entry* page) { return page->stamp > order->stamp; };
  return has_pages(*order) && std::ranges::any_of(rivals_of(log, order->body), is_later) ? nullptr : order;
}

// All that the log remembers about the same thing.
std::vector<const Entry*> about_the_same(const Log& log, const Entry& order) {
  std::vector<const Entry*> all = log.overruled();
  std::ranges::copy(rivals_of(log, order.body), std::back_inserter(all));
  std::erase_if(all, [&](const Entry* each) {
    return has_pages(order) ? each->body.index() != order.body.index() : each->subject() != order.subject();
  });
  return all;
}

const Entry* latest_up_to(const std::vector<const Entry*>& orders, Stamp end) {
  const Entry* latest = nullptr;
  for (const Entry* each : orders) {
    if (each->stamp <= end && (!latest || each->order() > latest->order())) latest = each;
  }
  return latest;
}

// The dating that its chair wrote for it, or for its first page.
const Dating* dating_of(const Log& log, const std::vector<const Entry*>& rivals, const Entry& order) {
  for (const Entry* page : rivals) {
    if (page->author != order.author || page->stamp != order.stamp) continue;
    if (const Dating* dating = log.find<Dating>(order.author, page->id)) return dating;
  }
  return nullptr;
}

bool is_given_again(const Dating& dating) {
  return dating.state == Dating::State::again || dating.state == Dating::State::unsure;
}

struct Loser {
  const Entry* order;
  Date given;
  Stamp after;
};

// This chair's order that would be in force but for the winner, or might be.
std::optional<Loser> loser_to(const Log& log, const PeerId& chair, const Entry& winner, const Dating& theirs,
                              Date today, Date own_date) {
  const std::vector<const Entry*> rivals = about_the_same(log, winner);
  std::vector<const Entry*> own_orders = rivals;
  std::erase_if(own_orders, [&](const Entry* each) { return each->author != chair; });
  const Entry* own = latest_up_to(own_orders, winner.stamp);
  if (!own || own->stamp <= theirs.after) return std::nullopt;
  if (own->stamp <= today + kSlackMs) {
    if (own != latest_up_to(rivals, today + kSlackMs)) return std::nullopt;
    return Loser{own, own->stamp + own_date - today, own->stamp};
  }

  // Its stamp lies in the future too, so only its dating tells when it was given.
  const Dating* dating = dating_of(log, rivals, *own);
  if (!dating) return std::nullopt;
  const auto answers_it = [&](const Entry* each) {
    const Dating* its = dating_of(log, rivals, *each);
    return each->author != chair && each->stamp > own->stamp && (!its || its->after >= own->stamp);
  };
  // Two who read each other's clocks differently must not take turns for ever.
  const bool is_judged = is_given_again(theirs) && (is_given_again(*dating) ? own->stamp != winner.stamp
                                                                            : own->stamp + 1 == winner.stamp);
  if (is_judged || std::ranges::any_of(rivals, answers_it)) return std::nullopt;
  return Loser{own, dating->given, dating->after};
}

}  // namespace

std::string describe_subject(const Entry& order) {
  const auto of = [&](const char* what) {
    return fmt::format("the {} of {:.8}", what, order.subject().who.to_string());
  };
  if (order.as<Certificate>() || order.as<Removal>()) return of("admission");
  if (order.as<Mute>()) return order.subject().who == kEverybody ? "muting everybody" : of("microphone");
  if (order.as<LowerHand>()) return order.subject().who == kEverybody ? "lowering all hands" : of("hand");
  if (order.as<CameraOrder>()) return of("camera");
  return order.as<Door>()        ? "the door"
         : order.as<NewLink>()   ? "the link"
         : order.as<Title>()     ? "the title"
         : order.as<Spotlight>() ? "the spotlight"
                                 : "the camera places";
}

Stamp latest_rival_known(const Log& log, const PeerId& chair, const Body& order) {
  Stamp latest = 0;
  for (const Entry* rival : rivals_of(log, order)) {
    const Dating* own = log.find<Dating>(chair, rival->id);
    latest = std::max(latest, own && own->state == Dating::State::unshared ? own->after : rival->stamp);
  }
  return latest;
}

std::vector<Entry> pages_of(const Log& log, const PeerId& chair, EntryId id) {
  std::vector<const Entry*> known = log.overruled();
  for (const auto& [each, order] : log.by_id(Section::orders)) known.push_back(order);
  const auto found = std::ranges::find(known, id, &Entry::id);
  std::vector<Entry> pages;
  if (found == known.end()) return pages;
  // A page that was corrected has a later stamp than the rest of its roll.
  std::map<Subject, std::vector<const Entry*>> by_page;
  for (const Entry* each : about_the_same(log, **found)) {
    if (each->author == chair &&
        std::bit_width(each->subject().which) == std::bit_width((*found)->subject().which))
      by_page[each->subject()].push_back(each);
  }
  for (const auto& [subject, versions] : by_page) {
    if (const Entry* page = latest_up_to(versions, (*found)->stamp)) pages.push_back(*page);
  }
  return pages;
}

std::vector<Clash> clashes_of(const Log& log, const PeerId& chair, const CommonDate& dates, Date own_date) {
  std::vector<Clash> clashes;
  const Date today = dates.from(log, own_date);
  for (const Entry& entry : log.all<Dating>()) {
    const Dating& dating = *entry.as<Dating>();
    const Entry* winner = log.latest_appointment(entry.author) ? in_force(log, dating.order) : nullptr;
    if (!winner || winner->author != entry.author || winner->author == chair ||
        winner->stamp <= today + kSlackMs)
      continue;
    if (const Dating* verdict = log.find<Dating>(chair, winner->id);
        verdict && verdict->state == Dating::State::shared)
      continue;
    const std::optional<Loser> own = loser_to(log, chair, *winner, dating, today, own_date);
    if (!own || log.predates_dismissal(*own->order)) continue;

    // By this node's clock. One that has been put right since makes it lie in the future too.
    const int64_t given =
        static_cast<int64_t>(dating.given) - dates.ahead_ms(winner->author).value_or(today - own_date);
    const bool has_date = dates.is_borne_out(log, own_date);
    const bool is_known =
        has_date && given <= static_cast<int64_t>(own_date) && own->given <= own_date + kSlackMs;
    const bool is_safer = has_date && is_restraint(*own->order) && !is_restraint(*winner);
    using enum Clash::Verdict;
    const Clash::Verdict by_date = given < static_cast<int64_t>(own->given) ? own_is_later : own_is_earlier;
    clashes.push_back({pages_of(log, chair, own->order->id), winner->id,
                       is_known   ? by_date
                       : is_safer ? own_is_safer
                                  : unsure,
                       own->given, own->after});
  }
  return clashes;
}

std::vector<std::string> unsure_orders(const Log& log) {
  std::vector<std::string> subjects;
  for (const Entry& entry : log.all<Dating>()) {
    if (entry.as<Dating>()->state != Dating::State::unsure || !log.is_chair(entry.author)) continue;
    const Entry* order = in_force(log, entry.as<Dating>()->order);
    if (order && !contains(subjects, describe_subject(*order))) subjects.push_back(describe_subject(*order));
  }
  return subjects;
}

}  // namespace tidemesh::meeting
