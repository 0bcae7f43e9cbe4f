#include "meeting/clearance.h"

#include <ranges>

#include "base/algorithms.h"
#include "meeting/admission.h"

namespace tidemesh::meeting {
namespace {

// Each link continues the one before, for ever. Further back than this, the later rolls are believed.
constexpr size_t kMostClosingsSeen = 24;
// Made-up keys can give each other any number of badges. An honest chain takes a few dozen.
constexpr size_t kMostBadgesTried = 2048;
// A computer that installs an update is back by then.
constexpr Date kLongestRestart = 5 * 60'000;

bool names_any(const std::vector<EntryId>& names, const std::vector<const Entry*>& closings) {
  return std::ranges::any_of(closings, [&](const Entry* each) { return contains(names, each->name()); });
}

// Those that it continues and that are held, and so on.
void add_continued(const Ledger& orders, std::vector<const Entry*>& closings) {
  for (size_t next = 0; next < closings.size() && closings.size() < kMostClosingsSeen; ++next) {
    for (const EntryId name : closings[next]->as<Closing>()->continues) {
      const Entry* earlier = orders.find(name);
      if (earlier && earlier->as<Closing>() && !contains(closings, earlier)) closings.push_back(earlier);
    }
  }
}

}  // namespace

std::vector<const Entry*> closings_in_effect(const Ledger& orders) {
  std::vector<const Entry*> all;
  for (const Subject& subject : {kDoor, kLink}) {
    std::vector<const Entry*> closings;
    std::ranges::copy_if(orders.live(subject), std::back_inserter(closings), &Entry::as<Closing>);
    add_continued(orders, closings);
    all.insert(all.end(), closings.begin(), closings.end());
  }
  return all;
}

const PeerId& ticket_of(const Entry& link) {
  return link.as<OldLink>() ? link.as<OldLink>()->ticket : link.as<Closing>()->ticket;
}

void Clearance::note(const Entry* ground) {
  if (ground && !contains(grounds_, ground)) grounds_.push_back(ground);
}

bool Clearance::is_removed(const PeerId& issuer) {
  if (!log_.is_removed(issuer)) return false;
  note(log_.find({kTopic<Certificate>, issuer}));
  return true;
}

bool Clearance::clears(const Entry& order) {
  doubt_ = Doubt::none;
  closings_seen_ = 0;
  if (!order.basis) return clears_old(order.subject(), UINT64_MAX);
  note(&order);
  Chain chain{&order};
  return !order.as<Closing>() || clears(chain, {});
}

bool Clearance::may_have_been_in_at(const Entry& closing) {
  const Chain chain{&closing};
  const Found own = look_up(chain, name_);
  return !own.has_page || own.row.in != 0 || (closing.subject() == kLink && has_ticket_for(closing)) ||
         find_late_badge(chain, own, own.row.over).is_in;
}

bool Clearance::clears_old(const Subject& subject, Stamp end) {
  const Entry* page = orders_.latest_old(subject, name_, end);
  note(page);
  if (!page || (page->as<Door>() && mode_of(*page) == DoorMode::open)) return true;
  RollPage roll = *roll_of(page->body);
  roll.veil(log_.key());
  return contains(roll.listed, name_) || (subject == kLink && has_ticket_for(*page));
}

// A ticket clears its own link, and those that this has replaced. Of two that have crossed it clears the
// other too, unless that one is dated later.
bool Clearance::has_ticket_for(const Entry& link) {
  const Entry* shown = id_ ? log_.find({kTopic<Ticket>, *id_}) : nullptr;
  if (!shown) return false;
  const auto is_its = [&](const Entry* each) { return ticket_of(*each) == shown->as<Ticket>()->key; };
  const auto clears_it = [&](const Entry* own) {
    if (!is_its(own) || !orders_.counts(*own)) return false;
    if (contains(orders_.live(kLink), own) && contains(orders_.live(kLink), &link))
      return orders_.date_of(*own) >= orders_.date_of(link);
    if (!own->basis) return false;
    Chain earlier{own};
    add_continued(orders_, earlier);
    return contains(earlier, &link) || (!link.basis && link.stamp < own->basis->after_old);
  };
  const bool has = is_its(&link) || std::ranges::any_of(orders_.live(kLink), clears_it) ||
                   std::ranges::any_of(closings_in_effect(orders_), [&](const Entry* each) {
                     return each->subject() == kLink && clears_it(each);
                   });
  if (has) note(shown);
  has_used_ticket_ |= has;
  return has;
}

// A closing that is no longer live may have lost its roll. The nearest that continues it then stands in.
// That may have a key as in by a late badge that has since been voided, so the live roll must have it too.
Clearance::Found Clearance::look_up(const Chain& chain, const Fingerprint& name) {
  const auto row_on = [&](const Entry& closing) -> std::optional<RollRow> {
    const Entry* page = orders_.page_for(closing, name);
    if (!page) return std::nullopt;
    note(page);
    const std::vector<RollRow>& rows = page->as<Roll>()->rows;
    const auto row = std::ranges::find(rows, name, &RollRow::name);
    return row == rows.end() ? RollRow{} : *row;
  };
  Found found;
  for (const Entry* closing : chain | std::views::reverse) {
    const std::optional<RollRow> row = row_on(*closing);
    if (!row) continue;
    found = {.row = *row, .has_page = true};
    if (closing == chain.back() || row->in <= row->over) break;
    if (const auto latest = row_on(*chain.front()); !latest || latest->in <= latest->over) {
      found.row.in = 0;
      found.row.flags &= RollRow::kHeard | RollRow::kHeardEarlier;
    }
    break;
  }
  for (const Entry* amendment : orders_.amendments_of(*chain.back())) {
    for (const Amendment::Late& late : amendment->as<Amendment>()->late) {
      if (late.row.name != name) continue;
      note(amendment);
      found.row.over = std::max(found.row.over, late.row.over);
      if (late.row.in <= found.row.in || is_removed(late.by)) continue;
      found.row.in = late.row.in;
      found.row.flags |= late.row.flags;
      found.by = &late.by;
    }
  }
  return found;
}

Stay Clearance::last_stay_over(const Chain& chain, const Found& own) {
  const Entry* goodbye = chain.back()->subject() == kDoor ? log_.badges().goodbye_of(name_) : nullptr;
  if (!goodbye || names_any(goodbye->as<Goodbye>()->knew, chain)) return own.row.over;
  const Goodbye& word = *goodbye->as<Goodbye>();
  const Date closed = orders_.date_of(*chain.back());
  if (word.was_stopped && word.date <= closed && closed < word.date + kLongestRestart &&
      (own.row.in != 0 || own.row.over == goodbye->stamp)) {
    note(goodbye);
    doubt_ = Doubt::was_restarting;
  }
  // An amendment that repeats it settles no doubt.
  if (goodbye->stamp <= own.row.over && (own.row.in == 0 || goodbye->stamp < own.row.in)) return own.row.over;
  note(goodbye);
  if (word.date > closed) doubt_ = Doubt::said_goodbye;
  return std::max(goodbye->stamp, own.row.over);
}

bool Clearance::clears(Chain& chain, std::vector<EntryId> opened) {
  const Entry& closing = *chain.back();
  if (closing.subject() == kLink && has_ticket_for(closing)) return true;
  doubt_ = Doubt::none;
  const Found own = look_up(chain, name_);
  const Stay over = last_stay_over(chain, own);
  if (own.row.in > over) {
    if (own.by) let_in_by_ = *own.by;
    const bool is_own_roll = orders_.page_for(closing, name_) != nullptr;
    if ((own.row.flags & RollRow::kFree) != 0 || (own.has_page && !is_own_roll)) return true;
  } else {
    note(orders_.redating_of(closing));
    // Badges stand in for a page that is lost. A node that cannot get a page may lack the goodbyes too.
    // So may a later roll, which it may have drawn up itself.
    const bool lacks_page =
        log_.lacks_orders() &&
        (!own.has_page || (!orders_.page_for(closing, name_) && orders_.keeps_annex(closing)));
    const Late late = lacks_page ? Late{} : find_late_badge(chain, own, over);
    if (lacks_page || (!late.is_in && !own.has_page)) doubt_ = Doubt::roll_missing;
    was_listed_ = chain.size() == 1 && (own.row.flags & RollRow::kListed) != 0 && own.row.in == 0;
    if (!late.is_in) {
      // There is no doubt about somebody whom an earlier closing shut out.
      const Doubt doubt = doubt_;
      if (doubt != Doubt::none && doubt != Doubt::roll_missing && clears_continued(chain, opened))
        doubt_ = doubt;
      return false;
    }
    opened.insert(opened.end(), late.under.begin(), late.under.end());
  }
  return clears_continued(chain, opened);
}

bool Clearance::clears_continued(Chain& chain, const std::vector<EntryId>& opened) {
  const Entry& closing = *chain.back();
  // It came in while another chair had opened the door, unknown to this one.
  const auto was_opened = [&](const auto& replaces_it) {
    return std::ranges::any_of(opened, [&](EntryId name) {
      const Entry* order = orders_.find(name);
      const bool opens =
          order && order->as<Door>() && order->basis && orders_.counts(*order) && replaces_it(*order->basis);
      if (opens) note(order);
      return opens;
    });
  };
  for (const EntryId name : closing.as<Closing>()->continues) {
    if (was_opened([&](const Basis& basis) { return contains(basis.replaces, name); })) continue;
    const Entry* earlier = orders_.find(name);
    if (!earlier && let_in_by_) doubt_ = Doubt::roll_missing;
    if (!earlier && let_in_by_) return false;
    if (!earlier || !earlier->as<Closing>() || ++closings_seen_ > kMostClosingsSeen) continue;
    note(earlier);
    chain.push_back(earlier);
    const bool is_cleared =
        orders_.counts(*earlier) ? clears(chain, opened) : clears_continued(chain, opened);
    chain.pop_back();
    if (!is_cleared) return false;
  }
  const Stamp after_old = closing.basis->after_old;
  doubt_ = Doubt::none;
  return !closing.as<Closing>()->continues_old || clears_old(closing.subject(), after_old) ||
         (closing.subject() == kDoor &&
          was_opened([&](const Basis& basis) { return basis.after_old >= after_old; }));
}

// It was given before the closing, as far as anything shows, and its issuer has not been heard out.
bool Clearance::is_in_time(const Chain& chain, const BadgeBook::Badge& badge, const Found& holder,
                           Doubt& doubt) {
  const Entry& closing = *chain.back();
  const Badges& batch = *badge.entry->as<Badges>();
  const PeerId& issuer = badge.issuer->id;
  const Date closed = orders_.date_of(closing);
  if (names_any(batch.under, chain) || is_removed(issuer) ||
      (closing.subject() == kDoor && badge.date() + kLongestMeeting < closed))
    return false;
  const Entry* withdrawal =
      log_.find({kTopic<Withdrawal>, issuer, Withdrawal{closing.name(), batch.run}.slot()});
  if (withdrawal && badge.given->at_ms >= withdrawal->as<Withdrawal>()->from_ms) {
    note(withdrawal);
    if (!withdrawal->as<Withdrawal>()->is_sure) doubt = Doubt::dated_after;
    return false;
  }
  // That clock may have been slow. But somebody whom the chair listed came before the closing in any case.
  const bool rests_on_one_clock = batch.has_one_clock && holder.has_page &&
                                  (holder.row.flags & RollRow::kListed) == 0 &&
                                  !(withdrawal && withdrawal->as<Withdrawal>()->is_sure);
  if (batch.has_one_clock) note(rests_on_one_clock ? badge.entry : withdrawal);
  if (badge.date() > closed || rests_on_one_clock) {
    doubt = Doubt::dated_after;
    return false;
  }
  const bool is_own_roll = orders_.page_for(closing, badge.issuer->name) != nullptr;
  const int heard = is_own_roll ? RollRow::kHeard : RollRow::kHeard | RollRow::kHeardEarlier;
  const bool was_heard = holder.has_page && (look_up(chain, badge.issuer->name).row.flags & heard) != 0 &&
                         (holder.row.flags & RollRow::kListed) == 0;
  const auto has_heard_it = [&, start = Reader{badge.issuer->name}.u64()](const Entry* amendment) {
    const bool has = contains(amendment->as<Amendment>()->heard, start);
    if (has) note(amendment);
    return has;
  };
  if (!was_heard && std::ranges::none_of(orders_.amendments_of(closing), has_heard_it)) return true;
  doubt = Doubt::heard_late;
  return false;
}

// Searches from the holder back to an issuer who is on the roll, chairs or is vouched for.
Clearance::Late Clearance::find_late_badge(const Chain& chain, const Found& own, Stay over) {
  struct Step {
    Fingerprint name;
    Found found;
    size_t from = 0;
    const BadgeBook::Badge* by = nullptr;  // which it gave to that earlier step
  };
  std::vector<Step> steps{{name_, own}};
  steps.front().found.row.over = over;
  std::set<Fingerprint> seen{name_};
  size_t tried = 0;
  for (size_t next = 0; next < steps.size(); ++next) {
    for (const BadgeBook::Badge& badge : log_.badges().badges_of(steps[next].name)) {
      if (++tried > kMostBadgesTried) return {};
      if (!badge.given || badge.given->stay <= std::max(steps[next].found.row.over, kNoStay) ||
          seen.contains(badge.issuer->name))
        continue;
      Doubt doubt = Doubt::unvouched;
      const bool is_timely = is_in_time(chain, badge, steps[next].found, doubt);
      // A stranger's own word, or that of keys which a removed member has made up, raises no doubt.
      if (next == 0 && badge.issuer->is_rooted && (is_timely || doubt != Doubt::unvouched) &&
          doubt_ != Doubt::said_goodbye)
        doubt_ = doubt;
      if (!is_timely) continue;
      seen.insert(badge.issuer->name);
      steps.push_back({badge.issuer->name, look_up(chain, badge.issuer->name), next, &badge});
      const RollRow& row = steps.back().found.row;
      if (row.in <= row.over && !is_exempt(log_, badge.issuer->id, today_)) {
        // The holder may have yet to hear that it no longer chairs.
        for (const Entry* word : orders_.chairs().entries_about(badge.issuer->id)) {
          if (!roll_of(word->body) || roll_of(word->body)->page == 0) note(word);
        }
        continue;
      }

      note(log_.orders().chairs().term_of(badge.issuer->id));
      note(log_.find({kTopic<Certificate>, badge.issuer->id}));
      const Step* step = &steps.back();
      for (; note(step->by->entry), step->from != 0;) step = &steps[step->from];
      if (!let_in_by_) late_stay_ = step->by->given->stay;
      if (!let_in_by_) let_in_by_ = step->by->issuer->id;
      return {true, step->by->entry->as<Badges>()->under};
    }
  }
  return {};
}

}  // namespace tidemesh::meeting
