#include "meeting/doorkeeper.h"

#include <ranges>

#include "base/algorithms.h"
#include "meeting/absence.h"

namespace tidemesh::meeting {
namespace {

// One issuer may be removed, or have been all that a crash left of the news.
constexpr size_t kEnoughVouchers = 2;
// If each link chose for itself, all would sign where news is slow: 60 nodes on thin lines then fetched 700
// kB each. See journal/badges.md.
constexpr Duration kAskEvery = 1s;
constexpr Duration kAnswerComesWithin = 5s;
constexpr Duration kBatchSpacing = 2s;
constexpr int kBatchBurst = 3;
// Among 5,000, an entry for each guest cost every member 620 bytes. See journal/observed-visits.md.
constexpr Duration kFillingPerPerson = 5ms;
// So a door's roll keeps somebody who crashed for 11 to 12 hours.
constexpr Duration kRenewalEvery = 1h;
constexpr Duration kReviewEvery = 2s;
constexpr Duration kRegisterEvery = 10min;
constexpr size_t kMostNotesOfOne = 4;
constexpr size_t kMostNoted = 4096;

bool is_same_date(std::optional<Date> a, Date b) { return a && apart(*a, b) < kDatesDifferBy; }

std::vector<EntryId> orders_at_the_door(const Log& log) {
  std::vector<EntryId> names;
  for (const Subject& subject : {kDoor, kLink}) {
    for (const Entry* order : log.orders().live(subject) | std::views::take(Badges::kMostUnder / 2))
      names.push_back(order->name());
  }
  return names;
}

// Every node holds each entry in about 1 kB, however few it lists. One more name adds 30 bytes to a push.
bool may_extend(const Badges& last, const Badges& next) {
  constexpr size_t kMostSentAgain = 5;
  constexpr Date kRounding = 2;
  return last.given.size() <= kMostSentAgain && last.run == next.run && last.under == next.under &&
         last.has_one_clock == next.has_one_clock && last.issuers_stay() == next.issuers_stay() &&
         apart(last.started, next.started) <= kRounding;
}

}  // namespace

Doorkeeper::Doorkeeper(const Log& log, const Mesh& mesh, const Stopwatch& ages, Publish publish, Instant now,
                       Date today, bool has_stay)
    : log_(log),
      mesh_(mesh),
      ages_(ages),
      publish_(std::move(publish)),
      random_(static_cast<uint32_t>(mesh.self().run) + 2),
      started_at_(now),
      start_(today),
      own_stay_(std::max(today, kNoStay + 1)),
      has_stay_(has_stay),
      own_name_(veil_of(log.key(), mesh.self().id)) {}

// The date makes a good first guess, since an empty disk knows of no earlier stay.
void Doorkeeper::follow_own_stay() {
  const Entry* goodbye = has_stay_ && !has_left_ ? log_.badges().goodbye_of(own_name_) : nullptr;
  if (!goodbye || goodbye->stamp < own_stay_ || goodbye->stamp == kLatestStamp) return;
  own_stay_ = goodbye->stamp + 1;
  issuers_.clear();
}

// Or by an earlier run of this node.
bool Doorkeeper::is_vouched_for_by_another(const PeerId& id) const {
  return std::ranges::any_of(log_.badges().badges_of(veil_of(log_.key(), id)), [&](const auto& badge) {
    return badge.issuer->is_rooted && badge.issuer->id != id &&
           !(badge.given && badge.entry->template as<Badges>()->run == mesh_.self().run);
  });
}

// Closings are dated by chairs. Two other clocks that agree may be equally slow, and a newcomer's keys may
// lie.
bool Doorkeeper::bears_chairs_date(const PeerId& from, const Summary& theirs) const {
  return log_.is_chair(from) ||
         (theirs.is_chairs_date && log_.is_regular(from) && is_vouched_for_by_another(from));
}

// A chair with another date may be the one who closes.
bool Doorkeeper::is_borne_out(Date start) const {
  return is_same_date(confirmed_start_, start) &&
         std::ranges::all_of(chairs_starts_ | std::views::values,
                             [&](Date each) { return is_same_date(each, start); });
}

void Doorkeeper::note(Instant now, const Member& member, const Summary& theirs) {
  const PeerId& from = member.id;
  if (const auto issuer = issuers_.find(from);
      issuer != issuers_.end() && theirs.gives_badge && !issuer->second.has_given) {
    issuer->second.has_given = true;
    ask_at_ = now;
  }
  const Date by_their_date = theirs.date - std::min(theirs.date, stopwatch_ms(now));
  if (!is_same_date(confirmed_start_, start_) && is_same_date(by_their_date, start_) &&
      bears_chairs_date(from, theirs))
    confirmed_start_ = start_;
  if (theirs.date != 0 && log_.is_chair(from)) chairs_starts_[from] = by_their_date;
  if (theirs.stay == 0 || theirs.stay > kLatestStamp) return;
  told_[member.run] = theirs.stay;
  if (const auto notes = notes_.find(from); notes != notes_.end() && notes->second.back().stay == 0)
    notes->second.back().stay = theirs.stay;
  if (theirs.wants_badge && is_in_) asking_.insert(from);
}

void Doorkeeper::describe(const PeerId& to, Summary& own) const {
  own.stay = stay();
  own.is_chairs_date = has_chairs_date_;
  own.wants_badge = issuers_.contains(to) && !issuers_.at(to).has_given;
  own.gives_badge = asking_.contains(to);
}

std::optional<Peer> Doorkeeper::take_issuer_to_ask(const Moment& at) {
  if (!at.is_in || has_left_ || at.now < ask_at_) return std::nullopt;
  ask_at_ = at.now + kAskEvery;
  std::erase_if(issuers_, [&](const auto& each) { return at.now >= each.second.asked_at + kRenewalEvery; });
  // Newcomers who have seen only each other prove nothing.
  const bool needs_a_root = at.is_abreast && !log_.has_been_seen(mesh_.self().id);
  size_t given = 0;
  for (const auto& [id, issuer] : issuers_)
    given += issuer.has_given && !log_.is_removed(id) && (!needs_a_root || log_.has_been_seen(id));
  if (given >= kEnoughVouchers) return std::nullopt;

  std::optional<Peer> best;
  std::pair<Credit, uint64_t> best_rank;
  for (const Peer peer : mesh_.linked()) {
    const PeerId& id = mesh_.member(peer).id;
    const auto asked = issuers_.find(id);
    if (asked != issuers_.end() && !asked->second.has_given &&
        at.now < asked->second.asked_at + kAnswerComesWithin)
      return peer;
    if (asked != issuers_.end() && asked->second.has_given) continue;
    // Its door has the lowest handle, and gathers many requests into one entry.
    const std::pair rank{asked == issuers_.end() ? log_.credit_of(id) + 1 : 0, UINT64_MAX - index(peer)};
    const bool would_help = log_.has_been_seen(id) || !needs_a_root || issuers_.size() < kEnoughVouchers;
    if (would_help && (!best || rank > best_rank)) std::tie(best, best_rank) = std::pair{peer, rank};
  }
  if (best) issuers_.insert_or_assign(mesh_.member(*best).id, Issuer{at.now});
  return best;
}

// Its announcement tells of a Join sooner than its next summary does.
Stay Doorkeeper::stay_of(const Member& member) const {
  if (const Stay told = peek(told_, member.run); told > kNoStay) return told;
  return member.relays_only ? kNoStay : 0;
}

std::map<PeerId, Stay> Doorkeeper::served() const {
  std::map<PeerId, Stay> served{{mesh_.self().id, stay()}};
  for (const Peer peer : mesh_.linked()) {
    const Member& member = mesh_.member(peer);
    served.emplace(member.id, stay_of(member));
  }
  served.insert(guests_.begin(), guests_.end());
  return served;
}

void Doorkeeper::note_service(const Moment& at, const PeerId& id, Stay stay, bool is_guest) {
  if (!notes_.contains(id) && notes_.size() >= kMostNoted) {
    notes_.erase(
        std::ranges::min_element(notes_, {}, [](const auto& each) { return each.second.back().since; }));
  }
  std::vector<Note>& notes = notes_[id];
  const bool is_asked = asking_.contains(id);
  Instant owed_from = is_asked || log_.is_chair(mesh_.self().id) ? at.now : kNever;
  if (is_guest)
    owed_from =
        at.now + std::min(static_cast<int64_t>(mesh_.heads()) * kFillingPerPerson, kGuestsAreBadgedWithin);
  if (!notes.empty() &&
      (notes.back().stay == stay || (stay == 0 && at.now < notes.back().since + kReviewEvery)) &&
      at.now < notes.back().since + (is_asked ? kRenewalEvery / 2 : kRenewalEvery)) {
    notes.back().owed_from = std::min(notes.back().owed_from, owed_from);
    return;
  }
  std::erase_if(notes, [](const Note& note) { return note.stay == 0; });
  if (notes.size() == kMostNotesOfOne) notes.erase(notes.begin() + 1);
  notes.push_back({id, veil_of(log_.key(), id), stay, at.now, orders_at_the_door(log_), owed_from});
}

void Doorkeeper::look(const Moment& at) {
  follow_own_stay();
  start_ = started(at);
  has_chairs_date_ = is_borne_out(start_) && at.date == at.own_date;
  const bool has_new_orders = std::exchange(orders_seen_, log_.hash(Section::orders)) != orders_seen_;
  if (at.is_in && !has_left_) {
    for (const auto& [id, stay] : served()) {
      const bool is_guest = guests_.contains(id);
      // The mesh learns of an order only after this node has.
      if (id != mesh_.self().id && (!has_new_orders || standing_of(log_, id, at.date) == Standing::admitted))
        note_service(at, id, stay, is_guest);
    }
  }
  asking_.clear();
  is_in_ = at.is_in && !has_left_;
  if (has_new_orders || at.now >= review_at_) {
    review_at_ = at.now + kReviewEvery;
    std::erase_if(told_, [&](const auto& each) { return !mesh_.find(each.first); });
    withdraw(at);
    correct_early_dates(at);
    doubt_earlier_runs(at);
    sign_needed(at);
  }
  sign_due(at, false);
  if (at.is_in && at.is_abreast && at.now >= register_at_) register_newcomers(at, false);
}

void Doorkeeper::flush(const Moment& at) {
  look(at);
  sign_due(at, true);
}

void Doorkeeper::sign_due(const Moment& at, bool all) {
  if (!all && !batches_.has(at.now)) return;
  std::vector<Note*> owed;
  for (Note& note : notes_ | std::views::values | std::views::join) {
    if (note.owed_from != kNever && !note.signed_as && note.stay != 0) owed.push_back(&note);
  }
  if (std::ranges::none_of(owed, [&](const Note* note) { return all || at.now >= note->owed_from; })) return;
  batches_.spend(at.now, kBatchSpacing, kBatchBurst * kBatchSpacing);
  sign(at, std::move(owed));
}

// For those whom a closing that was not in force at the time has put out.
void Doorkeeper::sign_needed(const Moment& at) {
  const std::vector<EntryId> in_force = orders_at_the_door(log_);
  std::vector<Note*> needed;
  for (Note& note : notes_ | std::views::values | std::views::join) {
    if (note.stay <= kNoStay || (note.signed_as && *note.signed_as < started(at) + kDatesDifferBy)) continue;
    if (note.under == in_force || !is_closed(log_)) continue;
    const Standing standing = standing_of(log_, note.id, at.date);
    const auto is_older = [&](EntryId order) {
      return contains(note.under, order) || note.since <= ages_.since(order);
    };
    if (standing != Standing::admitted && standing != Standing::removed &&
        std::ranges::all_of(in_force, is_older))
      needed.push_back(&note);
  }
  sign(at, std::move(needed));
}

void Doorkeeper::sign(const Moment& at, std::vector<Note*> notes) {
  std::ranges::stable_sort(notes, {}, &Note::under);
  const PeerId& self = mesh_.self().id;
  for (auto next = notes.begin(); next != notes.end();) {
    const auto own = log_.all_by<Badges>(self);
    const Entry* last = own.empty() ? nullptr : &*std::ranges::max_element(own, {}, &Entry::order);
    // After the loss of its disk it is unlikely to take a place that it has lately filled.
    const uint64_t place = (last ? last->as<Badges>()->place : random_()) % Badges::kPlaces + 1;
    const Stamp stamp = std::max(at.date, last ? last->stamp + 1 : 0);
    Badges batch{place, mesh_.self().run, started(at), (*next)->under};
    if (own_stay_ != batch.started) batch.stay = own_stay_;
    batch.has_one_clock = !is_borne_out(batch.started);
    if (last && may_extend(*last->as<Badges>(), batch)) batch = *last->as<Badges>();
    for (; next != notes.end() && (*next)->under == batch.under && batch.given.size() < Badges::kMostGiven;
         ++next) {
      batch.given.push_back({(*next)->name, (*next)->stay, stopwatch_ms((*next)->since)});
      (*next)->signed_as = batch.started;
    }
    if (log_.find({kTopic<Badges>, self, batch.place % Badges::kPlaces + 1})) register_newcomers(at, true);
    write(at.now, stamp, std::move(batch));
    ++batches_signed_;
  }
  withdraw(at);
}

// A slow clock can have dated a badge before a closing that it followed.
void Doorkeeper::correct_early_dates(const Moment& at) {
  if (!is_closed(log_)) return;
  const std::vector<EntryId> in_force = orders_at_the_door(log_);
  std::set<Date> early;
  for (Note& note : notes_ | std::views::values | std::views::join) {
    if (note.signed_as && *note.signed_as + kDatesDifferBy <= started(at) && note.under != in_force)
      early.insert(*std::exchange(note.signed_as, started(at)));
  }
  const Member& self = mesh_.self();
  std::vector<Badges> batches;
  for (const Entry& entry : log_.all_by<Badges>(self.id)) {
    const Badges& batch = *entry.as<Badges>();
    if (batch.run == self.run && early.contains(batch.started) && batch.under != in_force)
      batches.emplace_back(batch).started = started(at);
  }
  for (Badges& batch : batches) write(at.now, 0, std::move(batch));
}

// The same for a run whose stopwatch is lost.
void Doorkeeper::doubt_earlier_runs(const Moment& at) {
  if (at.date < at.own_date + kDatesDifferBy) return;
  const Member& self = mesh_.self();
  std::map<uint64_t, Withdrawal> owed;
  for (const Entry* closing : closings_in_effect(log_.orders())) {
    const Date closed = log_.orders().date_of(*closing);
    for (const Entry& entry : log_.all_by<Badges>(self.id)) {
      const Badges& batch = *entry.as<Badges>();
      const Date started = batch.started + (at.date - at.own_date);
      const Withdrawal withdrawal{closing->name(), batch.run, closed - std::min(closed, started), false};
      const auto may_be_younger = [&](const Badges::Given& given) {
        return given.at_ms >= withdrawal.from_ms && batch.started + given.at_ms <= closed;
      };
      if (batch.run != self.run && !contains(batch.under, closing->name()) &&
          std::ranges::any_of(batch.given, may_be_younger) &&
          !log_.find<Withdrawal>(self.id, withdrawal.slot()))
        owed.emplace(withdrawal.slot(), withdrawal);
    }
  }
  for (const Withdrawal& withdrawal : owed | std::views::values) write(at.now, at.date, withdrawal);
}

void Doorkeeper::withdraw(const Moment& at) {
  const Member& self = mesh_.self();
  const auto own = log_.all_by<Badges>(self.id);
  const std::vector<const Entry*> closings = closings_in_effect(log_.orders());
  std::vector<Withdrawal> owed;
  for (const Entry* closing : closings) {
    const Instant since = ages_.since(closing->name());
    if (since == kNever) continue;
    const Withdrawal withdrawal{closing->name(), self.run, since < started_at_ ? 0 : stopwatch_ms(since) + 1};
    const Withdrawal* earlier = log_.find<Withdrawal>(self.id, withdrawal.slot());
    std::vector<const Entry*> pages;
    const Mention own_row = Mentions{log_.orders(), own_name_, pages}.at({closing});
    const auto has_younger = [&](const Entry& entry) {
      const Badges& batch = *entry.as<Badges>();
      // Those that were given under it, or under a closing that continues it, count for nothing as it is.
      const auto is_under = [&](const Entry* each) {
        return each->subject() == closing->subject() && ages_.since(each->name()) >= since &&
               contains(batch.under, each->name());
      };
      return batch.run == self.run && std::ranges::none_of(closings, is_under) &&
             std::ranges::any_of(batch.given, [&](const Badges::Given& given) {
               // Some count only once a stopwatch has had its say.
               return earlier ? given.at_ms >= withdrawal.from_ms && given.at_ms < earlier->from_ms
                              : given.at_ms >= withdrawal.from_ms || needs_timing(batch, *closing, own_row);
             });
    };
    if (std::ranges::any_of(own, has_younger)) owed.push_back(withdrawal);
  }
  for (const Withdrawal& withdrawal : owed) write(at.now, at.date, withdrawal);
}

// Badges give way to later ones, and a new link must still know who has ever been in.
void Doorkeeper::register_newcomers(const Moment& at, bool all) {
  register_at_ = at.now + kRegisterEvery;
  const PeerId& self = mesh_.self().id;
  std::vector<Fingerprint> names;
  for (const Entry& entry : log_.all_by<Badges>(self)) {
    for (const Badges::Given& given : entry.as<Badges>()->given) {
      size_t registered = 0;
      for (const BadgeBook::Badge& badge : log_.badges().badges_of(given.name)) {
        if (badge.entry->as<Register>())
          registered += badge.issuer->id == self ? kEnoughVouchers : badge.issuer->is_rooted;
      }
      if (registered < kEnoughVouchers && given.stay != kNoStay) names.push_back(given.name);
    }
  }
  sort_unique(names);
  if (!all && at.now < started_at_ + kRegisterEvery && names.size() < Register::kMostListed) return;
  for (const auto& page : pieces_of(names, Register::kMostListed)) write(at.now, at.date, Register{{}, page});
}

void Doorkeeper::note_old_visitors(Instant now, const std::set<PeerId>& visitors) {
  std::vector<Fingerprint> names;
  for (const PeerId& id : visitors) {
    if (const Fingerprint name = veil_of(log_.key(), id); log_.badges().badges_of(name).empty())
      names.push_back(name);
  }
  for (const auto& page : pieces_of(names, Register::kMostListed)) write(now, own_stay_, Register{{}, page});
}

void Doorkeeper::begin_stay(const Moment& at) {
  if (has_left_) return;
  has_stay_ = true;
  users_goodbye_.reset();
  own_stay_ = std::max(own_stay_ + 1, at.date);
  follow_own_stay();
  issuers_.clear();
  ask_at_ = at.now;
}

void Doorkeeper::see_user_off(const Moment& at, bool was_stopped) {
  if (users_goodbye_) return;
  users_goodbye_ = Goodbye{
      at.date, absence() ? absence()->knew : closings_cleared(log_, mesh_.self().id, at.date), was_stopped};
}

const Absence* Doorkeeper::absence() const {
  const auto* latest = log_.find<Absence>(mesh_.self().id, Absence::slot());
  return latest && !latest->is_over ? latest : nullptr;
}

void Doorkeeper::begin_absence(const Moment& at) {
  if (users_goodbye_ && !absence())
    write(at.now, log_.next_stamp(at.own_date), Absence{.knew = users_goodbye_->knew});
}

void Doorkeeper::end_absence(const Moment& at) {
  if (absence()) write(at.now, log_.next_stamp(at.own_date), Absence{.is_over = true});
}

void Doorkeeper::bring_user_to_door(const Moment& at) {
  if (!absence()) write(at.now, log_.next_stamp(at.own_date), Absence{.knew = cleared_by_relays_user_});
}

void Doorkeeper::note_user_gone(const Moment& at) {
  cleared_by_relays_user_ = closings_cleared(log_, mesh_.self().id, at.date);
}

void Doorkeeper::stay_without_user(const Moment& at) {
  if (has_stay_) return;
  see_user_off(at, false);
  std::optional<Goodbye> goodbye = users_goodbye_;
  begin_stay(at);
  users_goodbye_ = std::move(goodbye);
}

void Doorkeeper::close(const Moment& at, bool was_stopped) {
  flush(at);
  if (std::exchange(has_left_, true)) return;
  register_newcomers(at, true);
  // It goes on telling of the stay that has ended, since it is still listed as a person.
  const bool had_stay = has_stay_;
  end_stay(at, was_stopped);
  has_stay_ = had_stay;
}

void Doorkeeper::end_stay(const Moment& at, bool was_stopped) {
  if (!std::exchange(has_stay_, false)) return;
  // A clock that has been set back can have numbered this stay below one that ended in a crash.
  for (const BadgeBook::Badge& badge : log_.badges().badges_of(own_name_)) {
    if (badge.given && badge.given->stay <= kLatestDate) own_stay_ = std::max(own_stay_, badge.given->stay);
  }
  see_user_off(at, was_stopped);
  write(at.now, own_stay_, users_goodbye_.value());
  // The goodbye would not show that the folder has what was said after the door closed.
  if (!user_is_out_since(log_, mesh_.self().id, at.date)) end_absence(at);
}

void Doorkeeper::write(Instant now, Stamp earliest, Body body) {
  if (const Entry* earlier = log_.find(Entry{mesh_.self().id, 0, body}.subject()))
    earliest = std::max(earliest, earlier->stamp + 1);
  publish_(now, Entry::sign(mesh_.identity(), log_.key(), earliest, std::move(body)));
}

}  // namespace tidemesh::meeting
