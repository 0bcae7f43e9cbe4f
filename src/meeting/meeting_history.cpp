// The part of Meeting that joins the chat and the attendance to the orders.

#include "meeting/meeting.h"
#include "meeting/unadmitted.h"

namespace tidemesh::meeting {

HistoryMoment Meeting::history_moment(Instant now) {
  const Date own = moment(now).today;
  const Date date = author_.common_date().for_history(log_, own, log_.is_chair(mesh_.self().id));
  return {now, own, std::min(date, kLatestDate)};
}

History::Hooks Meeting::history_hooks() {
  return {.trusts =
              [this](Peer peer) {
                return is_admitted() && may(Deed::share_history) && !mesh_.is_outsider(peer) &&
                       replicator_.freshness().has_same_orders(peer);
              },
          .compare_orders_with =
              [this](Instant now, Peer peer) {
                if (may(now, Deed::share_history) && !outbox_.is_backed_up()) replicator_.ask(now, peer);
              },
          .account_of = [this](const PeerId& id) { return account_of(id); },
          .may_close = std::bind_front(&Meeting::may_close, this)};
}

Quotas::Account Meeting::account_of(const PeerId& id) const {
  using enum Quotas::Account::Of;
  if (log_.is_removed(id) || log_.is_hidden(id)) return {the_removed};
  if (log_.is_regular(id)) return {itself, id};
  if (const std::optional<PeerId> sponsor = log_.sponsor_of(id)) return {those_let_in_by, *sponsor};
  return log_.has_been_seen(id) || id == mesh_.self().id ? Quotas::Account{itself, id}
                                                         : Quotas::Account{strangers};
}

void Meeting::review_hidden() {
  const auto authors = history_.transcript().authors();
  const uint64_t grounds = log_.hash(Section::orders) + log_.hash(Section::badges) + authors.size();
  if (std::exchange(hidden_reviewed_, grounds) == grounds) return;
  // That takes a pass over all authors, so in a large meeting it waits for the roll call.
  if (mesh_.heads() <= kLargeMeeting) history_.review_accounts();
  if (hidden_.empty() && !log_.hides_anybody()) return;
  std::vector<PeerId> hidden = filtered(authors, [&](const PeerId& id) { return log_.is_hidden(id); });
  for (const Entry* order : log_.orders().all_on({kTopic<Captioner>})) {
    const PeerId& who = order->as<Captioner>()->who;
    if (log_.is_hidden(who) && std::ranges::find(hidden, who) == hidden.end()) hidden.push_back(who);
  }
  std::ranges::sort(hidden);
  changes_ += hidden != hidden_;
  hidden_ = std::move(hidden);
}

void Meeting::tend_history(Instant now) {
  history_.readers().set_moment(history_moment(now));
  // Until it has the orders it can trust nobody, and that time must not count as a wait for the history.
  if (may(now, Deed::share_history)) history_.tick(history_moment(now), replicator_.freshness().question());
  // Somebody who finds nobody has not attended, unless it chairs or takes part all the same.
  const bool takes_part =
      history_.has_spoken() || teller_.batches_written() > 0 || visits_.guests().has_ever_seated();
  const bool is_in =
      may(now, Deed::sign) && (catch_up_.done() || log_.is_chair(mesh_.self().id) || takes_part);
  const HistoryMoment at = history_moment(now);
  visits_.tick(at, {.is_in = is_in,
                    .is_shut_out = !is_admitted(),
                    .is_date_disputed = at.date != at.own && at.date != members_date(),
                    .is_removed = own_standing_ == Standing::removed});
  tell_of_own_guests(now);
  teller_.tick(at);
  history_.tend_keepers(at, may(now, Deed::sign), organiser_key() ? &*organiser_key() : nullptr);
  review_quorum(now);
  counts_.tick(now, !history_.fetcher(Section::visits).has_caught_up());
  std::array claimants{history_.fetcher(Section::chat).claimants(),
                       history_.fetcher(Section::visits).claimants()};
  if (is_complete(Section::visits, now)) {
    std::ranges::copy(history_.hosts_with_gaps(now), std::back_inserter(claimants[1]));
    sort_unique(claimants[1]);
  }
  changes_ += std::exchange(shown_claimants_, claimants) != claimants;
}

// Another's badge may yet show that somebody was in. A chair also speaks for issuers who have gone.
void Meeting::report_unadmitted(Instant now) {
  const PeerId& self = mesh_.self().id;
  std::vector<PeerId> issuers = log_.is_chair(self) ? late_issuers(log_) : std::vector<PeerId>{};
  std::erase_if(issuers, [&](const PeerId& id) { return id == self || mesh_.participant(id) != nullptr; });
  const uint64_t grounds = log_.hash(Section::orders) + doorkeeper_.batches_signed() + issuers.size() +
                           (issuers.empty() ? 0 : history_.archive().size(Section::visits));
  issuers.push_back(self);
  if (!may(now, Deed::sign) || !replicator_.freshness().is_abreast() ||
      std::exchange(unadmitted_sought_, grounds) == grounds)
    return;
  for (const PeerId& issuer : issuers) {
    for (const Unadmitted& word : find_unadmitted(log_, history_.attendance(), issuer, today_))
      history_.write(history_moment(now), word);
  }
}

bool Meeting::is_complete(Section section, Instant now) const {
  if (standing(now) != Standing::admitted || history_.has_loss()) return false;
  const Freshness& freshness = replicator_.freshness();
  // Those whom it still lists may be talking on beyond a cut.
  if (freshness.is_cut_off() && !mesh_.members().empty()) return false;
  // With nobody to ask, its own disk is all that there is, unless it has never been in the meeting.
  if (!catch_up_.done()) return log_.organiser().has_value();
  return history_.is_complete(section, freshness.question());
}

// With nobody to ask, this node may not have attended itself.
std::vector<PeerId> Meeting::those_without_visits() const {
  if (!catch_up_.done()) return {};
  std::vector<PeerId> lacking;
  for (const Member* person : roster_.on_the_mesh()) {
    const GuestMember* guest = mesh_.guest(person->run, person->id);
    const Member* node = guest ? mesh_.participant(guest->host) : person;
    if (!node || !history_.attendance().has_visit_of(*person, *node)) lacking.push_back(person->id);
  }
  return lacking;
}

// Those who agree with this node may lack the same.
void Meeting::check_attendance(View& view, bool inside) const {
  if (!view.attendance_complete || !catch_up_.done()) return;
  std::vector<PeerId> lacking = those_without_visits();
  view.attendance_complete = lacking.empty() && !is_list_partial() && quiet_.unlisted() == 0 &&
                             std::ranges::includes(shown_claimants_[1], history_.hosts_with_gaps());
  if (!view.attendance_complete && inside) view.attendance_lacks = std::move(lacking);
}

void Meeting::add_history_to(View& view, Instant now, bool inside) const {
  view.chat_complete = is_complete(Section::chat, now);
  view.attendance_complete = is_complete(Section::visits, now);
  view.people_partial = inside && is_list_partial();
  if (!inside) return;
  view.hidden = hidden_;
  view.chat_of_own_calls = !history_.archive().stubs().in(Section::chat).empty();
  view.attendance_disputed = history_.attendance().disputed();
  view.carried_on = find_carried_on(history_.holdings().chain());
  view.attendance_missed = shown_claimants_[1];
  view.chat_missed = history_.lasting_gaps();
  std::erase_if(view.chat_missed,
                [&](const PeerId& id) { return log_.is_removed(id) || log_.is_hidden(id); });
  std::ranges::copy(shown_claimants_[0], std::back_inserter(view.chat_missed));
  sort_unique(view.chat_missed);
}

ChatState Meeting::state_of(EntryId message, const Member* guest) const {
  const bool is_own = history_.transcript().author_of(message) == (guest ? *guest : mesh_.self()).id;
  if (!is_own) return ChatState::received;
  const std::optional<size_t> copies = history_.copies(message);
  const ChatState state = !copies                      ? ChatState::sending
                          : *copies < Custody::kCopies ? ChatState::delivered
                                                       : ChatState::sent;
  if (!history_.transcript().brings_file(message)) return state;
  return file_states_.contains(message) ? std::min(state, file_states_.at(message)) : ChatState::sending;
}

void Meeting::set_file_state(EntryId message, ChatState state) {
  ChatState& known = file_states_.try_emplace(message, ChatState::sending).first->second;
  if (std::exchange(known, state) != state) history_.note_change(message);
}

bool Meeting::is_on_a_disk(EntryId message) const {
  return history_.archive().is_saved(message) || history_.holdings().is_saved(message);
}

}  // namespace tidemesh::meeting
