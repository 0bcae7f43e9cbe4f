#include "meeting/clearance.h"

#include <ranges>

#include "base/algorithms.h"
#include "meeting/admission.h"

namespace tidemesh::meeting {
namespace {

using Page = Mention::Page;

// Made-up keys can give each other any number of badges. An honest chain takes a few dozen.
constexpr size_t kMostBadgesTried = 2048;
// A computer that installs an update is back by then.
constexpr Date kLongestRestart = 5 * 60'000;

bool names_any(const std::vector<EntryId>& names, const std::vector<const Entry*>& closings) {
  return std::ranges::any_of(closings, [&](const Entry* each) { return contains(names, each->name()); });
}

// Those that it continues and that are held, and so on.
void add_continued(const Ledger& orders, std::vector<const Entry*>& closings) {
  for (size_t next = 0; next < closings.size() && closings.size() < Ledger::kMostClosingsSeen; ++next) {
    for (const Entry* earlier : orders.continued_by(*closings[next])) {
      if (!contains(closings, earlier)) closings.push_back(earlier);
    }
  }
}

Proviso proviso_of(const Entry& closing, const BadgeBook::Badge& badge) {
  return {closing.name(), badge.issuer->id, badge.entry->as<Badges>()->run, badge.given->at_ms};
}

}  // namespace

std::vector<const Entry*> closings_in_effect(const Ledger& orders) {
  std::vector<const Entry*> all;
  for (const Subject& subject : {kDoor, kLink}) {
    std::vector<const Entry*> closings = filtered(orders.live(subject), &Entry::as<Closing>);
    add_continued(orders, closings);
    all.insert(all.end(), closings.begin(), closings.end());
  }
  return all;
}

std::vector<const RollRow*> rows_of_leavers(const Log& log, const Entry& closing) {
  if (closing.subject() != kDoor) return {};
  std::set<std::pair<Fingerprint, Stay>> amended;
  for (const auto& each : log.orders().late_rows_of(closing)) amended.emplace(each.row.name, each.row.over);
  std::vector<const RollRow*> rows;
  for (const RollRow& row : log.orders().rows_of(closing)) {
    const Entry* goodbye = row.in == 0 ? nullptr : log.badges().goodbye_of(row.name);
    if (goodbye && row.in <= goodbye->stamp && !contains(goodbye->as<Goodbye>()->knew, closing.name()) &&
        !amended.contains({row.name, row.in}))
      rows.push_back(&row);
  }
  return rows;
}

// The chair that bore out the date of a run which the closing's chair never heard of may have missed the
// closing too, and be as slow.
bool needs_timing(const Badges& batch, const Entry& closing, const Mention& issuer) {
  const bool was_known = batch.issuers_stay() == issuer.row.in || batch.issuers_stay() == issuer.row.over;
  return batch.has_one_clock ||
         (closing.as<Closing>()->tells_runs && issuer.page == Page::held && !was_known);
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
  awaits_page_ = false;
  closings_seen_ = 0;
  if (!order.basis) return clears_old(order.subject(), UINT64_MAX);
  note(&order);
  Chain chain{&order};
  return !order.as<Closing>() || clears(chain, {});
}

bool Clearance::may_have_been_in_at(const Entry& closing) {
  const Chain chain{&closing};
  const Found own = look_up(chain, name_);
  return own.page == Page::missing || own.row.in != 0 ||
         (closing.subject() == kLink && has_ticket_for(closing)) ||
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

Clearance::Found Clearance::look_up(const Chain& chain, const Fingerprint& name) {
  Found found{Mentions{orders_, name, grounds_}.at(chain)};
  found.row.name = name;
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

const Entry* Clearance::withdrawal_of(const Proviso& badge) const {
  return log_.find({kTopic<Withdrawal>, badge.issuer, Withdrawal{badge.closing, badge.run}.slot()});
}

// A badge that is younger than one closing is younger than those before it, which are judged last.
void Clearance::rest_on(const Proviso& badge) {
  if (!let_in_by_) let_in_by_ = badge.issuer;
  const auto same = std::ranges::find_if(provisos_, [&](const Proviso& each) {
    return each.issuer == badge.issuer && each.run == badge.run && each.at_ms == badge.at_ms;
  });
  (same == provisos_.end() ? provisos_.emplace_back() : *same) = badge;
}

// A chair's word that the key clears earlier closings holds for as long as the badges that it went by.
// It has `cleared` the later closings already, perhaps by other badges.
bool Clearance::accept(std::vector<Proviso> provisos, std::span<const Entry* const> cleared) {
  std::erase_if(provisos, [&](const Proviso& each) { return contains(cleared, each.closing, &Entry::name); });
  const auto is_void = [&](const Proviso& badge) {
    const Entry* withdrawal = withdrawal_of(badge);
    const bool is_withdrawn = withdrawal && badge.at_ms >= withdrawal->as<Withdrawal>()->from_ms;
    if (is_withdrawn) note(withdrawal);
    return is_withdrawn || is_removed(badge.issuer);
  };
  if (std::ranges::any_of(provisos, is_void)) return false;
  for (const Proviso& badge : provisos) rest_on(badge);
  return true;
}

bool Clearance::clears(Chain& chain, std::vector<EntryId> opened) {
  const Entry& closing = *chain.back();
  if (closing.subject() == kLink && has_ticket_for(closing)) return true;
  doubt_ = Doubt::none;
  const Found own = look_up(chain, name_);
  const Stay over = last_stay_over(chain, own);
  const auto settles_it = [&](Mention word) {
    return word.row.in > over && accept(std::move(word.provisos), std::span{chain}.first(chain.size() - 1));
  };
  if (own.page == Page::let_go) {
    if (settles_it(own)) return true;
  } else if (own.row.in > over) {
    if (own.by) rest_on({closing.name(), *own.by});
    return (own.has(RollRow::kFree) && settles_it(own)) || clears_continued(chain, opened);
  }

  note(orders_.redating_of(closing));
  // Badges stand in for a page that is missing, and so does a later roll.
  const bool is_missing = own.page == Page::missing;
  awaits_word_ = chain.size() == 1 && own.has(RollRow::kListed) && own.row.in == 0;
  const Late late = find_late_badge(chain, own, over);
  if (late.is_in) {
    opened.insert(opened.end(), late.under.begin(), late.under.end());
    return clears_continued(chain, opened);
  }
  if (is_missing && settles_it(Mentions{orders_, name_, grounds_}.after(chain))) return true;

  const bool was_served =
      doubt_ == Doubt::dated_after || doubt_ == Doubt::unvouched || doubt_ == Doubt::heard_late;
  const Doubt doubt = is_missing || late.lacks_page ? Doubt::roll_missing : doubt_;
  // There is no doubt about somebody whom an earlier closing shut out.
  if (doubt != Doubt::none && (clears_continued(chain, opened) || awaits_page())) {
    doubt_ = doubt;
    awaits_page_ = was_served && orders_.awaits_pages(closing);
  }
  return false;
}

// The chain's last closing continues one that is not held. Where no roll says what that did to the key, it
// stands as it did before. But one that is left off may have been shut out by it.
bool Clearance::clears_unknown(const Chain& chain) {
  Mentions mentions{orders_, name_, grounds_};
  const Mention word = mentions.by(chain);
  const bool is_unjudged =
      !word.has(RollRow::kShutOut) &&
      (orders_.page_for(*chain.back(), name_) == nullptr || mentions.stay_before(*chain.back()) != 0);
  if (word.is_in() ? accept(word.provisos, chain) : is_unjudged) return true;
  doubt_ = Doubt::roll_missing;
  awaits_page_ = false;
  return false;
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
  const auto was_lifted = [&](EntryId name) {
    return was_opened([&](const Basis& basis) { return contains(basis.replaces, name); });
  };
  const std::vector<EntryId>& continues = closing.as<Closing>()->continues;
  const bool lacks_one =
      std::ranges::any_of(continues, [&](EntryId name) { return !orders_.find(name) && !was_lifted(name); });
  for (const Entry* earlier : orders_.continued_by(closing)) {
    if (was_lifted(earlier->name()) || !(lacks_one || contains(continues, earlier->name()))) continue;
    if (++closings_seen_ > Ledger::kMostClosingsSeen) {
      if (!clears_unknown(chain)) return false;
      continue;
    }
    note(earlier);
    chain.push_back(earlier);
    const bool is_cleared =
        orders_.counts(*earlier) ? clears(chain, opened) : clears_continued(chain, opened);
    chain.pop_back();
    if (!is_cleared) return false;
  }
  if (lacks_one && !clears_unknown(chain)) return false;
  const Stamp after_old = closing.basis->after_old;
  doubt_ = Doubt::none;
  return !closing.as<Closing>()->continues_old || clears_old(closing.subject(), after_old) ||
         (closing.subject() == kDoor &&
          was_opened([&](const Basis& basis) { return basis.after_old >= after_old; }));
}

// It was given before the closing, as far as anything shows.
bool Clearance::is_in_time(const Chain& chain, const BadgeBook::Badge& badge, const Found& holder,
                           Doubt& doubt) {
  const Entry& closing = *chain.back();
  const Badges& batch = *badge.entry->as<Badges>();
  const PeerId& issuer = badge.issuer->id;
  const Date closed = orders_.date_of(closing);
  if (names_any(batch.under, chain) || is_removed(issuer) ||
      (closing.subject() == kDoor && badge.date() + kLongestMeeting < closed))
    return false;
  const Entry* withdrawal = withdrawal_of(proviso_of(closing, badge));
  if (withdrawal && badge.given->at_ms >= withdrawal->as<Withdrawal>()->from_ms) {
    note(withdrawal);
    if (!withdrawal->as<Withdrawal>()->is_sure) doubt = Doubt::dated_after;
    return false;
  }
  // That clock may have been slow. But somebody whom the chair listed came before the closing in any case.
  const bool is_unsure =
      needs_timing(batch, closing, Mentions{orders_, badge.issuer->name, grounds_}.at(chain));
  const bool is_untimed = is_unsure && holder.page != Page::missing && !holder.has(RollRow::kListed) &&
                          !(withdrawal && withdrawal->as<Withdrawal>()->is_sure);
  if (is_unsure) note(is_untimed ? badge.entry : withdrawal);
  awaits_word_ |= is_untimed && !withdrawal && badge.date() <= closed;
  if (badge.date() > closed || is_untimed) {
    doubt = Doubt::dated_after;
    return false;
  }
  return true;
}

bool Clearance::was_heard_out(const Entry& closing, const Found& issuer, const Found& holder) {
  // A later chair has judged the holder by a roll that is no longer to be had.
  if (holder.page == Page::let_go && holder.has(RollRow::kShutOut)) return true;
  const bool is_flagged = issuer.page == Page::missing
                              ? orders_.awaits_pages(closing)
                              : issuer.has(RollRow::kHeard) ||
                                    (issuer.page == Page::let_go && issuer.has(RollRow::kHeardEarlier));
  if (is_flagged && holder.page != Page::missing && !holder.has(RollRow::kListed)) return true;
  // An amendment hears nobody out until those that have whom they brought in are here.
  const auto has_heard_it = [&, start = start_of(issuer.row.name)](const Entry* amendment) {
    const auto is_held = [&](EntryId name) { return orders_.find(name) != nullptr; };
    if (!contains(amendment->as<Amendment>()->heard, start) ||
        !std::ranges::all_of(amendment->basis->names, is_held))
      return false;
    for (const EntryId name : amendment->basis->names) note(orders_.find(name));
    note(amendment);
    return true;
  };
  return std::ranges::any_of(orders_.amendments_of(closing), has_heard_it);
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
  Late failure;
  const Entry& closing = *chain.back();
  for (size_t next = 0; next < steps.size(); ++next) {
    for (const BadgeBook::Badge& badge : log_.badges().badges_of(steps[next].name)) {
      if (++tried > kMostBadgesTried) return failure;
      if (!badge.given || badge.given->stay <= std::max(steps[next].found.row.over, kNoStay) ||
          seen.contains(badge.issuer->name))
        continue;
      Doubt doubt = Doubt::unvouched;
      bool is_timely = is_in_time(chain, badge, steps[next].found, doubt);
      const Found issuer = is_timely ? look_up(chain, badge.issuer->name) : Found{};
      failure.lacks_page |= is_timely && issuer.page == Page::missing && orders_.awaits_pages(closing);
      if (is_timely && was_heard_out(closing, issuer, steps[next].found)) {
        is_timely = false;
        doubt = Doubt::heard_late;
      }
      // A stranger's own word, or that of keys which a removed member has made up, raises no doubt.
      if (next == 0 && badge.issuer->is_rooted && (is_timely || doubt != Doubt::unvouched) &&
          doubt_ != Doubt::said_goodbye)
        doubt_ = doubt;
      if (!is_timely) continue;
      seen.insert(badge.issuer->name);
      steps.push_back({badge.issuer->name, issuer, next, &badge});
      // One whom a later roll has by a ticket or a certificate may have come after this closing.
      const bool was_in = issuer.is_in() && (issuer.page != Page::let_go ||
                                             (!issuer.has(RollRow::kFree) && accept(issuer.provisos)));
      if (!was_in && !is_exempt(log_, badge.issuer->id, today_)) {
        // The holder may have yet to hear that it no longer chairs.
        for (const Entry* word : orders_.chairs().entries_about(badge.issuer->id)) {
          if (!roll_of(word->body) || roll_of(word->body)->page == 0) note(word);
        }
        continue;
      }

      note(log_.orders().chairs().term_of(badge.issuer->id));
      note(log_.find({kTopic<Certificate>, badge.issuer->id}));
      std::vector<const BadgeBook::Badge*> path;
      for (const Step* step = &steps.back(); step->by; step = &steps[step->from]) {
        note(step->by->entry);
        path.push_back(step->by);
      }
      if (!let_in_by_) late_stay_ = path.back()->given->stay;
      for (const BadgeBook::Badge* each : path | std::views::reverse) rest_on(proviso_of(closing, *each));
      if (issuer.by) rest_on({closing.name(), *issuer.by});
      return {true, path.back()->entry->as<Badges>()->under};
    }
  }
  return failure;
}

}  // namespace tidemesh::meeting
