#pragma once

#include "base/algorithms.h"
#include "meeting/common_date.h"
#include "meeting/ghosts.h"
#include "meeting/replicator.h"
#include "meeting/stamps.h"
#include "meeting/void_orders.h"

namespace tidemesh::meeting {

// Writes this node's own entries: what its user says and orders, and what it has to say about itself.
class Author {
 public:
  Author(const Seed& identity, std::optional<Seed> ticket, std::vector<Seed> other_tickets, const Log& log,
         const Mesh& mesh, Replicator& replicator, const Witness& witness)
      : seed_(identity),
        identity_(identity),
        ticket_(ticket),
        other_tickets_(std::move(other_tickets)),
        came_by_older_link_(ticket && contains(other_tickets_, *ticket) && other_tickets_.front() != ticket),
        log_(log),
        mesh_(mesh),
        replicator_(replicator),
        ghosts_(log, mesh, witness) {}

  // What every entry is written at.
  struct Moment {
    Instant now;
    Date today;
  };

  Result<> raise_hand(Moment at, bool up);
  Result<> give_orders(Moment at, Present present, Present outside, const Action& action);
  CommonDate& common_date() { return common_date_; }
  const CommonDate& common_date() const { return common_date_; }
  // Gives again those of the orders that it gave before then which have lost to a wrong date.
  void note_caught_up(Moment at);
  // Call every few seconds, while this node has caught up.
  void settle_clashes(Moment at);
  // For one that a dismissal has made void, so that it lets nobody back in, whatever the organiser had yet to
  // hear of.
  void keep_removal(Moment at, Entry removal);
  // Signs again, under its new term, what this chair gave after it had been dismissed and appointed again.
  // Call with all orders that become void, and often.
  void keep_own_orders(Moment at, const std::vector<Entry>& voided);
  VoidOrders& void_orders() { return void_orders_; }
  const VoidOrders& void_orders() const { return void_orders_; }

  // A crash can leave a dismissal without its last pages, and so without effect on a chair who cheats. Call
  // every few seconds, while this node has caught up.
  void finish_dismissals(Moment at, const Present& present);

  // A chair signs for the orders that it has. Call often.
  void keep_tally(Moment at, bool caught_up);
  Ghosts& ghosts() { return ghosts_; }
  // For those on or off its latest rolls by a guess that has proved wrong. Call as often as keep_lookout().
  void correct_rolls(Moment at);

  // Takes effect at the next restate().
  void set_signal(Signal::Kind kind, bool on) { signals_[static_cast<size_t>(kind)] = on; }
  // Writes whatever the log does not yet say of this run. Its signals wait until it is `admitted`.
  void restate(Moment at, bool admitted);
  void host(Moment at, const Hosting& guest);
  // Only a chair's word counts.
  void note_acquaintances(Moment at, const Present& present);
  // Writes down who has been seen in. Call often, but only while this node knows who is admitted.
  void keep_lookout(Moment at, bool last = false);
  void note_older_visitors(const std::set<PeerId>& visitors) { lookout_.start(log_, visitors); }

  // The key must be this meeting's. Its holder becomes a chair, unless it has been dismissed and `insist` is
  // not set.
  void take_organiser_key(Moment at, const Seed& key, bool insist);
  void forget_organiser_key() { organiser_key_.reset(); }
  const std::optional<Seed>& organiser_key() const { return organiser_key_; }
  // Takes up the ticket of the link that is in force, if it has ever had that.
  void follow_link();
  // It has had that link before, and another since.
  bool came_by_older_link() const { return came_by_older_link_; }
  const std::optional<Seed>& ticket() const { return ticket_; }

 private:
  // Lets through a burst, and then one in each `spacing`.
  struct Limit {
    int burst;
    Duration spacing;
    Allowance allowance;
    bool take(Instant now);
  };

  // Nothing if the log did not take it.
  std::optional<EntryId> write(Moment at, Body body, Stamp earliest = 0);
  Result<> write_hand(Moment at, bool up);
  // With a stamp that beats all rivals. Returns the id of its first page, or nothing.
  std::optional<EntryId> give_again(Moment at, const std::vector<Entry>& pages, Date given);
  void take_ticket(const Seed& ticket);
  void share_datings(Moment at);
  void take_back_mutes(Moment at, Stamp unmuted);
  void take_back_late_mutes(Moment at);
  void renew_hostings(Moment at);
  void write_as(const Identity& signer, Moment at, Stamp stamp, Body body);
  EntryId sign_again(Moment at, const Entry& order, Stamp stamp);

  Seed seed_;
  Identity identity_;
  std::optional<Seed> ticket_;
  std::vector<Seed> other_tickets_;
  bool came_by_older_link_;
  std::optional<PeerId> link_followed_;
  std::optional<Seed> organiser_key_;
  const Log& log_;
  const Mesh& mesh_;
  Replicator& replicator_;
  Ghosts ghosts_;
  VoidOrders void_orders_{identity_.id(), log_};

  std::array<bool, Signal::kKinds> signals_{};
  std::optional<std::vector<Entry>> given_alone_{std::in_place};  // nothing once it has caught up
  bool hand_up_ = false;  // as its user left it; a chair may have lowered it since
  struct Hosted {
    Hosting hosting;
    uint64_t written_as;  // by the count below
  };
  std::map<RunTag, Hosted> guests_;  // those who are here
  uint64_t hostings_written_ = 0;
  Instant full_round_at_ = kNever;  // of acquaintances
  std::map<PeerId, Instant> half_dismissed_since_;
  CommonDate common_date_;
  Lookout lookout_;
  Instant report_at_ = kLongAgo;
  std::optional<Ticket> own_ticket_;
  Limit orders_{100, 50ms};
  Limit tallies_{3, 1s};
  Limit own_news_{20, 250ms};
  // Twice the daily call. After that, made-up guests take most of a day to crowd out those who are real.
  Limit acquaintances_{1200, 10s};
};

}  // namespace tidemesh::meeting
