#pragma once

#include "meeting/attendance.h"
#include "meeting/freshness.h"
#include "meeting/log.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// A newcomer who has no link to a reporter is in its second report.
inline constexpr Date kSightedWithin = 5000;

// The dates up to which sightings of a member may be of a visit that is over, by their authors. The empty id
// stands for any author.
using SeenUpTo = std::map<PeerId, Date>;

// Finds those who were in before this chair closed the door or replaced the link, and of whom it hears only
// afterwards: it was asleep or alone, or they were beyond a cut.
//
// The rule: whoever the orders before let pass, and was in when this one was given, stays in. Nobody else
// does. It takes two members' word, by two clocks, that somebody was in by then, and one is another's
// sighting.
//
// A sighting can be dated back. So a member's word counts only until this node has had time to hear it out.
class Unheard {
 public:
  struct Clocks {
    Instant now;
    Date own;
  };

  // `given_at` is known only to the run that gives the order.
  Unheard(const Log& log, const Mesh& mesh, Date given, std::optional<Clocks> given_at = std::nullopt)
      : log_(log), mesh_(mesh), given_(given), given_at_(given_at) {}

  // For a door that was closed already. Only those whom this very order leaves off can have been in.
  void set_repeated() { is_repeated_ = true; }
  // The door had let that member pass, and an order leaves it off as gone. Only a sighting after `seen`
  // shows that it was back.
  void note_left_off(const PeerId& id, const SeenUpTo& seen);
  // That member's clock shows that date.
  void note_date(Clocks at, const PeerId& id, Date theirs);
  // For a new link. It replaced the one with that ticket, or else the first.
  void set_link(std::optional<PeerId> replaced);
  // This node has all that those who are linked to it have, unless the link has only just come up.
  void note_linked_heard(const Freshness& freshness);
  // At each order that closes the door. Whoever has said goodbye by a clock that is ahead, and is not back,
  // has been heard out.
  void note_goodbyes(Date today);
  // Call often. Those who belong on the roll, and are not on it. `latest` is the stamp of the order in
  // force: a door that is closed again leaves off those who have gone since it was first closed.
  std::vector<PeerId> take(Instant now, Date today, Stamp latest, bool has_all_visits);
  // Call often, for the latest order. Those who are on a door's roll, and had said goodbye unheard. They then
  // count as left off.
  std::vector<PeerId> take_leavers(Instant now, bool is_in_step);

  void note_heard(const PeerId& id) { heard_.insert(id); }
  const std::set<PeerId>& heard() const { return heard_; }
  const std::map<PeerId, SeenUpTo>& left_off() const { return left_off_; }
  bool is_of_this_run() const { return given_at_.has_value(); }
  bool is_repeated() const { return is_repeated_; }
  Date given() const { return given_; }
  const std::optional<PeerId>& replaced() const { return replaced_; }
  // Since the order, this node has been in touch for long enough to hear out all who were there, and no cut
  // can have lasted.
  bool is_settled() const { return is_old_ && heard_.contains(mesh_.self().id); }

 private:
  struct Claim {
    PeerId id;
    Date seen_after = 0;
    Date seen_by = 0;
    size_t witnesses = 1;
    std::set<PeerId> seen_in_by{};
  };

  struct Repeat {
    Date given;
    Goodbyes goodbyes;  // by then
  };

  bool is_news(const Entry& sighting, const PeerId& of) const;
  std::map<PeerId, Date> last_goodbyes(Date closed) const;
  void follow_members(Instant now, bool has_all_visits);
  // A date by that member's clock, as it would be by the one that dated the order.
  Date put_right(const PeerId& id, Date date) const;
  Claim claim_of(const Entry& visit, Date today, Date since) const;
  bool counts(const Entry& sighting, Date today) const;
  std::vector<Repeat> repeats(Stamp latest) const;
  bool was_back_for(const std::vector<Repeat>& repeats, const Entry& visit, Date today) const;
  std::map<Fingerprint, Claim> claims(Date today, Stamp latest, Date since) const;

  const Log& log_;
  const Mesh& mesh_;
  Date given_;
  std::optional<Clocks> given_at_;
  std::map<PeerId, int64_t> ahead_ms_;  // of the clocks that are wrong
  std::map<PeerId, SeenUpTo> left_off_;
  bool is_repeated_ = false;
  bool is_link_ = false;
  bool is_old_ = false;  // the call in which it was given is over
  std::optional<PeerId> replaced_;
  std::set<PeerId> heard_;
  std::map<PeerId, Instant> listed_since_;
  Instant review_at_ = kLongAgo;
  uint64_t reviewed_ = 0;  // the hash of the log then
  std::map<PeerId, Instant> gone_since_;
  Instant look_for_leavers_at_ = kLongAgo;
  uint64_t searched_ = 0;  // the hash of the log then
};

// All whom the door lets pass and who are not `on_roll`, or are though their visits are over, each with the
// dates of its latest sightings that could be of a visit that this log holds, or just a zero.
std::map<PeerId, SeenUpTo> left_off_by(const Log& log, const std::function<bool(const PeerId&)>& on_roll,
                                       Date today);

// Somebody who is shut out has to bring the evidence itself, if all who saw it are gone. This is, for each
// other member who is admitted, the first recent sighting of it after that date.
std::vector<const Entry*> sightings_of(const Log& log, const PeerId& id, Date today, Date after = 0);
// Such a sighting, or the visit that goes with it. If this log has recent visits of its bearer, they must be
// over, or too old for a roll, and it must have been seen since. It could otherwise make up one in the place
// of one that it had ended.
bool shows_unheard_visit(const Log& log, const Entry& entry, const PeerId& bearer, Date today);

}  // namespace tidemesh::meeting
