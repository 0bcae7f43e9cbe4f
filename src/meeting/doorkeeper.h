#pragma once

#include "meeting/messages.h"
#include "meeting/roll_call.h"
#include "meeting/stopwatch.h"
#include "mesh/allowance.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Notes whom this node serves and since when, and signs what the others need to know of that: badges, their
// withdrawals, and its own goodbye. Each member asks two of its many links for a badge. The rest keep their
// notes, and sign them only if a closing would otherwise put that member out.
class Doorkeeper {
 public:
  using Publish = std::function<void(Instant now, Entry entry)>;
  Doorkeeper(const Log& log, const Mesh& mesh, const Stopwatch& ages, Publish publish, Instant now,
             Date today, bool has_stay);

  // For each summary that comes, and each that leaves.
  void note(Instant now, const Member& from, const Summary& theirs);
  void describe(const PeerId& to, Summary& own) const;
  // Those who are admitted here.
  void set_guests(std::map<PeerId, Stay> guests) { guests_ = std::move(guests); }
  // Those whose visits a program of 0.1.0 saved, which gave no word of whom it had seen.
  void note_old_visitors(Instant now, const std::set<PeerId>& visitors);
  // The machine may have slept, which its stopwatch has missed.
  void note_leap() {
    notes_.clear();
    issuers_.clear();
  }

  struct Moment {
    Instant now;
    Date date;        // the members'
    bool is_in;       // this node is admitted, and knows who else is
    bool is_abreast;  // it has had all the badges that another member had
    Date own_date;
  };
  // Call often, and whenever the orders have changed.
  void look(const Moment& at);
  // A link that is to be sent a summary, which asks it for a badge. Call often.
  std::optional<Peer> take_issuer_to_ask(const Moment& at);
  // Signs all that is owed, however little.
  void flush(const Moment& at);
  void begin_stay(const Moment& at);
  // Whenever the stay ends, its goodbye is as of now.
  void see_user_off(const Moment& at, bool was_stopped);
  // Begins a stay, unless it has one, that is not its user's.
  void stay_without_user(const Moment& at);
  // If its user has been seen off, that is put in the log, though the stay goes on.
  void begin_absence(const Moment& at);
  void end_absence(const Moment& at);
  // For a relay, whose stay does not depend on its user. That user is absent, and so has to clear every
  // closing of the door since they were last in during this run.
  void bring_user_to_door(const Moment& at);
  void note_user_gone(const Moment& at);
  // Null if there is none, or it is over.
  const Absence* absence() const;
  // With a goodbye. The node may go on relaying.
  void end_stay(const Moment& at, bool was_stopped);
  // The node stops.
  void close(const Moment& at, bool was_stopped);
  // Itself, its links and its guests.
  std::map<PeerId, Stay> served() const;
  uint64_t batches_signed() const { return batches_signed_; }

 private:
  struct Note {
    PeerId id;
    Fingerprint name;
    Stay stay = 0;  // zero until it has told
    Instant since;
    std::vector<EntryId> under;
    Instant owed_from = kNever;
    std::optional<Date> signed_as{};  // Badges::started, if it has been
  };

  Stay stay() const { return has_stay_ ? own_stay_ : kNoStay; }
  Stay stay_of(const Member& member) const;
  bool is_vouched_for_by_another(const PeerId& id) const;
  bool bears_chairs_date(const PeerId& from, const Summary& theirs) const;
  bool is_borne_out(Date start) const;
  void follow_own_stay();
  void note_service(const Moment& at, const PeerId& id, Stay stay, bool is_guest);
  void sign_due(const Moment& at, bool all);
  void sign_needed(const Moment& at);
  void sign(const Moment& at, std::vector<Note*> notes);
  void correct_early_dates(const Moment& at);
  void doubt_earlier_runs(const Moment& at);
  void withdraw(const Moment& at);
  void register_newcomers(const Moment& at, bool all);
  void write(Instant now, Stamp earliest, Body body);
  uint64_t stopwatch_ms(Instant at) const { return static_cast<uint64_t>((at - started_at_) / 1ms); }
  Date started(const Moment& at) const { return at.date - std::min(at.date, stopwatch_ms(at.now)); }

  const Log& log_;
  const Mesh& mesh_;
  const Stopwatch& ages_;
  Publish publish_;
  Random random_;
  Instant started_at_;
  Date start_;                            // the date of that, as it now seems
  std::optional<Date> confirmed_start_;   // as it seemed when a chair's clock was known to agree
  std::map<PeerId, Date> chairs_starts_;  // by the date of each that has been a link
  bool has_chairs_date_ = false;          // its own clock still does
  Stay own_stay_;                         // the latest
  bool has_stay_;
  std::optional<Goodbye> users_goodbye_;
  std::vector<EntryId> cleared_by_relays_user_;
  Fingerprint own_name_;
  std::map<RunTag, Stay> told_;  // by its links
  std::set<PeerId> asking_;
  struct Issuer {
    Instant asked_at;
    bool has_given = false;
  };
  std::map<PeerId, Issuer> issuers_;  // of this node's own badges
  Instant ask_at_ = kLongAgo;
  bool is_in_ = false;
  std::map<PeerId, Stay> guests_;
  std::map<PeerId, std::vector<Note>> notes_;  // the latest last
  Allowance batches_;
  Instant review_at_ = kLongAgo;
  Instant register_at_ = kLongAgo;
  uint64_t orders_seen_ = 0;
  uint64_t batches_signed_ = 0;
  bool has_left_ = false;
};

}  // namespace tidemesh::meeting
