#pragma once

#include <utility>

#include "mesh/contacts.h"
#include "mesh/dial_back.h"
#include "mesh/knocker.h"
#include "mesh/open_check.h"
#include "mesh/own_address.h"

namespace tidemesh {

// Works out what lies between this node and the others. Unless its NAT is symmetric, it is open if a greeting
// arrives from somewhere that it has never sent to, and behind a cone if members that it has asked for one,
// by way of others, do not get through. Either verdict is tested again: by DialBacks, and by an OpenCheck for
// the NATs that let in any port of a host that they know.
class Reachability {
 public:
  Reachability(RunTag own_run, std::vector<Address> local, std::optional<Address> earlier_nat,
               const Directory& directory, Links& links, Greeter& greeter, Knocker& knocker, uint64_t seed,
               Instant now);

  void set_local_addresses(Instant now, std::vector<Address> local);
  void observe(Instant now, const OwnAddress::Report& report);
  // Every address that is sent anything, and every one that a greeting for this run comes from.
  void note_sent(Instant now, const Address& to) { contacted_.note(now, to); }
  void note_greeted(Instant now, const Address& from, RunTag by);
  void handle_passed_on(Instant now, const Address& from, const Answer& answer);
  void handle(Instant now, Peer from, const DialBack& message) { dial_backs_.handle(now, from, message); }
  void handle_dial_back(Instant now, const Address& from, Instant token);
  // An earlier run at this address may have left its NAT open to all that it knew.
  void note_member(Instant now);
  void note_announcement(Instant now, const Announcement& other);

  void handle_timeout(Instant now);
  Instant next_wake() const {
    return std::min({test_at_, ask_at_, weigh_claim_at_, open_check_.next_wake(), dial_backs_.next_wake()});
  }

  // True once after reach() or address() may have changed.
  bool take_change() { return std::exchange(changed_, false); }
  Reach reach() const { return address_.is_symmetric() ? Reach::symmetric : filter_; }
  // Strangers have got in here, though perhaps only by old holes, and no test has shown them shut out since.
  bool may_be_forwarded() const { return greeted_by_stranger_ && !shut_out_ && !address_.is_symmetric(); }
  // It passes for open behind a translator, but all who have got in may have been known to that from an
  // earlier run. Some NATs let in any port of a host that they know.
  bool is_unconfirmed() const;
  const OwnAddress& address() const { return address_; }
  // Where the next run should expect to find a NAT that this one has left open.
  std::optional<Address> nat() const;
  // It has been asked for a greeting, which would prove nothing if this node sent to it first.
  bool is_witness(Peer peer) const;

 private:
  void observe(Instant now, const OwnAddress::Report& report, size_t observers);
  void check_claim(Instant now);
  void weigh_claim(Instant now);
  void ask_where(Instant now);
  void set_open(Instant now);
  void set_cone();
  void refute_open();
  void follow_dial_backs(Instant now);
  bool is_colleague(RunTag run) const;
  bool may_have_holes(Instant now) const;
  void review_contacts(Instant now);
  void choose_witnesses();
  bool is_linked_to_the_walled() const;
  Duration longest_round_trip() const;
  bool is_spoilt_witness(Peer peer) const;
  void test_filter(Instant now);

  RunTag own_run_;
  const Directory& directory_;
  const Links& links_;
  Knocker& knocker_;
  Random random_;
  Instant started_at_;
  bool changed_ = false;

  OwnAddress address_;
  Instant ask_at_;
  Instant claimed_at_ = kLongAgo;
  Instant upheld_at_ = kLongAgo;  // the address as it stands
  Instant weigh_claim_at_ = kNever;

  Contacts contacted_;
  Instant contacts_reviewed_at_ = kLongAgo;
  Reach filter_ = Reach::unknown;
  bool proven_open_here_ = false;
  bool cone_is_presumed_ = false;  // no witness could have shown otherwise
  // Until then, a stranger may get in at that address by a hole that this run knows nothing of.
  std::optional<Address> holes_at_;
  Instant holes_until_;
  bool greeted_in_doubt_ = false;
  bool greeted_by_stranger_ = false;  // at this address, in doubt or not
  bool greeted_past_holes_ = false;   // by a stranger, when any earlier run's holes had closed
  bool shut_out_ = false;
  OpenCheck open_check_;
  DialBacks dial_backs_;
  std::vector<Peer> witnesses_;
  int test_rounds_ = 0;
  Duration test_pause_;
  Instant test_at_;
  Instant witnesses_asked_at_ = kLongAgo;
};

}  // namespace tidemesh
