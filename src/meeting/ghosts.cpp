#include "meeting/ghosts.h"

#include "base/algorithms.h"
#include "meeting/admission.h"
#include "meeting/attendance.h"
#include "meeting/stamps.h"

namespace tidemesh::meeting {
namespace {

// To catch up, write it, and have it pushed. The guess is corrected for those who take longer.
constexpr Duration kVisitComesWithin = 3s;
// By then the mesh has given up any ghost.
constexpr Duration kWatchedFor = 3min;

// Before a page is signed again, if it has been that many times already. So its stamps last for minutes.
constexpr Duration pause_after(Stamp corrections) { return static_cast<int>(2 * corrections - 1) * 200ms; }
static_assert(pause_after(kRoomForCorrections / 2) * static_cast<int>(kRoomForCorrections - 1) > kWatchedFor);

bool is_listed_in(const std::vector<Body>& pages, const Key& meeting, const PeerId& id) {
  return std::ranges::any_of(pages, [&](const Body& page) {
    const RollPage* roll = roll_of(page);
    return roll && RollPage::page_of(fingerprint_of(id), roll->pages) == roll->page &&
           roll->lists(meeting, fingerprint_of(id));
  });
}

bool opens_door(const Entry& page) { return page.as<Door>() && page.as<Door>()->mode == DoorMode::open; }

}  // namespace

const Entry* Ghosts::visit_of(const PeerId& id, RunTag run) const {
  return log_.find({kTopic<Visit>, id, static_cast<uint32_t>(run)});
}

std::vector<Doubt> Ghosts::doubts(Situation at, const Action& action, Instant in_step_at) const {
  if (!has_roll(action)) return {};
  std::map<std::pair<PeerId, RunTag>, OldRow> visits;
  for (const OldRow& each : attendance(log_, {}, at.today)) visits[{each.id, each.run}] = each;
  std::vector<Doubt> doubts;
  for (const Member* member : at.present) {
    const std::optional<Instant> since = witness_.merely_listed_since(mesh_.origin_of(member->run));
    if (!since) continue;
    const auto visit = visits.find({member->id, member->run});
    const bool has_visit = visit != visits.end();
    const bool goes_on = has_visit && visit->second.left == 0;
    if (has_visit && action.verb != Action::Verb::door) continue;
    if (goes_on && visit->second.arrived + kLongestMeeting >= at.today) continue;
    doubts.push_back({member->id, member->run, has_visit ? visit_of(member->id, member->run)->id : 0,
                      goes_on || in_step_at < *since + kVisitComesWithin});
    at.ghosts.insert(member->id);
  }
  if (doubts.empty()) return {};
  if (const Result<std::vector<Body>> without = draft_orders(at, action))
    std::erase_if(doubts, [&](const Doubt& each) { return is_listed_in(*without, log_.key(), each.id); });
  return doubts;
}

std::vector<Unheard> Ghosts::unheard(const Action& action, const std::vector<Body>& pages, Unheard::Clocks at,
                                     Date today, const Freshness& freshness) const {
  if (!has_roll(action) || action.verb == Action::Verb::dismiss) return {};
  Unheard latest{log_, mesh_, today, at};
  if (freshness.knows_who_came(at.now)) latest.note_linked_heard(freshness);
  if (action.verb == Action::Verb::new_link) {
    latest.set_link(current_ticket(log_));
    return {latest};
  }
  std::vector<Unheard> all;
  // Whoever has come since the door was first closed was never in, unless it was on the roll.
  if (door_mode(log_) != DoorMode::open) {
    latest.set_repeated();
    // The disk knows such an order only by whom it left off. A chair needs no roll, so it names itself.
    latest.note_left_off(mesh_.self().id, {{PeerId{}, 0}});
    const auto earlier = watched_.find(kTopic<Door>);
    if (earlier != watched_.end() && !is_overruled(kTopic<Door>, earlier->second))
      std::ranges::copy_if(earlier->second.unheard, std::back_inserter(all), [](const Unheard& each) {
        return !each.is_settled() && !(each.is_repeated() && each.left_off().size() == 1);
      });
  }
  all.push_back(std::move(latest));
  const auto on_roll = [&](const PeerId& id) { return is_listed_in(pages, log_.key(), id); };
  for (const auto& [id, seen] : left_off_by(log_, on_roll, today)) {
    const bool was_seen = seen.begin()->second != 0;
    for (Unheard& each : all) {
      if (each.is_repeated() ? &each == &all.back() || each.left_off().contains(id) : was_seen)
        each.note_left_off(id, seen);
    }
  }
  for (Unheard& each : all) each.note_goodbyes(today);
  return all;
}

void Ghosts::watch(Instant now, const Entry& page, std::vector<Doubt> doubts,
                   const std::vector<Unheard>& unheard) {
  if (!page.as<Door>() && !page.as<NewLink>()) return;
  watched_.erase(page.body.index());
  watched_.emplace(page.body.index(),
                   Watched{std::move(doubts), unheard, roll_of(page.body)->pages, page.stamp, now});
}

void Ghosts::note_date(Instant now, Date own, const PeerId& id, Date theirs) {
  for (Watched& watched : watched_ | std::views::values) {
    for (Unheard& each : watched.unheard) each.note_date({now, own}, id, theirs);
  }
}

OpenRoll Ghosts::open_roll(size_t topic) const {
  const auto order = watched_.find(topic);
  if (order == watched_.end() || order->second.unheard.empty()) return {};
  const Unheard& first = order->second.unheard.front();
  return first.is_repeated() || first.is_settled() ? OpenRoll{}
                                                   : OpenRoll{order->second.stamp, first.given()};
}

OpenLink Ghosts::open_link() const {
  const OpenRoll roll = open_roll(kTopic<NewLink>);
  if (roll == OpenRoll{}) return {};
  return {roll, watched_.at(kTopic<NewLink>).unheard.front().replaced().value_or(PeerId{})};
}

std::vector<HeardOut> Ghosts::heard_out() const {
  std::vector<HeardOut> heard;
  for (const Watched& watched : watched_ | std::views::values) {
    for (const Unheard& each : watched.unheard) {
      if (each.is_settled()) continue;
      for (const PeerId& id : each.heard()) heard.push_back({each.given(), id});
    }
  }
  return heard;
}

std::vector<LeftOff> Ghosts::left_off() const {
  std::vector<LeftOff> left_off;
  for (const Watched& watched : watched_ | std::views::values) {
    for (const Unheard& each : watched.unheard) {
      if (each.is_settled()) continue;
      for (const auto& [id, seen] : each.left_off()) {
        for (const auto& [by, date] : seen)
          left_off.push_back({each.is_repeated() ? watched.stamp : 0, each.given(), id, date, by});
      }
    }
  }
  return left_off;
}

void Ghosts::restore(Instant now, const SavedRolls& saved) {
  const auto unheard_since = [&](Date given, std::optional<Stamp> left_off_under) {
    Unheard unheard{log_, mesh_, given};
    for (const HeardOut& each : saved.heard) {
      if (each.given == given) unheard.note_heard(each.id);
    }
    for (const LeftOff& each : saved.left_off) {
      if (each.given == given && each.stamp == left_off_under)
        unheard.note_left_off(each.id, {{each.by, each.seen}});
    }
    return unheard;
  };
  if (Watched* door = restore(now, kTopic<Door>, saved.door.value_or(OpenRoll{}).stamp))
    door->unheard.push_back(unheard_since(saved.door->given, 0));
  if (Watched* link = restore(now, kTopic<NewLink>, saved.link.value_or(OpenLink{}).roll.stamp)) {
    link->unheard.push_back(unheard_since(saved.link->roll.given, std::nullopt));
    link->unheard.back().set_link(saved.link->replaced == PeerId{} ? std::nullopt
                                                                   : std::optional{saved.link->replaced});
  }
  for (const auto& [doubt, of_link, stamp] : saved.doubts) {
    Watched* watched = restore(now, of_link ? kTopic<NewLink> : kTopic<Door>, stamp);
    if (!watched) continue;
    watched->doubts.push_back(doubt);
    watched->since = kNever;
    watched->is_restored = true;
  }
  // The latest order's come first, and those of one date together.
  for (const LeftOff& each : saved.left_off | std::views::reverse) {
    Watched* door = restore(now, kTopic<Door>, each.stamp);
    if (!door || contains(door->unheard, each.given, &Unheard::given)) continue;
    door->unheard.push_back(unheard_since(each.given, each.stamp));
    door->unheard.back().set_repeated();
  }
}

Ghosts::Watched* Ghosts::restore(Instant now, size_t topic, Stamp stamp) {
  if (stamp == 0 || pages_in_force(topic) == 0) return nullptr;
  watched_.try_emplace(topic, Watched{{}, {}, pages_in_force(topic), stamp, now});
  return watched_.at(topic).stamp == stamp ? &watched_.at(topic) : nullptr;
}

std::vector<SavedDoubt> Ghosts::open_doubts() const {
  std::vector<SavedDoubt> doubts;
  for (const auto& [topic, watched] : watched_) {
    for (const Doubt& doubt : watched.doubts)
      doubts.push_back({doubt, topic == kTopic<NewLink>, watched.stamp});
  }
  return doubts;
}

uint64_t Ghosts::pages_in_force(size_t topic) const {
  const auto pages = log_.between({topic}, {topic + 1});
  return pages.empty() ? 0 : roll_of((*std::ranges::max_element(pages, {}, &Entry::order)).body)->pages;
}

bool Ghosts::is_overruled(size_t topic, const Watched& watched) const {
  return std::ranges::any_of(log_.between({topic}, {topic + 1}), [&](const Entry& page) {
    if (page.stamp < watched.stamp || page.stamp >= watched.stamp + kRoomForCorrections)
      return page.stamp >= watched.stamp;
    if (page.author == mesh_.self().id) return false;
    // Another chair may have corrected it.
    const std::vector<Closing> closings = closings_up_to(log_, topic, page.stamp);
    return page.stamp == watched.stamp || opens_door(page) || closings.empty() ||
           closings.front().stamp != watched.stamp || !closings.front().is_borne_out;
  });
}

// Nothing while that is not known yet. Only a run that is alive, and has been admitted, writes its visit.
std::optional<bool> Ghosts::is_real(const Doubt& doubt, bool is_restored) const {
  if (doubt.is_proved) return !doubt.on_roll;
  if (const Entry* visit = visit_of(doubt.id, doubt.run); visit && visit->id != doubt.visit) return true;
  if (!doubt.on_roll) return std::nullopt;
  // It may have been restarted. But after a gap in the watch, another run may have begun at any time.
  const Member* member = mesh_.participant(doubt.id);
  if (!member || (is_restored && member->run != doubt.run)) return false;
  return witness_.merely_listed_since(mesh_.origin_of(member->run)) ? std::nullopt : std::optional{true};
}

std::vector<Entry> Ghosts::take_corrections(Instant now, Date today, bool has_all_visits, bool is_fetching,
                                            bool is_cut_off) {
  std::vector<Entry> corrections;
  for (auto& [topic, watched] : watched_) {
    // A node that has only just started would take all whom it has yet to hear of for ghosts.
    if (watched.since == kNever && has_all_visits && !mesh_.linked().empty())
      watched.since = now + kVisitComesWithin;
    if (now - kWatchedFor > watched.since) std::erase_if(watched.doubts, std::not_fn(&Doubt::is_proved));
    if (is_overruled(topic, watched)) continue;
    watched.pages = pages_in_force(topic);
    for (Unheard& unheard : watched.unheard) {
      for (const PeerId& id : unheard.take(now, today, watched.stamp, has_all_visits)) {
        std::erase_if(watched.doubts, [&](const Doubt& doubt) { return doubt.id == id; });
        watched.doubts.push_back({.id = id, .is_proved = true});
      }
    }
    if (!watched.unheard.empty()) {
      // Of this run's orders the last is the latest, whatever their dates.
      Unheard& latest = watched.unheard.back().is_of_this_run()
                            ? watched.unheard.back()
                            : *std::ranges::max_element(watched.unheard, {}, &Unheard::given);
      for (const PeerId& id : latest.take_leavers(now, has_all_visits && !is_fetching)) {
        std::erase_if(watched.doubts, [&](const Doubt& doubt) { return doubt.id == id; });
        watched.doubts.push_back({.id = id, .on_roll = true, .is_proved = true});
      }
    }
    std::ranges::move(correct(now, topic, watched, is_cut_off), std::back_inserter(corrections));
  }
  return corrections;
}

std::vector<Entry> Ghosts::take_corrections_for_others(Instant now, Date today, const Freshness& freshness,
                                                       Instant in_step_at, bool organises) {
  std::vector<Entry> corrections;
  for (const size_t topic : {kTopic<Door>, kTopic<NewLink>}) {
    const Stranded::Found found =
        (topic == kTopic<Door> ? by_door_ : by_link_).take(now, today, freshness, in_step_at, organises);
    if (found.ids.empty()) continue;
    Watched& watched = of_others_[topic];
    if (watched.stamp != found.stamp) watched = {.stamp = found.stamp};
    watched.pages = pages_in_force(topic);
    watched.doubts.clear();
    for (const PeerId& id : found.ids) watched.doubts.push_back({.id = id, .is_proved = true});
    std::ranges::move(correct(now, topic, watched, true), std::back_inserter(corrections));
  }
  return corrections;
}

std::vector<Entry> Ghosts::correct(Instant now, size_t topic, Watched& watched, bool proved_only) {
  // The order has become void, and there is no other.
  if (watched.pages == 0) return {};
  const auto page_at = [&](uint64_t number) {
    const Entry* page = log_.find({topic, {}, watched.pages + number});
    return page && page->stamp >= watched.stamp ? page : nullptr;
  };
  std::map<uint64_t, Entry> changed;  // by page
  bool overflows = false;
  std::erase_if(watched.doubts, [&](const Doubt& doubt) {
    if (proved_only && !doubt.is_proved) return false;
    const uint64_t number = RollPage::page_of(fingerprint_of(doubt.id), watched.pages);
    const std::optional<bool> real = is_real(doubt, watched.is_restored);
    if (real == false && now < watched.since) return false;
    if (!real || (watched.due_at.contains(number) && now < watched.due_at.at(number))) return false;
    const Entry* page = page_at(number);
    if (!page || *real == roll_of(page->body)->lists(log_.key(), fingerprint_of(doubt.id))) return true;
    const bool is_full = roll_of(page->body)->listed.size() == RollPage::kMostListed;
    if (*real && is_full && watched.pages == RollPage::kMostPages) return true;
    std::vector<Fingerprint>& listed = roll_of(changed.try_emplace(number, *page).first->second.body)->listed;
    const Fingerprint name = veil_of(log_.key(), fingerprint_of(doubt.id));
    std::erase(listed, name);
    if (*real) listed.push_back(name);
    overflows |= listed.size() > RollPage::kMostListed;
    return true;
  });

  std::vector<Entry> pages;
  if (overflows) {
    // The whole roll is laid out again, on more pages.
    Entry whole = changed.begin()->second;
    std::vector<Fingerprint> names;
    for (uint64_t number = 0; number < watched.pages; ++number) {
      const Entry* page = changed.contains(number) ? &changed.at(number) : page_at(number);
      if (!page) return {};
      whole.stamp = std::max(whole.stamp, page->stamp);
      std::ranges::copy(roll_of(page->body)->listed, std::back_inserter(names));
    }
    for (RollPage& page : make_roll(names, true)) *roll_of(pages.emplace_back(whole).body) = std::move(page);
  } else {
    std::ranges::move(changed | std::views::values, std::back_inserter(pages));
  }
  for (Entry& page : pages) ++page.stamp;
  std::erase_if(pages, [&](const Entry& page) { return page.stamp >= watched.stamp + kRoomForCorrections; });
  for (const Entry& page : pages) {
    watched.pages = roll_of(page.body)->pages;
    watched.due_at[roll_of(page.body)->page] = now + pause_after(page.stamp - watched.stamp);
  }
  return pages;
}

}  // namespace tidemesh::meeting
